package dev.ratchet.ldap.connection;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.capacity.Timeline;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.model.RequestStage;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's updates in flight. They may overtake each other on their way to the journal, as
 * when one hashes a password, so each starts only after the earlier ones that it overlaps. It does
 * not hold up the others meanwhile. Confined to the network thread.
 */
final class Pipeline {
  /** Over 10,000 a second when each takes a round trip of 40 ms. */
  private static final int MAX_UPDATES = 512;

  private static final long MAX_BYTES = 64 << 20;
  private static final long MAX_BYTES_IN_A_CROWD = 2 << 20;

  /** A write keeps its entry as it was read, decoded and edited. */
  private static final int COPIES_OF_AN_ENTRY = 3;

  /** Its forms, its edit and its places in the check's tables. */
  private static final int BYTES_A_MEMBER = 700;

  private final RequestScheduler session;
  private final ServingRun run;
  private final List<Slot> slots = new ArrayList<>();

  /** The updates that may yet be made on another server, with when that was answered. */
  private final Map<Footprint, Long> unsure = new HashMap<>(0);

  /** Stands for the connection where it may be remembered after its end. */
  private final Object identity = new Object();

  private long bytes;
  private int running;
  private @Nullable LdapRequest lastEnded;
  private int unstarted;
  private volatile boolean clientLeft;
  private volatile long lastStampedUsn;

  /** One update, from its admission to its answer. */
  private final class Slot implements Requester {
    final LdapRequest request;
    final Function<Requester, CompletableFuture<Supplier<LdapReply>>> work;

    /** Completes once nothing is being done for the update. */
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    @Nullable Footprint footprint;
    @Nullable UniqueFootprint values;
    @Nullable Slot blocker;
    boolean started;
    boolean answered;
    int entryBytes;
    int members;

    volatile boolean stamped;
    volatile boolean stampIsAwaited;

    Slot(LdapRequest request, Function<Requester, CompletableFuture<Supplier<LdapReply>>> work) {
      this.request = request;
      this.work = work;
    }

    /** Not worked out for a client that sends one update at a time. */
    Footprint footprint() {
      if (footprint == null) {
        footprint = Footprint.of(request, run.directory);
      }
      return footprint;
    }

    /** They may be any until its entry has been read. */
    UniqueFootprint values() {
      if (values == null) {
        values = findValues();
      }
      return values;
    }

    private UniqueFootprint findValues() {
      Set<AttributeType> unique = run.configuration.uniqueTypes();
      if (!footprint().bearsOn(unique)) {
        return UniqueFootprint.NONE;
      }
      boolean settled =
          slots.stream()
              .takeWhile(earlier -> earlier != this)
              .map(Slot::footprint)
              .noneMatch(earlier -> earlier.overlaps(footprint()) && earlier.bearsOn(unique));
      Supplier<UniqueFootprint> reading =
          () -> UniqueFootprint.of(request, run.directory, unique, settled);
      CompletableFuture<UniqueFootprint> read =
          request.isSmall()
              ? run.disk.read(new Timeline(request.receivedNanos), reading)
              : CompletableFuture.supplyAsync(reading, run.pool);
      if (read.state() == Future.State.SUCCESS) {
        return read.resultNow();
      }
      var _ =
          read.thenAccept(found ->
              session.connection.post(() -> {
                values = found;
                startWhatMay();
              }));
      return UniqueFootprint.ANY;
    }

    @Override
    public boolean isGivenUp() {
      return clientLeft || request.abandoned;
    }

    @Override
    public void requireWaiting() throws LDAPException {
      if (isGivenUp()) {
        throw Requester.hasLeft();
      }
      if (run.pauses.noticedSince(request.earliestNanos)) {
        throw Requester.waitedThroughPause();
      }
    }

    @Override
    public OptionalLong earliestNanos() {
      return OptionalLong.of(request.earliestNanos);
    }

    @Override
    public long waitedMillis() {

      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.arrivedNanos);
    }

    @Override
    public void enters(RequestStage stage) {
      request.timeline.enter(stage);
    }

    @Override
    public Object connection() {
      return identity;
    }

    @Override
    public void hold(int size) throws LDAPException {
      if (size > entryBytes) {
        holdMore((long) COPIES_OF_AN_ENTRY * (size - entryBytes));
        entryBytes = size;
      }
    }

    @Override
    public void holdMembers(int values) throws LDAPException {
      if (values > members) {
        holdMore((long) BYTES_A_MEMBER * (values - members));
        members = values;
      }
    }

    private void holdMore(long more) throws LDAPException {
      run.memory.requireFeasible(
          request.weight()
              + (long) COPIES_OF_AN_ENTRY * entryBytes
              + (long) BYTES_A_MEMBER * members
              + more);
      run.memory.reserve(more);
      run.memory.releaseAfter(ended, more);
    }

    @Override
    public long lastStampedUsn() {
      return lastStampedUsn;
    }

    @Override
    public void stamped(long usn) {
      lastStampedUsn = usn;
      stamped = true;
      if (stampIsAwaited) {
        session.connection.post(Pipeline.this::startWhatMay);
      }
    }

