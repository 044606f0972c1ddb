package dev.ratchet.replication.link;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.MountedChanges;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Ack;
import dev.ratchet.replication.wire.Message.Behind;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Gap;
import dev.ratchet.replication.wire.Message.Pull;
import dev.ratchet.replication.wire.Message.Stop;
import dev.ratchet.replication.wire.Message.Trimmed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This server's pull from one peer, and its confirmations to that peer. */
public final class InboundReplication {
  private static final long BROKEN_MILLIS = 30_000;

  /** Credit goes back in steps, so that a quiet stream needs no acknowledgements. */
  private static final int CREDIT_STEP_WEIGHT = 64 << 10;

  /** Twice what a beat gathers at 3,000 writes a second. */
  private static final int BACKLOG_CHANGES = 64;

  /** A busy source is this far ahead now and then, with no backlog to drain. */
  private static final int TAIL_CHANGES = 4096;

  /** Where the pull stands. */
  public enum State {
    IDLE,
    ACTIVE,
    /** The backlog is large, and waits for this peer to be chosen as the bulk source. */
    BEHIND,
    /**
     * The peer's journal cannot give changes that this server lacks: they are trimmed, or mounted.
     */
    TRIMMED,
    /** The peer's stream had a gap. */
    BROKEN
  }

  private record Unsynced(long ticket, long position) {}

  private final LocalRun self;
  private final AwakeClock clock;
  private final Log log;
  private final Peer peer;
  private final Vector vector;
  private final Deque<Changes> waiting = new ArrayDeque<>();
  private final Deque<Long> arrivals = new ArrayDeque<>();
  private final Deque<Unsynced> unsynced = new ArrayDeque<>();
  private final Set<RunId> wanted = new LinkedHashSet<>();
  private State state = State.IDLE;
  private List<Position> trimmedHeads = List.of();

  /** A change of the oldest waiting message that makes it a backlog until this server holds it. */
  private @Nullable Change backlogMark;

  private int stream;
  private boolean following;
  private boolean bulk;
  private boolean answered;

  /** Whether the stream has reached the source's tail, and kept near it since. */
  private boolean level;

  private boolean refresh;
  private boolean withholds;
  private long neededUsn;
  private long floorUsn;
  private long backlog;
  private long retryAt;
  private long treeMillis;
  private long movedAt;
  private long takenWeight;
  private long creditedWeight;
  private long headsTick;
  private long position;
  private long positionTick = -1;
  private long heldUsn;
  private long reportedUsn;
  private long reportedAt;

  /** The end of what the peer itself has sent. Its later changes may have come by the tree. */
  private long sentUsn;

  InboundReplication(LocalRun self, AwakeClock clock, Log log, Peer peer) {
    this.self = self;
    this.clock = clock;
    this.log = log;
    this.peer = peer;
    vector = log.ledger().vector();
  }

  /** Pulls until this server holds the peer's journal up to a USN. Returns whether it does. */
  public boolean need(long usn) {
    neededUsn = Math.max(neededUsn, usn);
    peer.wake();
    return vector.position(peer.run()) >= usn;
  }

  /** Pulls to the peer's tail once, unless it is followed anyway. */
  public void refresh() {
    refresh = true;
    peer.wake();
  }

  /** Pulls to the peer's tail, and asks for its vector entry for a run. */
  public void fetch(RunId run) {
    wanted.add(run);
    peer.wake();
  }

  /** Starts and stops the stream to match what is needed of it. */
  void steer() {
    if ((state == State.BROKEN && self.now() >= retryAt)
        || (state == State.TRIMMED && holdsWhatWasTrimmed())) {
      enter(State.IDLE);
    }
    boolean needed = peer.isFollowed() || isAwaited() || !wanted.isEmpty();
    if (state == State.IDLE && needed && beginsHeal()) {
      enter(State.BEHIND);
      backlog = peer.durableUsn() - log.lastUsn();
      self.again();
    } else if (state == State.IDLE && (needed || refresh)) {
      pull(false);
    } else if (state == State.ACTIVE && !bulk && following != peer.isFollowed()) {
      if (needed) {
        pull(false);
      } else {
        stop();
      }
    } else if (state == State.ACTIVE
        && following
        && answered
        && backlog == 0
        && !wanted.isEmpty()) {
      pull(false);
    }
  }

