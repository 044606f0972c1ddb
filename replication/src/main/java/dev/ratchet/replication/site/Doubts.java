package dev.ratchet.replication.site;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.DoubtedEntries;
import dev.ratchet.model.Lift;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.OpenNotices;
import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Mount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the plain writes that a conditional write may pass unseen, and holds back the answers that
 * rest on them until the owner has closed its notice.
 *
 * <p>A site makes either the write common first, or the notice. In the first case the owner's wave
 * finds the write. In the second, any server that is current afterwards holds the notice. So a
 * change is judged once it is common and the leases then say that this server is current.
 */
public final class Doubts {
  private static final int SCAN_WEIGHT = 1 << 20;

  /** Of the changes that came before the gate opened, only the last can still be in a race. */
  private static final int GATE_CHANGES = 4096;

  /** What has become of a plain write. */
  public enum Fate {
    OPEN,
    /** The owner saw it, or has not written its cells. */
    CLEAR,
    /** It may have been overwritten unseen, and so may never have happened. */
    PASSED
  }

  /** A plain write under a notice. */
  public static final class Doubt {
    private final Stamp stamp;
    private final List<Cell> cells;
    private final long since;
    private final Set<WriteNotice> awaited = new HashSet<>();
    private boolean passed;

    /** Whether it has lasted so long that only its entries are barred, and no answer waits. */
    private boolean standing;

    /** Whether its client has waited for long enough. */
    private boolean givenUp;

    /**
     * Whether it was found at a start, and before its notice. The owner has seen nearly all such.
     */
    private boolean lapses;

    /** That of the last record that bore on it. */
    private long settledUsn;

    private Doubt(Stamp stamp, List<Cell> cells, long since) {
      this.stamp = stamp;
      this.cells = cells;
      this.since = since;
    }

    /** What its client is told. */
    public Fate fate() {
      return givenUp ? Fate.PASSED : knownFate();
    }

    private Fate knownFate() {
      return passed ? Fate.PASSED : awaited.isEmpty() ? Fate.CLEAR : Fate.OPEN;
    }

    /** The store may still show a write that counts as passed, so its open notices still matter. */
    private Doubt remainder() {
      Doubt rest = new Doubt(stamp, cells, since);
      rest.awaited.addAll(awaited);
      rest.standing = standing;
      rest.lapses = lapses;
      return rest;
    }

    private boolean isUnder(WriteNotice notice) {
      return cells.stream().anyMatch(cell -> notice.covers(cell, stamp.version()));
    }

    private void hear(Heard heard) {
      // Safety rule: doubted-under-notice.
      boolean passes =
          cells.stream().anyMatch(cell -> Lift.anyPasses(heard.record.lifts(), cell, stamp))
              || stamp.version() <= heard.unreportedUntil
              || heard.abandoned.stream().anyMatch(this::isUnder);
      passed |= passes;
      if (awaited.retainAll(new HashSet<>(heard.record.open())) || passes) {
        settledUsn = heard.usn;
      }
    }
  }

  /**
   * A record of the owner.
   *
   * @param abandoned the notices whose lifts an earlier owner has not reported
   * @param unreportedUntil the highest version of the lifts in records that came in a layer
   */
  private record Heard(
      long usn, Control.Notices record, List<WriteNotice> abandoned, long unreportedUntil) {
    static Heard of(long usn, Control.@Nullable Notices last, Control.Notices record) {
      boolean sameOwner = last != null && last.claim().equals(record.claim());
      long next = last != null && sameOwner ? last.number() + 1 : 1;
      return new Heard(
          usn,
          record,
          last == null || sameOwner ? List.of() : last.open(),
          record.number() == next ? -1 : record.liftedUntil());
    }
  }

  final HeldAnswers answers;
  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final ReadLeases leases;
  private final OpenNotices notices;

  /** The records that follow the last judged change. */
  private final Deque<Heard> records = new ArrayDeque<>();

  /** By USN, those that hold answers back. */
  private final NavigableMap<Long, Doubt> doubts = new TreeMap<>();

