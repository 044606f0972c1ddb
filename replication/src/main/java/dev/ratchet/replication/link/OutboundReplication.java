package dev.ratchet.replication.link;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Format;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.LargeChanges;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.HighestUsns;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.MountedChanges;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Ack;
import dev.ratchet.replication.wire.Message.Behind;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Pull;
import dev.ratchet.replication.wire.Message.Stop;
import dev.ratchet.replication.wire.Message.Trimmed;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One peer's pull from this server: the journal in order, less what that peer holds. */
public final class OutboundReplication {
  private static final long NOTE_MILLIS = 1000;

  /** Each change moves every server's position, so a large fleet's notes come less often. */
  private static final int NOTED_RUNS_A_PERIOD = 100;

  private static final int MESSAGE_WEIGHT = 64 << 10;

  /** At 40 ms between sites these carry 12 and 50 MB/s. */
  private static final int WINDOW_WEIGHT = 512 << 10;

  private static final int BULK_WINDOW_WEIGHT = 2 << 20;

  /** Whatever a fast network cannot carry at once queues ahead of clients' confirmations. */
  private static final int LOCAL_BULK_WINDOW_WEIGHT = 256 << 10;

  /** A server at its gate has no clients to spare, and its threads wait longer for a core. */
  private static final int LOCAL_BLOCK_WINDOW_BYTES = 4 << 20;

  /** Bounds one turn's work, so that a backlog never holds up client writes for long. */
  private static final int READS_PER_TURN = 2;

  /** A packed block is sent as it is, so that a turn has time for many. */
  private static final int BLOCKS_A_READ = 8;

  /** Fewer changes than this are worth neither a skip nor a bulk slot. */
  private static final int FEW_CHANGES = 256;

  private static final int MOST_GATHERED = 1024;

  /** How long a bare position is kept back from a peer that does not confirm it. */
  private static final long QUIET_MILLIS = 50;

  /**
   * A busy site's root hears all its servers, so each sends it only so many messages for each of
   * its rounds, and one while the root is short of processor time.
   */
  private static final int MOST_UNANSWERED = 2;

  /** A longer note is a catch-up's list of retired runs, which would only fill memory. */
  private static final int MOST_NOTED_RUNS_KEPT = 4096;

  /** Longer than most real ones, until one has been timed. */
  private static final long UNTIMED_ROUND_TRIP_MILLIS = 1000;

  private final LocalRun self;
  private final AwakeClock clock;
  private final Log log;
  private final Peer peer;
  private final HighestUsns heads = new HighestUsns();
  private final WanWindow wanWindow = new WanWindow();
  private @Nullable Pull pull;
  private boolean bulk;
  private boolean reachedTail;

  /** The first change of a backlog that the puller was left to get by the tree. */
  private @Nullable Position leftToTree;

  private long cursor;
  private long sentChanges;
  private long sentWeight;
  private long takenWeight;

  /** When the puller last finished a whole window, and its credit then. */
  private long windowAt;

  private long windowWeight;
  private long toldUsn;
  private long nextSendAt;
  private long quietUntil;
  private long nextNoteAt;
  private long noteTick;
  private long heldUsn;
  private long reportedUsn;
  private long lastSentChangeUsn;
  private long hurriedUsn;

  /** How many messages have gone since the peer last sent changes. */
  private int unanswered;

  private long confirmMillis = UNTIMED_ROUND_TRIP_MILLIS;

  /** The USN whose confirmation is being timed, and when it was sent. */
  private long unconfirmedUsn;

  private long unconfirmedAt;

  /** The credit that ends the round trip being timed, and when that began. */
  private long timedWeight;

  private long timedAt;
  private long timedInFlight;

  OutboundReplication(LocalRun self, AwakeClock clock, Log log, Peer peer) {
    this.self = self;
    this.clock = clock;
    this.log = log;
    this.peer = peer;
    heads.raise(peer.run(), Long.MAX_VALUE);
  }

  void start(Pull request) {
    if (request.afterUsn() > log.lastUsn()) {
      self.suspect(peer.address() + " knows a later point of this very run");
      return;
    }
    pull = request;
    bulk = request.bulk();
    reachedTail = false;
    cursor = request.afterUsn();
    toldUsn = cursor;
    sentChanges = 0;
    sentWeight = 0;
    takenWeight = 0;
    timedWeight = 0;
    windowWeight = 0;
    windowAt = clock.awake();
    raise(request.heads());
  }

