package dev.ratchet.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Change;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges writes that may have waited through a stall. Their clients may have saved something newer
 * elsewhere, and no clock here knows which was sent first. So the server catches up with every site
 * that such a write could be in, and notes what the changes from the stall until then have touched.
 * Such a write is made only if that proves that it has no rival.
 *
 * <p>Short stalls are everyday events on a busy host, and no client gives up in one. There a rival
 * can only be a write that the site has acknowledged without this server. A server that was named
 * late is not waited for, so there any gap in its running counts as a short stall.
 *
 * <p>Confined to the replica's thread.
 */
final class LateWrites {
  private static final int STALLS_KEPT = 256;

  /** Time for the writes that waited for a catch-up to come to their check again. */
  private static final long RESTARTING_NANOS = MILLISECONDS.toNanos(250);

  /** Reading a larger change would hold up the replica's thread. */
  private static final int MOST_NOTED_BYTES = ChangeSize.MAX_BYTES / 16;

  /**
   * One or more stalls, and the catch-up after them.
   *
   * @param usn the journal's end as the first of them began
   * @param ended gives the time by which its catch-up and all earlier ones were over
   */
  private record Stall(
      long noticedNanos,
      long usn,
      Length length,
      CompletableFuture<Boolean> caughtUp,
      CompletableFuture<Long> ended) {
    /**
     * Connections are not asked for old input after a mere gap, so there the write's date tells.
     */
    boolean heldUp(WriteJob job, long nowNanos) {
      return precedes(job, noticedNanos)
          && (length != Length.GAP
              || nowNanos - noticedNanos
                  <= MILLISECONDS.toNanos(job.waitedMillis() + Pauses.SHORTEST_GAP_MILLIS));
    }
  }

  private enum Length {
    GAP,
    SHORT,
    LONG
  }

  final ForwardIds forwardIds;

  private final Pauses pauses;
  private final ReplicaHandle replica;
  private final Rivalry rivalry;
  private final Touches touches = new Touches();
  private final Deque<Stall> stalls = new ArrayDeque<>();

  /** A write that may have been sent before this has waited through a stall that is forgotten. */
  private OptionalLong forgottenNanos = OptionalLong.empty();

  private Pauses.Stalls known = Pauses.Stalls.NONE;
  private OptionalLong knownGap = OptionalLong.empty();
  private boolean noting;
  private @Nullable Object stampedFor;
  private boolean stampedLate;

  LateWrites(Pauses pauses, ReplicaHandle replica, Directory directory) {
    this.pauses = pauses;
    this.replica = replica;
    rivalry = new Rivalry(directory);
    forwardIds = new ForwardIds(replica);
  }

  void journaled(long usn, Change change) {
    if (isNoting(usn - 1) || stampedLate) {
      if (change.payload().length > MOST_NOTED_BYTES) {
        touches.addEverything(usn, stampedFor);
      } else {
        Object connection = forwarderOf(change) instanceof Object sender ? sender : stampedFor;
        rivalry.touchedBy(
            Payload.decode(change.payload()), key -> touches.add(key, usn, connection));
      }
    }
    stampedFor = null;
    stampedLate = false;
  }

  private @Nullable Object forwarderOf(Change change) {
    return Payload.provenance(change.payload(), new PlainOp()) instanceof Provenance said
        ? forwardIds.connectionOf(said.forwardId())
        : null;
  }

  void journaledInBulk(long lastUsn) {
    if (isNoting(lastUsn - 1)) {
      touches.addEverything(lastUsn, null);
    }
  }

  /** The next change in the journal is that write's. */
  void stamped(WriteJob job) {
    stampedFor = job.options().requester().connection();
    stampedLate = cameWhileNoting(job);
  }

  /** What the write must wait for before it can be judged. It completes on any thread. */
  @Nullable CompletableFuture<?> catchUpFor(WriteJob job, long lastUsn) {
    lookForStall(lastUsn);
    return waitedThrough(job).isEmpty() || stalls.getLast().ended.isDone()
        ? null
        : stalls.getLast().ended;
  }

  /** Comes after {@link #catchUpFor} in the same check. */
  void requireNoRival(WriteJob job, List<Op> ops) throws Refusal {
    if (mayHaveRival(job, () -> rivalry.reliedOnBy(ops, job.update().mods()))) {
      throw Requester.waitedThroughPause();
    }
  }

  /**
   * The same for a write that the owner is to make. One that leaves is a rival from now on, since
   * its change would come too late to stop another that has waited through the same stall.
   */
  boolean letsLeave(WriteJob job, Rivalry.Outline outline, long nextUsn) {
    if (mayHaveRival(job, outline::reliedOn)) {
      return false;
    }
    if (isNoting(nextUsn - 1) || cameWhileNoting(job)) {
      Object connection = job.options().requester().connection();
      outline.touched().forEach(key -> touches.add(key, nextUsn, connection));
    }
    return true;
  }