  /** The same for this run's writes, until the sequencer has taken them. */
  private final NavigableMap<Long, Doubt> own = new TreeMap<>();

  private boolean heardAtGate;
  private boolean begun;
  private boolean asking;

  /** The scan at a start has met no open notice so far, and ends here. */
  private long beforeNoticeUsn;

  private int standingCount;
  private long nextAskAt;
  private long writeUsn = -1;
  private long provenUsn = -1;
  private long scannedUsn;
  private long judgedUsn = -1;

  Doubts(LocalRun self, Log log, Applier applier, ReadLeases leases) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.leases = leases;
    answers = new HeldAnswers(self);
    notices = log.ledger().notices();
    notices.listen(this::heard);
  }

  private void heard(Control.@Nullable Notices last, Control.Notices record) {
    if (!begun) {
      heardAtGate = true;
      return;
    }
    Heard heard = Heard.of(log.lastUsn(), last, record);
    records.add(heard);
    doubts.values().forEach(doubt -> doubt.hear(heard));
    self.again();
  }

  /**
   * Whether the write that waits first is common, and so is in doubt only if {@link #take} says so.
   */
  boolean isJudged(long usn) {
    writeUsn = usn;
    return usn <= judgedUsn;
  }

  /** For a write of this run, in the order of their USNs. Null if it raced nothing. */
  @Nullable Doubt take(long usn) {
    own.headMap(usn).clear();
    return own.remove(usn);
  }

  /** Judges what has become common. */
  void advance(long commonUsn) {
    if (!begun) {
      if (!self.isServing()) {
        return;
      }
      begun = true;
      beforeNoticeUsn = applier.appliedUsn();
      boolean mayRace = heardAtGate || !notices.all().isEmpty();
      scannedUsn = Math.max(0, applier.appliedUsn() - (mayRace ? GATE_CHANGES : 0));
    }
    prove(commonUsn);
    if (records.isEmpty() && notices.all().isEmpty()) {
      scannedUsn = Math.max(scannedUsn, provenUsn);
    } else if (scannedUsn < provenUsn) {
      scan();
    }
    judgedUsn = Math.min(scannedUsn, provenUsn);
    while (!records.isEmpty() && records.element().usn <= scannedUsn) {
      records.remove();
    }
  }

  private void prove(long commonUsn) {
    // Safety rule: doubted-under-notice.
    boolean anyWrite = log.ledger().lastWriteUsn() > provenUsn;
    if (!anyWrite || leases.isCurrent()) {
      provenUsn = Math.max(provenUsn, commonUsn);
    } else if (commonUsn > provenUsn && !asking && isWorthAsking(commonUsn)) {
      asking = true;
      nextAskAt = self.now() + self.timing().lease();
      self.again();
      leases.await(current -> {
        asking = false;
        provenUsn = Math.max(provenUsn, current ? commonUsn : -1);
        self.again();
      });
    }
  }

  /**
   * A server that is left out needs a round of asks for each proof, and its rounds are paced. One
   * that no client waits for would keep the next client waiting, so it is rare.
   */
  private boolean isWorthAsking(long commonUsn) {
    return !leases.isLeftOut()
        || leases.isAwaited()
        || (writeUsn > provenUsn && writeUsn <= commonUsn)
        || (answers.firstUsn() > provenUsn && answers.firstUsn() <= commonUsn)
        || self.now() >= nextAskAt;
  }

  /** What has come in a layer is a backlog, and too old for a race. */
  private void scan() {
    Journal journal = self.disk().journal();
    scannedUsn = Math.max(scannedUsn, journal.trimmedUsn());
    if (journal.mountHolding(scannedUsn + 1) instanceof Mount.Placed placed) {
      scannedUsn = placed.lastUsn();
    } else if (scannedUsn < provenUsn && notices.latest() instanceof Control.Notices latest) {
      RunId owners = OwnerClaims.originOf(latest.claim());
      Set<Long> entries = new HashSet<>();
      latest.open().forEach(notice -> entries.add(notice.cells().entry()));
      long unreportedUntil = -1;
      for (Heard heard : records) {
        heard.abandoned.forEach(notice -> entries.add(notice.cells().entry()));
        heard.record.lifts().forEach(lift -> entries.add(lift.cell().entry()));
        unreportedUntil = Math.max(unreportedUntil, heard.unreportedUntil);
      }
      for (Change change : journal.read(scannedUsn, provenUsn, SCAN_WEIGHT)) {
        scannedUsn++;
        if (scannedUsn <= beforeNoticeUsn
            && change.control()
            && Control.decode(change.payload()) instanceof Control.Notices record
            && !Collections.disjoint(record.open(), latest.open())) {
          beforeNoticeUsn = 0;
        } else if (!change.control() && !change.origin().equals(owners)) {
          boolean anywhere = change.stamp().version() <= unreportedUntil;
          judge(change, applier.cellsOf(change, id -> anywhere || entries.contains(id)));
        }
      }
    } else {
      scannedUsn = Math.max(scannedUsn, provenUsn);
    }
    self.again();
  }

  private void judge(Change change, List<Cell> cells) {
    if (cells.isEmpty()) {
      return;
    }
    Doubt doubt = new Doubt(change.stamp(), cells, self.now());
    doubt.lapses = scannedUsn <= beforeNoticeUsn;
    records.stream().filter(heard -> heard.usn > scannedUsn).forEach(doubt::hear);
    notices.all().stream().filter(doubt::isUnder).forEach(doubt.awaited::add);
    if (doubt.fate() != Fate.CLEAR) {
      doubts.put(scannedUsn, doubt);
      if (change.origin().equals(self.run())) {
        own.put(scannedUsn, doubt);
      }
    }
  }

  /**
   * Lets the answers go that rest on no doubt. The site cannot wait for an owner that is out of
   * reach, so a doubt that finds no end bars the entries that it has written.
   *
   * @param unbound an operator has said that this server answers whatever it lacks
   */
  void release(boolean unbound, boolean alone) {
    List<Long> doubtedUsns = new ArrayList<>(0);
    List<Long> barredUsns = new ArrayList<>(0);
    for (var each = doubts.entrySet().iterator(); each.hasNext(); ) {
      var next = each.next();
      if (next.getValue().passed && next.getValue().settledUsn <= judgedUsn) {
        answers.refuse(next.getKey(), next.getValue().settledUsn);
        // Safety rule: reads-wait-for-doubts.
        next.setValue(next.getValue().remainder());
      }
      Doubt doubt = next.getValue();
      long waited = self.now() - doubt.since;
      if (doubt.knownFate() == Fate.CLEAR) {
        each.remove();
      } else if (!doubt.standing && !alone && waited <= self.timing().silence()) {
        // Safety rule: reads-wait-for-doubts.
        doubtedUsns.add(next.getKey());
      } else if (doubt.lapses) {
        doubt.givenUp = true;
        each.remove();
      } else if (!doubt.standing) {
        doubt.standing = true;
        barredUsns.add(next.getKey());
      } else if (!doubt.givenUp && waited > self.timing().write()) {
        doubt.givenUp = true;
        self.again();
      }
    }
    bar(unbound ? 0 : doubts.size() - doubtedUsns.size(), barredUsns);
    if (unbound || doubtedUsns.isEmpty()) {
      answers.advance(unbound ? Long.MAX_VALUE : judgedUsn);
    } else {
      answers.advance(Math.min(judgedUsn, doubtedUsns.getFirst() - 1));
      answers.advanceAround(doubtedUsns, judgedUsn);
    }
  }

  private void bar(int count, List<Long> newUsns) {
    if (count != standingCount || !newUsns.isEmpty()) {
      standingCount = count;
      // Safety rule: reads-wait-for-doubts.
      answers.doubt(
          DoubtedEntries.of(
              doubts.values().stream()
                  .filter(doubt -> doubt.standing && count > 0)
                  .flatMap(doubt -> doubt.cells.stream())
                  .toList()));
      newUsns.forEach(usn -> answers.refuse(usn, Long.MAX_VALUE));
    }
  }

  /** Whether any entry is barred until an owner closes a notice. */
  boolean anyStanding() {
    return standingCount > 0;
  }
}