  /** A USN is a count, so this much is known without a round trip over the WAN. */
  private boolean beginsHeal() {
    return self.isServing()
        && !peer.isLocal()
        && peer.isInTree()
        && peer.durableUsn() - log.lastUsn() > self.tuning().healBacklog();
  }

  public boolean holdsWhatWasTrimmed() {
    // Safety rule: no-gaps.
    return vector.holds(trimmedHeads);
  }

  /** Whether a question waits on this stream, so that it must not wait for a confirmation. */
  boolean isAwaited() {
    if (neededUsn > 0 && vector.position(peer.run()) >= neededUsn) {
      neededUsn = 0;
    }
    return neededUsn > 0;
  }

  public void pull(boolean asBulk) {
    enter(State.ACTIVE);
    following = peer.isFollowed();
    bulk = asBulk;
    // The source keeps the heads of the link's earlier pulls.
    List<Position> heads =
        headsTick > 0 && vector.tick() - headsTick < log.ledger().recentRuns()
            ? vector.headsSince(headsTick)
            : log.ledger().recentHeads();
    headsTick = vector.tick();
    peer.send(new Pull(stream, highWaterMark(), following, bulk, heads, List.copyOf(wanted)));
    wanted.clear();
    refresh = false;
  }

  /** A new run's journal begins with its earlier runs' journals, so a reset resends nothing. */
  private long highWaterMark() {
    long mark = Math.max(floorUsn, vector.position(peer.run()));
    for (Position left : peer.hello().lineage()) {
      mark = Math.max(mark, Math.min(left.usn(), vector.position(left.run())));
    }
    return mark;
  }

  public void stop() {
    peer.send(new Stop(stream));
    enter(State.IDLE);
  }

  /** Every change of state begins a new stream, so that the old one's messages are ignored. */
  private void enter(State next) {
    peer.wake();
    state = next;
    movedAt = clock.awake();
    stream++;
    waiting.clear();
    arrivals.clear();
    backlogMark = null;
    bulk = false;
    answered = false;
    level = false;
    backlog = 0;
    treeMillis = 0;
    takenWeight = 0;
    creditedWeight = 0;
  }

  void received(Changes message) {
    peer.reportedDurable(message.durableUsn());
    peer.outbound().holdsAlready(message);
    if (state == State.ACTIVE && message.stream() == stream) {
      answered = true;
      waiting.add(message);
      arrivals.add(self.now());
    }
  }

  void received(Behind message) {
    if (state == State.ACTIVE && message.stream() == stream) {
      boolean askedForSlot = bulk;
      enter(State.BEHIND);
      backlog = message.backlog();
      retryAt = self.now() + (askedForSlot ? message.retryMillis() : 0);
      treeMillis = askedForSlot ? 0 : message.retryMillis();
    }
  }

  void received(Trimmed message) {
    if (state == State.ACTIVE && message.stream() == stream) {
      enter(State.TRIMMED);
      // The floor is used only after steer has seen that these heads are held.
      trimmedHeads = message.heads();
      floorUsn = message.trimmedUsn();
      refresh = true;
    }
  }

