package dev.ratchet.replication.owner;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SequencedCollection;
import java.util.function.Consumer;

/**
 * One claim's changes, from their intents until they enter the journal. They have an origin of
 * their own, under which no server runs. So whichever owner journals one, it is the same change,
 * and each server takes it once.
 */
final class IntentQueue {
  /** What is done once the voters have committed this journal up to a USN. */
  private record Step(long usn, Runnable action) {}

  /** Every server keeps the open intents in memory, and in its summary. */
  private static final int MOST_OPEN_WEIGHT = 4 << 20;

  final Announcer announcer;
  private final Log log;
  private final Stamp claim;
  private final RunId origin;
  private final Deque<Step> steps = new ArrayDeque<>();
  private final Deque<Change> intended = new ArrayDeque<>();
  private long inheritedUsn = Long.MAX_VALUE;
  private long weight;
  private long previousUsn;
  private long lastUsn;

  /** The claim's ballot has passed, so the journal has every intent that was ever committed. */
  IntentQueue(LocalRun self, Log log, Stamp claim) {
    // Safety rule: owner-succeeds.
    this.log = log;
    this.claim = claim;
    origin = OwnerClaims.originOf(claim);

    List<Change> inherited = List.copyOf(log.ledger().intents().open());
    lastUsn = log.originate(0, new Control.Succession(claim, inherited)).originUsn();
    if (inherited.isEmpty()) {
      inheritedUsn = log.ledger().lastWriteUsn();
    } else {
      afterAll(() -> {
        inherited.forEach(log::enact);
        log.hurryToWitnesses();
        inheritedUsn = log.lastUsn();
      });
    }
    announcer = new Announcer(self, log, claim, this::afterAll);
  }

  /** The journal has all the changes of earlier owners up to here. Unbounded until it has. */
  long inheritedUsn() {
    return inheritedUsn;
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }

  boolean isFull() {
    return weight >= MOST_OPEN_WEIGHT;
  }

  /** That of its last record. */
  long lastUsn() {
    return lastUsn;
  }

  /** What a write is checked with in the sequencer's turn. */
  Write.Draft draft(Write.Draft turn) {
    return new Deferring(turn, origin, intended, announcer);
  }

  /** Journals the intent. Once that is committed, {@code enactor} must journal the change. */
  void add(Write.Verdict.Accept accepted, long timeMillis, Consumer<Change> enactor) {
    Stamp own = log.nextStamp(0, timeMillis);
    lastUsn = own.originUsn();
    Stamp stamp = new Stamp(accepted.version(), timeMillis, origin, lastUsn);
    Change change = new Change(stamp, previousUsn, false, accepted.payload());
    previousUsn = lastUsn;
    log.originate(own, true, new Control.Intent(claim, change).encode());
    intended.add(change);
    weight += change.weight();
    afterAll(() -> {
      weight -= intended.remove().weight();
      enactor.accept(change);
      announcer.lifted(accepted.lifts());
    });
  }

  /** Runs it once all that is intended by now is in the journal. */
  void afterAll(Runnable action) {
    steps.add(new Step(lastUsn, action));
  }

  void committed(long usn) {
    // Safety rule: owner-commits-at-voters.
    while (!steps.isEmpty() && steps.element().usn <= usn) {
      steps.remove().action.run();
    }
  }

  private record Deferring(
      Write.Draft turn, RunId run, SequencedCollection<Change> intended, Announcer announcer)
      implements Write.Draft {
    @Override
    public long usn() {
      return turn.usn();
    }

    @Override
    public long timeMillis() {
      return turn.timeMillis();
    }

    @Override
    public int format() {
      return turn.format();
    }

    @Override
    public long takeId() {
      return turn.takeId();
    }

    @Override
    public List<WriteNotice> notices() {
      return announcer.confirmed();
    }

    @Override
    public List<WriteNotice> unshownNotices() {
      return announcer.unconfirmed();
    }

    @Override
    public boolean defers() {
      return true;
    }
  }
}