  void received(Stop stop) {
    if (pull != null && pull.stream() == stop.stream()) {
      end();
    }
  }

  void received(Ack ack) {
    heldUsn = Math.max(heldUsn, Math.min(ack.heldUsn(), log.lastUsn()));
    if (unconfirmedUsn > 0 && heldUsn >= unconfirmedUsn) {
      confirmMillis = Math.min(confirmMillis, self.now() - unconfirmedAt);
      unconfirmedUsn = 0;
    }
    raise(ack.heads());
    if (pull != null && pull.stream() == ack.stream() && ack.takenWeight() > takenWeight) {
      if (takenWeight < timedWeight && timedWeight <= ack.takenWeight()) {
        wanWindow.timed(self.now() - timedAt, timedInFlight);
      }
      takenWeight = ack.takenWeight();
      if (takenWeight - windowWeight >= window()) {
        windowWeight = takenWeight;
        windowAt = clock.awake();
      }
    }
  }

  /** What came from the peer need not go back to it. */
  void holdsAlready(Changes received) {
    unanswered = 0;
    if (received.note().size() <= MOST_NOTED_RUNS_KEPT) {
      raise(received.note());
    }
    if (received.block() instanceof PackedChanges block) {
      raise(block.heads());
    } else if (received.block() instanceof MountedChanges mounted) {
      raise(mounted.heads());
    } else {
      for (Change change : received.changes()) {
        heads.raise(change.origin(), change.originUsn());
      }
    }
  }

  private void raise(List<Position> held) {
    for (Position head : held) {
      heads.raise(head.run(), head.usn());
    }
  }

  /** Sends what is due, and returns its weight. Called only when the whole journal is sealed. */
  long pump(Pacing pacing) {
    long before = sentWeight;
    int spent = 0;
    while (pull != null && !awaitsRound(pacing) && isDue()) {
      if (spent >= READS_PER_TURN * BLOCKS_A_READ) {
        self.again();
        break;
      }
      spent += takesBlocks() && nextIsPacked() ? 1 : BLOCKS_A_READ;
      step(pull, pacing);
    }
    return sentWeight - before;
  }

  private boolean awaitsRound(Pacing pacing) {
    return unanswered >= (peer.lostPercent() > TurnPace.HARMLESS_PERCENT ? 1 : MOST_UNANSWERED)
        && pacing.isPaced()
        && peer.isMyParent()
        && peer.isLocal()
        && reachedTail
        && log.lastUsn() - cursor < FEW_CHANGES
        && !(peer.isMyWitness() && log.urgentUsn() > cursor)
        && !self.reached(quietUntil);
  }

  private boolean nextIsPacked() {
    return cursor >= log.ledger().trimmedUsn()
        && cursor < log.lastUsn()
        && self.disk().journal().packedAfter(cursor) != null;
  }

  private boolean isDue() {
    if (isWindowFull()) {
      return false;
    }
    long unsent = log.lastUsn() - cursor;
    if (!reachedTail || unsent > MOST_GATHERED || isUrgent()) {
      return true;
    }
    if (unsent > 0) {
      return self.reached(nextSendAt);
    }
    return cursor > toldUsn ? self.reached(quietUntil) : isNoteDue();
  }

  private long window() {
    if (!bulk) {
      // Clients' writes wait for a WAN link, so its window must not limit their rate.
      return reachedTail && !peer.isLocal() ? BULK_WINDOW_WEIGHT : WINDOW_WEIGHT;
    }
    if (takesBlocks()) {
      return peer.isLocal() ? LOCAL_BLOCK_WINDOW_BYTES : wanWindow.size();
    }
    return peer.isLocal() && self.isServing() ? LOCAL_BULK_WINDOW_WEIGHT : BULK_WINDOW_WEIGHT;
  }

  /** A serving server checks writes against each change of a backlog. */
  private boolean takesBlocks() {
    return !peer.isServing();
  }

  private boolean isUrgent() {
    return hurriedUsn > toldUsn || (peer.isMyWitness() && log.urgentUsn() > cursor);
  }

  /** The peer is about to wait for the journal as it is now. */
  public void hurry() {
    hurriedUsn = log.lastUsn();
  }

  /** What is unsent is not to wait for the beat. */
  public void sendSoon() {
    nextSendAt = self.now();
  }

  private boolean isNoteDue() {
    return self.now() >= nextNoteAt && log.ledger().vector().tick() > noteTick;
  }