  private boolean mayHaveRival(WriteJob job, Supplier<Set<ReadKey>> reliedOn) {
    List<Stall> waited = waitedThrough(job);
    if (waited.isEmpty()) {
      return false;
    }
    Requester requester = job.options().requester();
    boolean unproven =
        (forgottenNanos.isPresent() && precedes(job, forgottenNanos.getAsLong()))
            || waited.stream().anyMatch(stall -> !stall.caughtUp.getNow(false));
    long longUsn =
        waited.stream()
            .filter(it -> it.length == Length.LONG)
            .mapToLong(Stall::usn)
            .min()
            .orElse(Long.MAX_VALUE);
    return unproven
        || reliedOn.get().stream()
            .anyMatch(key ->
                touches.byOtherServersSince(key, waited.getFirst().usn)
                    || touches.byOthersSince(key, longUsn, requester.connection()));
  }

  private List<Stall> waitedThrough(WriteJob job) {
    if (stalls.isEmpty() || !precedes(job, stalls.getLast().noticedNanos)) {
      return List.of();
    }
    long now = pauses.nanos();
    return stalls.reversed().stream()
        .takeWhile(it -> precedes(job, it.noticedNanos))
        .filter(it -> it.heldUp(job, now))
        .toList()
        .reversed();
  }

  private static boolean precedes(WriteJob job, long nanos) {
    OptionalLong earliest = job.earliestNanos();
    return earliest.isPresent() && nanos - earliest.getAsLong() >= 0;
  }

  /** Once the server has caught up, a write that still waits is no worse off than any other. */
  private boolean isNoting(long lastUsn) {
    lookForStall(lastUsn);
    if (noting && stalls.getLast().ended.isDone()) {
      noting = pauses.nanos() - stalls.getLast().ended.join() < RESTARTING_NANOS;
    }
    return noting;
  }

  /** Its date may then not tell it from one that waited, however long it takes to be made. */
  private boolean cameWhileNoting(WriteJob job) {
    if (stalls.isEmpty() || !stalls.getLast().ended.isDone()) {
      return false;
    }
    long arrivedNanos = pauses.nanos() - MILLISECONDS.toNanos(job.waitedMillis());
    return precedes(job, stalls.getLast().noticedNanos)
        || arrivedNanos - stalls.getLast().ended.join() < RESTARTING_NANOS;
  }

  /** It runs before each change is journaled, so none that came after a stall can slip by. */
  private void lookForStall(long lastUsn) {
    Pauses.Stalls seen = pauses.stalls();
    OptionalLong gap = pauses.lastGapNanos();
    boolean stalled = seen.count() != known.count();
    if (!stalled && gap.equals(knownGap)) {
      return;
    }
    boolean forLong = seen.longOnes() != known.longOnes();
    known = seen;
    knownGap = gap;
    if ((!stalled && !replica.isLeftOut()) || (!forLong && replica.isCurrent())) {
      // Nothing has been journaled since the stall, so the site has acknowledged nothing in it.
      return;
    }
    if (stalled) {
      begin(seen.lastNoticedNanos(), lastUsn, forLong ? Length.LONG : Length.SHORT);
    }
    if (gap.isPresent() && (!stalled || gap.getAsLong() - seen.lastNoticedNanos() > 0)) {
      begin(gap.getAsLong(), lastUsn, Length.GAP);
    }
  }

  private void begin(long noticed, long lastUsn, Length length) {
    if (stalls.size() == STALLS_KEPT) {
      // Gaps are many, and must not push a stall out.
      stalls.stream().filter(it -> it.length == Length.GAP).findFirst().ifPresent(stalls::remove);
    }
    if (stalls.size() == STALLS_KEPT) {
      forgottenNanos = OptionalLong.of(stalls.remove().noticedNanos);
    }
    CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    CompletableFuture<?> earlier = stalls.isEmpty() ? caughtUp : stalls.getLast().ended;
    CompletableFuture<Long> ended = caughtUp.thenCombine(earlier, (_, _) -> pauses.nanos());

    stalls.add(new Stall(noticed, lastUsn, length, caughtUp, ended));
    noting = true;
    if (length == Length.LONG) {
      replica.catchUp(withAllSites -> awaitOwnSite(caughtUp, withAllSites));
    } else {
      awaitOwnSite(caughtUp, true);
    }
  }

  private void awaitOwnSite(CompletableFuture<Boolean> caughtUp, boolean soFar) {
    if (soFar && !replica.isCurrent()) {
      replica.awaitCurrent(caughtUp::complete);
    } else {
      caughtUp.complete(soFar);
    }
  }
}
