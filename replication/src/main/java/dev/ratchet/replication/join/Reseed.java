package dev.ratchet.replication.join;

import dev.ratchet.model.MalformedException;
import dev.ratchet.replication.catchup.CatchUpPlanner;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces an empty, damaged or outdated disk by the copy that the planner has fetched. */
public final class Reseed {
  private static final int NEARBY_TRIED = 3;

  private final LocalRun self;
  private final Log log;
  private final CatchUpPlanner planner;
  private final @Nullable Salvage salvage;
  private final @Nullable RepairWitnesses witnesses;
  private final RevertCheck reverts;
  private @Nullable Disk staged;

  public Reseed(LocalRun self, Log log, Peers peers, CatchUpPlanner planner, RevertCheck reverts) {
    this.reverts = reverts;
    this.self = self;
    this.log = log;
    this.planner = planner;
    salvage = self.disk().remains().map(Salvage::new).orElse(null);
    witnesses = salvage == null ? null : new RepairWitnesses(self.address(), peers, salvage);
    if (salvage != null) {
      planner.suggest(salvage.roster().sample(self.settings().site(), NEARBY_TRIED, self.random()));
    }
  }

  public void advance() {
    if (witnesses != null) {
      witnesses.reach();
    }
    planner.steer(salvage == null ? 0 : salvage.leastSourceUsn());
  }

  public void fetched(Disk copy) {
    staged = copy;
  }

  /** With the journal sealed, completes a fetched copy. Returns the disk to switch to, if any. */
  public @Nullable Disk complete() {
    Disk copy = staged;
    if (copy == null || !self.tokenUnchanged()) {
      return null;
    }
    staged = null;
    try {
      Ledger theirs = Ledger.open(copy);
      Graft graft = new Graft(copy, theirs, self);
      if (addOwnChanges(graft)) {
        reverts.comparePresence(theirs);
        copy.saveIdentity(graft.identity(planner.seed().isFromReverted()));
        return copy;
      }
      planner.seed().failed("it lacks changes that are no longer in this server's journal");
    } catch (MalformedException e) {
      planner.seed().failed(String.valueOf(e.getMessage()));
    }
    self.host().discard(copy);
    return null;
  }

  private boolean addOwnChanges(Graft graft) {
    return (salvage == null || witnesses == null)
        ? graft.add(log.ledger())
        : graft.add(salvage, witnesses);
  }

  /** What a server without usable data is doing or waits for, as sentences. */
  String nextStep() {
    String activity = planner.activity();
    if (salvage == null) {
      return activity != null ? activity : "The disk is empty. Waiting for a server to copy from.";
    }
    String damage = "The data is damaged: " + salvage.remains().damage();
    if (activity != null) {
      return damage + ". " + activity;
    }
    List<String> awaited = awaitedWitnesses();
    if (witnesses != null && witnesses.needAnOperator()) {
      return damage
          + ". The only other copy of its last writes may have been on "
          + String.join(", ", awaited)
          + ", which may have been reverted. To go on without any that are gone, run: ratchet reopen";
    }
    return awaited.isEmpty()
        ? damage
            + ". Waiting for a sound server that holds all that this one had. If there is none,"
            + " see Damaged data in docs/outages.md."
        : damage
            + ". Waiting for "
            + String.join(", ", awaited)
            + ", which may hold the only other copy of its last writes. Start or reconnect them, or"
            + " remove any that will never return.";
  }

  /** Returns whether a repair was waiting for that word of an operator. */
  boolean acceptLoss() {
    return witnesses != null && witnesses.acceptLoss();
  }

  /** The witnesses that hold up a repair. */
  List<String> awaitedWitnesses() {
    return witnesses == null ? List.of() : witnesses.awaited();
  }
}
