package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.identity.LostPools;
import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Membership;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.quorum.FormatUpgrade;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.site.Site;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What an operator may tell a run that waits. Each order is an event, on the replica's thread. */
public final class OperatorOrders {
  private final LocalRun self;
  private final Log log;
  private final Roster roster;
  private final Naming naming;
  private final Gate gate;
  private final Site site;
  private final Membership membership;
  private final OffSite offSite;

  public OperatorOrders(
      LocalRun self,
      Log log,
      Naming naming,
      Gate gate,
      Site site,
      Membership membership,
      OffSite offSite) {
    this.offSite = offSite;
    this.self = self;
    this.log = log;
    this.roster = log.ledger().roster();
    this.naming = naming;
    this.gate = gate;
    this.site = site;
    this.membership = membership;
  }

  /** The operator's word that a server will never return, so that nothing waits for it. */
  public void declareGone(String address) {
    if (address.equals(self.address()) || self.isEmpty()) {
      throw new IllegalArgumentException("Run this on another server that has data.");
    }
    if (self.beginEvent()) {
      naming.nameForOperator();
      log.originate(0, new Departure(address, roster.removalVersion(address), true));
      self.note(Notice.OPERATOR, "an operator declared " + address + " gone");
    }
  }

  /** Raises one of the cluster's {@link Marks}, unless it is that high already. */
  public void mark(String name, long value) {
    if (value > roster.marks().get(name) && self.beginEvent()) {
      naming.nameForOperator();
      log.originate(0, Marks.record(name, value));
    }
  }

  /** The last entries of the servers that an operator declared gone. */
  public List<ServerEntry> removed() {
    return roster.removedEntries();
  }

  /** The last entry of each server that the cluster has known. */
  public List<ServerEntry> pastAndPresent() {
    return roster.lastEntries();
  }

  /** Lets a server that was declared gone replicate again. */
  public void readmit(String address) {
    if (address.equals(self.address()) || !roster.isDeclaredGone(address)) {
      throw new IllegalArgumentException(
          "Run this on another server, which knows that "
              + address
              + " was removed. This one knows that of "
              + (roster.removed().isEmpty() ? "none" : String.join(", ", roster.removed()))
              + ".");
    }
    if (self.beginEvent()) {
      naming.nameForOperator();
      log.originate(0, new Departure(address, roster.version(address) + 1, false));
      self.note(Notice.OPERATOR, "an operator let " + address + " back");
    }
  }

  /**
   * The operator's word that what closed this server was a mistake, or a loss that is accepted.
   *
   * @param chosen whether the operator named this server, and so chose its epoch over a rival
   */
  public void reopen(boolean chosen) {
    long rival = membership.rivalEpoch();
    if (rival != 0 && !chosen) {
      throw new IllegalArgumentException(
          "Two restores were serving. Name a server of the one to keep, with --server.");
    }
    if (self.beginEvent()) {
      if (rival != 0) {
        ruleOut(rival);
      }
      if (membership.restoreMet() != 0) {
        ruleOut(Epochs.givenUp(membership.restoreMet()));
      }
      boolean acceptsLoss = gate.acceptLoss();
      if (!self.isEmpty() && !acceptsLoss) {
        skipPoolsOfRestore(rival != 0 || membership.restoreMet() != 0);
      }
      membership.forget();
      self.note(
          Notice.OPERATOR,
          acceptsLoss
              ? "an operator gave up what only reverted servers held"
              : "an operator told this server to forget why it was closed");
    }
  }

  private void ruleOut(long epoch) {
    naming.nameForOperator();
    // The summary of an older format has no room for it.
    FormatUpgrade.raiseOldDisk(self, log);
    log.originate(0, new Control.RuledOut(epoch));
  }

  /**
   * For disks that have lost nothing, and outlast a restore. If they have not met it, only the
   * host's note or the archive shows it.
   */
  private void skipPoolsOfRestore(boolean metIt) {
    // Safety rule: going-back-skips-pools.
    BitSet noted = self.host().notedPools();
    noted.or(gate.archivedPools());
    Claims claims = log.ledger().claims();
    int poolCount = self.tuning().poolCount();
    List<Integer> pools = claims.lacking(noted, 0, poolCount);
    boolean showsAnother =
        gate.hasHeardEnough() && !claims.lacking(noted, Claims.NOTED_POOLS, poolCount).isEmpty();
    if ((metIt || showsAnother) && !pools.isEmpty() && LostPools.canSkip(pools.size(), poolCount)) {
      naming.nameForOperator();
      log.originate(0, new Control.Claim(pools));
    }
  }

  /** Asks whether this server would open if it were reverted now, together with those. */
  public void rehearseRevert(Set<String> revertedWith, Consumer<GateRehearsal.Verdict> asker) {
    if (!self.beginEvent() || !self.isServing()) {
      throw new IllegalArgumentException("it is not serving");
    }
    gate.rehearse(revertedWith, asker);
  }

  /** The operator's word that writes are not to wait for another site until the backlog is gone. */
  public void saveAlone() {
    if (self.isEmpty() || !offSite.isCutOff()) {
      throw new IllegalArgumentException(
          "The site "
              + self.settings().site()
              + " is not cut off, and has no backlog from a partition.");
    }
    if (self.beginEvent()) {
      offSite.saveAlone();
      self.note(
          Notice.OPERATOR,
          "an operator told this server to save alone until its backlog has crossed");
    }
  }

  public void openForReads() {
    if (self.beginEvent()) {
      naming.nameForOperator();
      if (self.isServing()) {
        site.answerWithoutLeases();
      }
      gate.openForReads();
    }
  }
}