  private void step(Pull request, Pacing pacing) {
    Ledger ledger = log.ledger();
    if (cursor < ledger.trimmedUsn()) {
      peer.send(new Trimmed(request.stream(), ledger.trimmedUsn(), ledger.trimmedHeads()));
      end();
      return;
    }
    boolean pressing = isUrgent() || !reachedTail;
    ChangeBlock lacking = readLacking();
    long remaining = log.lastUsn() - cursor;
    sentChanges += lacking.count();
    boolean carries = lacking.count() > 0 || lacking instanceof MountedChanges;
    if (!bulk && !reachedTail && lacking.count() > 0 && beginsBacklog(lacking)) {
      cursor -= lacking.count();
      turnAway(request.follow() ? 0 : leaveToTree(lacking));
    } else if (!carries && remaining == 0 && !pressing && mayKeepQuiet(pacing)) {
      nextSendAt = Beat.after(self.now());
    } else if (carries || remaining == 0 || cursor == log.lastUsn()) {
      List<Position> note = remaining == 0 ? note(request) : List.of();
      Changes message =
          new Changes(
              request.stream(),
              lacking,
              cursor,
              remaining,
              log.durableUsn(),
              (pressing || log.awaitedUsn() > toldUsn) && remaining == 0,
              note);
      peer.send(message);
      unanswered = remaining == 0 ? unanswered + 1 : 0;
      sentWeight += message.weight();

      toldUsn = cursor;
      nextSendAt = remaining > 0 ? self.now() : Beat.after(self.now() + restMillis(pacing));
      quietUntil = Beat.after(self.now() + QUIET_MILLIS);
      if (unconfirmedUsn == 0 && cursor > Math.max(heldUsn, reportedUsn)) {
        unconfirmedUsn = cursor;
        unconfirmedAt = self.now();
      }
      reportedUsn = cursor;
      lastSentChangeUsn = carries ? cursor : lastSentChangeUsn;
      if (timedWeight <= takenWeight) {
        timedWeight = sentWeight;
        timedAt = self.now();
        timedInFlight = sentWeight - takenWeight;
      }
      if (remaining == 0) {
        reachedTail = true;
        bulk = false;
        leftToTree = null;
        if (!request.follow()) {
          end();
        }
      }
    }
  }

  /**
   * Whether what has just been read and what follows it are too many changes, or too many bytes, to
   * come from every server that the puller asks. The puller may hold most of a long journal, so
   * that counts only once it has proved to lack a part.
   */
  private boolean beginsBacklog(ChangeBlock read) {
    int most = self.tuning().bulkBacklog();
    if (log.lastUsn() - cursor + read.count() > most) {
      return sentChanges > Math.min(FEW_CHANGES, most)
          || sentWeight + read.weight() >= MESSAGE_WEIGHT
          || leftToTree != null;
    }
    long mostWeight = peer.isLocal() ? BULK_WINDOW_WEIGHT : WINDOW_WEIGHT;
    // One large change is no backlog, unless it is the end of one.
    long room = mostWeight - (leftToTree == null ? 0 : read.weight());
    return sentWeight == 0
        ? lacksMoreThan(room)
        : sentWeight > mostWeight && read.weight() >= MESSAGE_WEIGHT;
  }

  /** Reads ahead from the cursor, and leaves it where it was. */
  private boolean lacksMoreThan(long mostWeight) {
    long start = cursor;
    long weight = 0;
    while (cursor < log.lastUsn() && weight <= mostWeight) {
      weight += readLacking().weight();
    }
    cursor = start;
    return weight > mostWeight;
  }

  /**
   * How long the tree may take to bring the next part of a backlog to another site, or 0 if it has
   * not brought the last. The puller cannot tell, since it knows only the backlog's length.
   */
  private long leaveToTree(ChangeBlock next) {
    if (peer.isLocal() || peer.format() < Format.SEVENTH || !(next instanceof PlainChanges)) {
      return 0;
    }
    boolean delivers = leftToTree == null || heads.of(leftToTree.run()) >= leftToTree.usn();
    Change first = next.changes().getFirst();
    leftToTree = new Position(first.origin(), first.originUsn());
    return delivers ? LargeChanges.headStartMillis(next.weight()) : 0;
  }