    boolean holdsUp(Slot later) {
      if (answered) {
        return false;
      }
      if (values().overlaps(later.values())) {
        return true;
      }
      if (!footprint().overlaps(later.footprint())) {
        return false;
      }
      if (!later.footprint().mayFollowStampOf(footprint())) {
        return true;
      }
      stampIsAwaited = true;
      return !stamped;
    }
  }

  Pipeline(RequestScheduler session) {
    this.session = session;
    this.run = session.run;
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  boolean has(int id) {
    return slots.stream().anyMatch(slot -> slot.request.id == id);
  }

  /** If not, an update that is in flight will make room. */
  boolean takes(LdapRequest request) {
    long most =
        run.memory.isShort() ? 0 : run.memory.isCrowded() ? MAX_BYTES_IN_A_CROWD : MAX_BYTES;
    return slots.isEmpty()
        || (slots.size() < MAX_UPDATES
            && bytes + request.weight() <= most
            && run.memory.hasRoomFor(request.weight())
            // Until its password is changed, the caller may do nothing else.
            && !session.caller().mustChangePassword());
  }

  void add(LdapRequest request, Function<Requester, CompletableFuture<Supplier<LdapReply>>> work) {
    Slot slot = new Slot(request, work);
    run.memory.holdUntil(slot.ended, request.weight());
    bytes += request.weight();
    slots.add(slot);
    unstarted++;
    startIfFree(slot, slots.size() - 1);
  }

  /** An update that is not stamped yet will be refused. It is answered either way. */
  void abandon(int id) {
    for (Slot slot : slots) {
      if (slot.request.id == id) {
        slot.request.abandoned = true;
      }
    }
  }

  /** From now on, no update is stamped. */
  void clientLeft() {
    clientLeft = true;
  }

  void close() {
    clientLeft();
    for (Slot slot : slots) {
      if (!slot.started) {
        slot.ended.cancel(false);
      }
    }
    slots.clear();
  }

  private void startWhatMay() {
    for (int i = 0, left = unstarted; left > 0 && i < slots.size(); i++) {
      Slot slot = slots.get(i);
      if (!slot.started) {
        left--;
        startIfFree(slot, i);
      }
    }
  }

  private void startIfFree(Slot slot, int position) {
    // The entries that updates read are charged as they start.
    if ((slot.blocker != null && slot.blocker.holdsUp(slot))
        || (running > 0 && run.memory.isShort())) {
      return;
    }
    slot.blocker = null;
    for (int i = position - 1; i >= 0; i--) {
      Slot earlier = slots.get(i);
      if (earlier.holdsUp(slot)) {
        slot.enters(RequestStage.EARLIER_REQUESTS);
        slot.blocker = earlier;
        return;
      }
    }
    CompletableFuture<Supplier<LdapReply>> result = begin(slot);
    slot.started = true;
    unstarted--;
    running++;
    var _ =
        result.whenComplete((_, _) -> {
          slot.ended.complete(true);
          session.resume(slot.request, () -> answer(slot, result.join().get()));
        });
  }

  private CompletableFuture<Supplier<LdapReply>> begin(Slot slot) {
    try {

      slot.request.timeline.enter(RequestStage.WORK);
      slot.requireWaiting();
      if (followsUnsure(slot)) {
        throw Refusal.of(
            ResultCode.UNAVAILABLE,
            "an update that was sent before this one has an unknown outcome; nothing was written");
      }
      return slot.work.apply(slot);
    } catch (LDAPException refusal) {
      return CompletableFuture.completedFuture(() -> LdapReply.of(refusal));
    }
  }

  /**
   * Such an update could take effect after this one. If this one was sent after that answer, it has
   * the later date, and so wins.
   */
  private boolean followsUnsure(Slot slot) {
    if (unsure.isEmpty()) {
      return false;
    }
    long oldest = slots.getFirst().request.arrivedNanos;
    unsure.values().removeIf(answered -> oldest - answered > 0);
    return unsure.entrySet().stream()
        .anyMatch(earlier ->
            slot.request.arrivedNanos - earlier.getValue() <= 0
                && earlier.getKey().overlaps(slot.footprint()));
  }

  private void answer(Slot slot, LdapReply reply) {
    if (reply.code.equals(ResultCode.TIME_LIMIT_EXCEEDED) && !slot.stamped) {
      unsure.put(slot.footprint(), System.nanoTime());
    }
    slots.remove(slot);
    slot.answered = true;
    running--;
    bytes -= slot.request.weight();
    lastEnded = slot.request;
    session.replies.answerUpdate(slot.request, reply);
    startWhatMay();
  }

  /** Whether an update is under way, or its answer is held back. */
  boolean anyUnanswered() {
    return !isEmpty() || lastEnded != null;
  }

  /** For each answer that leaves. Those that are held back leave in their order. */
  @SuppressWarnings("ReferenceEquality")
  void answered(LdapRequest request) {
    lastEnded = request == lastEnded ? null : lastEnded;
  }
}
