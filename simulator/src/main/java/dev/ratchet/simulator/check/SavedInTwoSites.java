package dev.ratchet.simulator.check;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus.SiteStatus;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 1, for sites. Unless its server says that it is cut off, a write is shown or acknowledged
 * only once two sites have synced it. It then outlasts the loss of a whole site, and no server of
 * that site opens without it.
 */
public final class SavedInTwoSites implements Observer {
  public static final String NAME = "SavedInTwoSites";

  private final World world;
  private final Facts facts;
  private final Envelope envelope;
  private final Map<Integer, String> firstSite = new HashMap<>();
  private final BitSet inTwoSites = new BitSet();
  private final Map<String, BitSet> savedBySite = new HashMap<>();

  /** Older changes may have been let through by a server that knew of no other site. */
  private int boundFrom;

  private int settledFacts;
  private boolean everyShowBound = true;
  private boolean bindsCutOffShows;

  /** The site that was last lost as a whole, and what it had saved by then. */
  private List<Machine> lostSite = List.of();

  private BitSet savedByLostSite = new BitSet();

  public SavedInTwoSites(World world, Envelope envelope) {
    this.world = world;
    this.facts = world.facts;
    this.envelope = envelope;
  }

  /**
   * Holds a site that refuses writes to the rule while it is cut off, too. That is promised while
   * its servers run and hear each other.
   */
  public void bindCutOffShows(boolean binds) {
    bindsCutOffShows = binds;
  }

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    Replica replica = machine.replica();
    if (replica == null || !replica.siteStatus().twoSites()) {
      boundFrom = Math.max(boundFrom, fact.index() + 1);
    }
  }

  @Override
  public void durable(Machine machine, Fact fact) {
    if (!firstSite.computeIfAbsent(fact.index(), _ -> machine.site()).equals(machine.site())) {
      inTwoSites.set(fact.index());
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    everyShowBound &= isBound(machine, fact, false) || fact.index() < settledFacts;
    boolean strict = bindsCutOffShows && machine.refusesWhenCutOff() && fact.edit() != null;
    if (!inTwoSites.get(fact.index()) && isBound(machine, fact, strict)) {
      throw new Violation(NAME, machine + " shows " + fact + " before two sites have synced it");
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    Fact fact = request.fact();
    if (fact != null && isBound(machine, fact, machine.refusesWhenCutOff())) {
      if (!inTwoSites.get(fact.index())) {
        throw new Violation(NAME, machine + " saved " + fact + " before two sites had synced it");
      }
      savedIn(machine.site()).set(fact.index());
    }
  }

  private boolean isBound(Machine machine, Fact fact, boolean evenIfCutOff) {
    Replica replica = machine.replica();
    SiteStatus status = replica == null ? null : replica.siteStatus();
    return status != null
        && fact.index() >= boundFrom
        && status.twoSites()
        && (evenIfCutOff || !status.cutOff());
  }

  @Override
  public void lost(Machine machine, boolean detectable) {
    lostSite =
        world.machines().stream()
            .filter(other -> !other.dead() && other.site().equals(machine.site()))
            .toList();
    savedByLostSite = (BitSet) savedIn(machine.site()).clone();
  }

  @Override
  public void serving(Machine machine) {
    if (lostSite.contains(machine) && envelope.lostTogether(lostSite)) {
      require(savedByLostSite, machine);
    }
  }

  @Override
  public void settled(List<Machine> machines) {
    settledFacts = facts.size();
    everyShowBound = true;
    boolean kept = envelope.lostTogether(lostSite);
    for (BitSet saved : savedBySite.values()) {
      for (Machine machine : machines) {
        if (kept) {
          require(saved, machine);
        }
        saved.and(machine.entries());
      }
    }
  }

  /** Whether just a whole site was lost, and it had shown nothing that was not in another. */
  public boolean lostNothing() {
    return everyShowBound && envelope.lostTogether(lostSite);
  }

  private void require(BitSet saved, Machine machine) {
    Fact missing = facts.firstMissing(saved, machine.entries());
    if (missing != null) {
      throw new Violation(NAME, machine + " serves without " + missing + " after a site was lost");
    }
  }

  private BitSet savedIn(String site) {
    return savedBySite.computeIfAbsent(site, _ -> new BitSet());
  }
}