  /** The backlog has been pulled elsewhere, so an ordinary pull may do now. */
  public void retryIfBehind() {
    if (state == State.BEHIND) {
      enter(State.IDLE);
    }
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** The oldest message that is not journaled. */
  public @Nullable Changes next() {
    return waiting.peek();
  }

  private Changes take() {
    arrivals.remove();
    movedAt = clock.awake();
    Changes message = waiting.remove();
    takenWeight += message.weight();
    return message;
  }

  /** Whether the oldest waiting message only names a mount, and so adds nothing to the journal. */
  boolean nextIsMounted() {
    return waiting.element().block() instanceof MountedChanges;
  }

  /** Whether the oldest waiting message has many new changes, beside the peer's latest writes. */
  boolean nextIsBacklog() {
    if (backlogMark == null || !isNew(backlogMark)) {
      backlogMark = findBacklogMark(waiting.element());
    }
    return backlogMark != null;
  }

  private @Nullable Change findBacklogMark(Changes message) {
    int count = 0;
    for (Change change : message.changes().reversed()) {
      boolean live = message.remaining() == 0 && change.origin().equals(peer.run());
      if (!live && isNew(change) && ++count == BACKLOG_CHANGES) {
        return change;
      }
    }
    return null;
  }

  /**
   * Whether the oldest waiting message has a live change that is new, and came within that time.
   */
  boolean nextIsNewSince(long millis) {
    return waiting.element().block() instanceof PlainChanges block
        && nextIsLive()
        && !isAwaited()
        && block.changes().reversed().stream().anyMatch(this::isNew)
        && !self.reached(arrivals.element() + millis);
  }

  /** Whether the oldest waiting message is no part of a backlog, nor the end of one. */
  boolean nextIsLive() {
    return level && waiting.element().remaining() < TAIL_CHANGES;
  }

  private boolean isNew(Change change) {
    return change.originUsn() > vector.head(change.origin());
  }

  /** Journals the oldest waiting message: each new change, then what its end says of the vector. */
  void admit(Pacing pacing) {
    Changes message = take();
    long before = log.lastUsn();
    if (!journal(message)) {
      return;
    }

    sentUsn = message.untilUsn();
    log.raise(new Position(peer.run(), message.untilUsn()));
    for (Position position : message.note()) {
      if (isAheadOfMe(position.run(), position.usn(), log.lastUsn())) {
        return;
      }
      log.raise(position);
    }
    // What only passes through on the tree is synced on the beat, long before it can be shown.
    boolean passesThrough =
        (pacing.hasSlack() || pacing.isPaced())
            && peer.isLocal()
            && !peer.needsMeAsWitness()
            && !peer.questions().isOwing();
    if (message.urgent() && !passesThrough) {
      log.hurry();
    }
    if (log.lastUsn() > before) {
      pacing.admitted(peer, message, before);
    } else if (message.urgent()) {
      pacing.repeated(peer);
    }
    backlog = message.remaining();
    level = backlog == 0 || (level && backlog < TAIL_CHANGES);
    if (backlog == 0) {
      bulk = false;
      if (following) {
        refresh = false;
      } else {
        enter(State.IDLE);
      }
    }
  }

  private boolean journal(Changes message) {
    // Safety rules: journal-in-order, mount-whole-prefix.
    if (message.block() instanceof MountedChanges mounted && !vector.holds(mounted.heads())) {
      awaitMounted(mounted.heads());
      return false;
    }
    if (message.block() instanceof PackedChanges block
        && (vector.holds(block.heads()) || log.receiveWhole(block))) {
      return true;
    }
    for (Change change : message.changes()) {
      if (isAheadOfMe(change.origin(), change.originUsn(), vector.head(self.run()))) {
        return false;
      }
      if (!log.receive(change)) {
        breakOff(change);
        return false;
      }
    }
    return true;
  }

  /** A server that serves most likely lacks only the last few, which other streams are bringing. */
  private void awaitMounted(List<Position> heads) {
    stop();
    enter(State.TRIMMED);
    trimmedHeads = heads;
    refresh = true;
    boolean near = peer.isLocal() || peer.isInTree();
    retryAt =
        self.now() + (!self.isServing() ? 0 : near ? self.timing().pulse() : self.timing().reach());
  }

  /** Only a memory revert that left the token unchanged lets a peer know more of this run. */
  private boolean isAheadOfMe(RunId run, long usn, long mine) {
    boolean ahead = usn > mine && run.equals(self.run());
    if (ahead) {
      self.suspect(peer.address() + " knows a later point of this very run");
    }
    return ahead;
  }

  private void breakOff(Change change) {
    self.note(
        Notice.ALARM,
        "stopped pulling from "
            + peer.address()
            + ": change "
            + change.originUsn()
            + " of run "
            + change.origin()
            + " follows "
            + change.previousUsn()
            + ", but this server holds up to "
            + vector.head(change.origin()));
    peer.send(new Gap(change.origin()));
    stop();
    enter(State.BROKEN);
    retryAt = self.now() + BROKEN_MILLIS;
  }

  /** While this is set, the peer is not told that more of its journal is held here. */
  public void withholdConfirmations(boolean now) {
    withholds = now;
  }

  /** Called after the seal, so that the present ticket covers the present vector. */
  void acknowledge(Pacing pacing) {
    // Safety rule: confirm-only-synced.
    long position = position();
    if (position > (unsynced.isEmpty() ? heldUsn : unsynced.getLast().position)) {
      unsynced.add(new Unsynced(log.ticket(), position));
    }
    while (!unsynced.isEmpty() && unsynced.element().ticket <= log.durableTicket()) {
      heldUsn = unsynced.remove().position;
    }
    boolean remoteWitness = !peer.isLocal() && peer.isLasting();
    long confirmedUsn = withholds ? reportedUsn : heldUsn;
    boolean confirm =
        (peer.needsMeAsWitness() || remoteWitness)
            && confirmedUsn > reportedUsn
            && isConfirmationDue(pacing);
    boolean credit = takenWeight - creditedWeight >= CREDIT_STEP_WEIGHT;
    if (confirm || credit) {
      boolean lagging = credit && backlog > 0;
      peer.send(
          new Ack(
              confirmedUsn,
              stream,
              takenWeight,
              lagging ? vector.headsSince(headsTick) : List.of(),
              self.clock().leastMillis(self.now())));
      headsTick = lagging ? vector.tick() : headsTick;
      reportedUsn = confirmedUsn;
      reportedAt = self.now();
      creditedWeight = takenWeight;
    }
  }

  private boolean isConfirmationDue(Pacing pacing) {
    return !pacing.isPaced()
        || !peer.isLocal()
        || sentUsn > reportedUsn
        || self.reached(reportedAt + self.timing().renewal());
  }

  /** The vector's entry for the peer's run. Most turns move no entry, and look none up. */
  public long position() {
    if (positionTick != vector.tick()) {
      positionTick = vector.tick();
      position = vector.position(peer.run());
    }
    return position;
  }

  /** The durable vector entry for the peer's run. */
  public long heldUsn() {
    return heldUsn;
  }

  public State state() {
    return state;
  }

  public boolean isBusy() {
    return state != State.IDLE && state != State.BROKEN;
  }

  public boolean isBulk() {
    return bulk;
  }

  public boolean isUnanswered() {
    return state == State.ACTIVE && !answered && !standsStill();
  }

  /** Whether the peer owes changes and sends only other things. Nothing then waits for it. */
  public boolean standsStill() {
    return state == State.ACTIVE
        && (!answered || backlog > 0)
        && waiting.isEmpty()
        && peer.talkedMillisSince(movedAt) > self.timing().stuck();
  }

  /** Lets other peers be chosen as the source until that time. */
  public void postpone(long until) {
    retryAt = until;
  }

  /** The time that the peer would leave the tree for its backlog's next part, or 0. */
  public long treeMillis() {
    return treeMillis;
  }

  public boolean mayRetry() {
    return self.reached(retryAt);
  }

  public long backlog() {
    return standsStill() ? 0 : backlog;
  }
}
