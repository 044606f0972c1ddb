package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.identity.Suspicion;
import dev.ratchet.replication.ledger.ArchiveMark;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Trust;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gate's wait for the archive. Disks that all went back together look like a power cut, and
 * only what lies outside them can tell. The archive calls, so no server needs its address.
 */
public final class ArchiveWitness {
  private static final String ROLL_FORWARD =
      "To roll forward from the archive, stop all servers and run: ratchet restore --whole --archive FOLDER.";

  private final LocalRun self;
  private final Log log;
  private final Ledger ledger;
  private final long reopeningsAtStart;
  private @Nullable Testimony testimony;
  private boolean heardOldFolder;
  private boolean overruled;
  private boolean passed;

  public ArchiveWitness(LocalRun self, Log log) {
    this.self = self;
    this.log = log;
    ledger = log.ledger();
    reopeningsAtStart = Timeline.of(ledger).reopenings();
    overruled = followsReopen();
  }

  public Testimony.Holding compare(List<Position> heads) {
    return new Testimony.Holding(
        self.run(),
        Timeline.of(ledger),
        self.isServing(),
        !passed && self.isNamed() && ArchiveMark.showsWitness(ledger),
        heads.stream().filter(head -> !ledger.vector().holds(List.of(head))).toList());
  }

  /** An archive that has missed a restore or a reopen holds only what an operator has given up. */
  public void hear(Testimony heard) {
    // Safety rule: archive-is-heard.
    if (!self.beginEvent() || !heard.run().equals(self.run())) {
      return;
    }
    if (isTooOld(heard)) {
      heardOldFolder = true;
    } else if (testimony == null || heard.millis() >= testimony.millis()) {
      // Of two archives, the one that is further behind does not count.
      List<Position> unheld = heard.timeline().isBefore(ledger) ? List.of() : heard.unheld();
      testimony =
          new Testimony(heard.run(), heard.timeline(), unheld, heard.pools(), heard.millis());
    }
  }

  /**
   * A folder that ends before this disk last heard from the archive cannot tell what came after the
   * disk. A mark from a clock that was ahead dates nothing.
   */
  private boolean isTooOld(Testimony heard) {
    long mark = ArchiveMark.IN_STEP.in(ledger);
    return heard.millis() == 0 || (heard.millis() < mark && mark <= self.clock().latestMillis());
  }

  /** Whether a gate that has heard no running server must stay closed. */
  boolean objects() {
    // Safety rule: archive-is-heard.
    return ArchiveMark.showsWitness(ledger) && !overruled && (testimony == null || showsLoss());
  }

  private boolean showsLoss() {
    return testimony != null && !ledger.vector().holds(testimony.unheld());
  }

  /** An operator's word to do without the archive, and without whatever only it holds. */
  void overrule() {
    overruled = true;
  }

  boolean wasOverruledUnheard() {
    return overruled && testimony == null;
  }

  /** Whether that word gives up writes which are known to be missing. */
  boolean givesUpWrites() {
    return followsReopen() || (overruled && showsLoss());
  }

  /** Whether the last run ended so that this one would give them up under a new identity. */
  boolean followsReopen() {
    return self.identity().trust() == Trust.REPLACED
        && self.identity().reason().equals(Suspicion.REOPENED);
  }

  /** The pools that the archive has named. */
  BitSet pools() {
    return testimony == null ? new BitSet() : testimony.pools();
  }

  /**
   * A disk that goes on without those writes will use their USNs again, so it gives up its
   * invocation ID. Until then more may yet arrive. One that has missed the reopen cannot tell
   * whether it went back with the others, and does the same. Returns whether the gate must wait.
   */
  boolean reidentifies() {
    // Safety rule: archive-is-heard.
    if (self.identity().suspect() || !(givesUpWrites() || missedReopen())) {
      return false;
    }
    if (log.durableUsn() >= log.lastUsn()) {
      self.suspect(givesUpWrites() ? Suspicion.REOPENED : "its disk is from before a reopen");
    }
    return true;
  }

  private boolean missedReopen() {
    return ArchiveMark.showsWitness(ledger) && Timeline.of(ledger).reopenings() > reopeningsAtStart;
  }

  void pass() {
    passed = true;
  }

  /** The ways on while it {@link #objects}, as sentences. {@code silent} may have later data. */
  String nextStep(List<String> silent) {
    String others = String.join(", ", silent);
    if (testimony == null) {
      return (heardOldFolder ? "The archive's folder is empty, or older than this disk. " : "")
          + "No server that answers has kept running, so only the archive can tell a power cut from a restore of every disk. Start or reconnect the archive"
          + (silent.isEmpty() ? "" : ", or any of " + others + " that has kept running")
          + ". The archive needs its own folder, and the current cluster secret. To serve what the disks hold now, run: ratchet reopen";
    }
    return "The archive has saved writes that this server lacks, and gets from no other, as after a restore of all disks, so deleted users may be back. "
        + (silent.isEmpty()
            ? ""
            : "If any of " + others + " may have them, start or reconnect it. ")
        + ROLL_FORWARD
        + " To give those writes up, run: ratchet reopen";
  }

  /** What to add to other advice for a cluster that has lost writes. */
  String offer() {
    return ArchiveMark.IN_STEP.inAnyEpoch(ledger) > ArchiveMark.RETIRED.inAnyEpoch(ledger)
        ? " " + ROLL_FORWARD
        : "";
  }
}