  /**
   * A paced round hurries the one witness that it needs, so the ring can otherwise rest. What no
   * client here waits for goes down the tree with the rounds, and by itself only after a whole
   * beat.
   */
  private long restMillis(Pacing pacing) {
    if (!pacing.isPaced() || !peer.isLocal()) {
      return pacing.pauseMillis();
    } else if (peer.isMyChild()) {
      return Math.max(Beat.MILLIS - 1, pacing.pauseMillis());
    }
    return !pacing.hasSlack() && peer.isServing() && !peer.isInTree()
        ? QUIET_MILLIS
        : pacing.pauseMillis();
  }

  /** A child that has sent changes waits for an answer. */
  private boolean mayKeepQuiet(Pacing pacing) {
    return (pacing.hasSlack() ? !peer.isMyWitness() : pacing.isPaced() && peer.isMyParent())
        && peer.isLocal()
        && !(pacing.isPaced() && unanswered == 0 && peer.isMyChild())
        && self.now() < quietUntil
        && !isNoteDue();
  }

  private ChangeBlock readLacking() {
    Journal journal = self.disk().journal();
    long end = log.lastUsn();
    if (end - cursor > FEW_CHANGES) {
      cursor = Math.min(end, journal.skip(cursor, heads::of));
    }
    if (cursor < end && journal.mountHolding(cursor + 1) instanceof Mount.Placed placed) {
      cursor = placed.lastUsn();
      return new MountedChanges(placed.mount().heads());
    }
    PackedChanges block = takesBlocks() && cursor < end ? journal.packedAfter(cursor) : null;
    if (block != null
        && block.spans().stream().allMatch(span -> span.previousUsn() >= heads.of(span.origin()))) {
      cursor += block.count();
      return block;
    }
    // A cold process takes a block as it is, but would spend microseconds on each plain change.
    boolean packs = bulk && takesBlocks();
    int weight = packs ? PackedChanges.TARGET_WEIGHT : MESSAGE_WEIGHT;
    List<Change> lacking = new ArrayList<>();
    if (cursor < end) {
      for (Change change : journal.read(cursor, end, weight)) {
        cursor++;
        if (change.originUsn() > heads.of(change.origin())) {
          lacking.add(change);
        }
      }
    }
    return packs && !lacking.isEmpty() ? PackedChanges.of(lacking) : new PlainChanges(lacking);
  }

  /** The vector holds for a puller at the tail. After the first note, only what moved is sent. */
  private List<Position> note(Pull request) {
    Vector vector = log.ledger().vector();
    if (reachedTail && !isNoteDue()) {
      return List.of();
    }
    List<Position> note =
        reachedTail
            ? vector.positionsSince(noteTick)
            : log.ledger().positionsFrom(request.afterUsn());
    if (reachedTail) {
      note.removeIf(position -> position.usn() <= heads.of(position.run()));
    } else {
      for (RunId run : request.wanted()) {
        note.add(new Position(run, vector.position(run)));
      }
    }
    noteTick = vector.tick();
    nextNoteAt =
        self.now()
            + NOTE_MILLIS
                * Math.max(1, log.ledger().roster().active().size() / NOTED_RUNS_A_PERIOD);
    return note;
  }

  /** Ends the stream with a {@link Behind}. */
  void turnAway(long retryMillis) {
    if (pull != null) {
      peer.send(
          new Behind(pull.stream(), log.lastUsn() - cursor, self.disk().sizeBytes(), retryMillis));
      end();
    }
  }

  private void end() {
    pull = null;
    bulk = false;
  }

  public boolean isBulk() {
    return bulk;
  }

  /** Whether what is left to send waits for credit. */
  private boolean isWindowFull() {
    return sentWeight - takenWeight >= window();
  }

  /** The least time that the peer has taken to confirm what it was sent. */
  public long confirmMillis() {
    return confirmMillis;
  }

  /** The end of the last message that carried a change. */
  public long lastSentChangeUsn() {
    return lastSentChangeUsn;
  }

  /** A bulk stream that mostly waits for its puller takes nothing from the others. */
  boolean usesSlot() {
    return bulk && !(isWindowFull() && clock.awake() - windowAt > self.timing().stuck());
  }

  public boolean isActive() {
    return pull != null;
  }

  public long lagChanges() {
    return pull == null ? 0 : log.lastUsn() - (peer.isMyWitness() ? heldUsn : cursor);
  }

  /** The peer has reported that it durably holds this run's journal up to here. */
  public long heldUsn() {
    return heldUsn;
  }
}
