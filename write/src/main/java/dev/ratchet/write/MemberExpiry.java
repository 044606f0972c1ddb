package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.directory.published.TimedGroups;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Times;
import dev.ratchet.state.GroupEnds;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Saves that members' time is up. Reads leave them out already; the write tells feeds, polls and
 * the history. They stay stored until {@link SpentEnds} knows that no server has extended them.
 */
public final class MemberExpiry implements Runnable {
  public static final long PERIOD_MILLIS = 100;

  /** These refusals are no fault of the group's. */
  private static final Set<ResultCode> PASSING =
      Set.of(
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE,
          ResultCode.TIME_LIMIT_EXCEEDED,
          ResultCode.NO_SUCH_OBJECT);

  private static final long RETRY_MILLIS = 2000;

  /** An entry's add or undelete can bring a member whose time is up, and leave its group alone. */
  private static final long REVIEW_MILLIS = 10_000;

  /** Nothing is due among the first {@code come} of these ends before that time. */
  private record Reviewed(GroupEnds ends, int come, long untilMillis) {}

  private final Directory directory;
  private final Writer writer;
  private final ReplicaHandle replica;
  private final SpentEnds spent;
  private final GroupFailures failedReviews = new GroupFailures();
  private final GroupFailures failedWrites = new GroupFailures();

  /** By each group's ID, the time before which no write to it is begun. */
  private final Map<Long, Long> heldUntil = new ConcurrentHashMap<>();

  private final Map<Long, Reviewed> reviewed = new HashMap<>();

  /** How long this server leaves the write to the one that wrote the end. */
  private final long patienceMillis;

  /**
   * Short draws of the patience are rare, so that few of hundreds of servers come first together.
   */
  public MemberExpiry(Directory directory, Writer writer, ReplicaHandle replica) {
    this(
        directory,
        writer,
        replica,
        (long) (500 + 1000 * Math.log10(ThreadLocalRandom.current().nextDouble(1, 1000))));
  }

  public MemberExpiry(
      Directory directory, Writer writer, ReplicaHandle replica, long patienceMillis) {
    this.patienceMillis = patienceMillis;
    this.directory = directory;
    this.writer = writer;
    this.replica = replica;
    spent = new SpentEnds(writer, replica, 10 * patienceMillis);
  }

  /** Throws for as long as a group keeps failing, but only after it has done the others. */
  @Override
  public void run() {
    var _ = advance();
  }

  /** One {@link #run}. The result is complete once the writes that it began have ended. */
  public CompletableFuture<Void> advance() {
    List<CompletableFuture<?>> begun = new ArrayList<>();
    try {
      if (!replica.knowsTime()) {
        return CompletableFuture.completedFuture(null);
      }
      TimedGroups groups = EndedMembers.of(directory.published());
      reviewed.keySet().retainAll(groups.ids());
      for (long id : groups.ids()) {
        failedReviews.attempt(id, () -> reviewIfDue(id, groups.endsOf(id), begun));
      }
      begun.add(spent.run(groups));
      for (GroupFailures failures : List.of(failedReviews, failedWrites, spent.failures)) {
        failures.requireNone(groups.ids());
      }
    } catch (StoreClosedException runEnded) {
      // The next run goes on.
    }
    return CompletableFuture.allOf(begun.toArray(CompletableFuture<?>[]::new));
  }

  private void reviewIfDue(long id, GroupEnds ends, List<CompletableFuture<?>> begun) {
    long now = replica.timeMillis();
    if (heldUntil.getOrDefault(id, 0L) <= now
        && !ends.isEmpty()
        && !isReviewed(id, ends, now)
        && replica.isCurrent()
        && directory.get(id) instanceof Entry group) {
      begun.add(review(group, ends, now));
    }
  }

  private boolean isReviewed(long id, GroupEnds ends, long now) {
    return reviewed.get(id) instanceof Reviewed last
        && last.ends.equals(ends)
        && last.come == ends.countUpTo(now)
        && now < last.untilMillis;
  }

  private CompletableFuture<?> review(Entry group, GroupEnds ends, long now) {
    ShownEnds reader = new ShownEnds(new EntryFinder(directory.published()));
    List<StoredEnd> come =
        ends.come(now)
            .filter(end ->
                !ends.hasReceipt(end)
                    && reader.memberOf(end) != null
                    && reader.shows(group, ends, end))
            .limit(EndChore.AT_ONCE)
            .toList();
    long due =
        come.stream()
            .mapToLong(end -> end.end().millis() + (wasWrittenHere(end) ? 0 : patienceMillis))
            .reduce(now + REVIEW_MILLIS, Math::min);
    if (due > now) {
      failedWrites.clear(group.id());
      reviewed.put(group.id(), new Reviewed(ends, ends.countUpTo(now), due));
      return CompletableFuture.completedFuture(null);
    }
    var write = new EndChore(EndChore.Step.ANNOUNCE, come).start(group, writer);
    heldUntil.put(group.id(), Times.NEVER);
    return write.thenAccept(result -> written(group.id(), result));
  }

  private void written(long group, WriteResult result) {
    if (result.saved() || result.code().equals(ResultCode.ASSERTION_FAILED)) {
      failedWrites.clear(group);
      heldUntil.remove(group);
      return;
    } else if (!PASSING.contains(result.code())) {
      failedWrites.note(group, new LDAPException(result.code(), result.message()));
    }
    heldUntil.put(group, replica.timeMillis() + RETRY_MILLIS);
  }

  private boolean wasWrittenHere(StoredEnd end) {
    return end.stamp().origin().equals(replica.sessionToken(0).run());
  }
}
