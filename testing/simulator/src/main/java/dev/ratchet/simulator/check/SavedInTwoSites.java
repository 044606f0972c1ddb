package dev.ratchet.simulator.check;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.Replica;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Promise 1, for sites. A write is shown or acknowledged only once two sites have synced it, unless
 * real trouble has lasted for five seconds, or a long backlog from then is still crossing, and its
 * server says so. A site that refuses writes has no such excuse. A write that two sites have synced
 * outlasts the loss of a whole site, and no server of that site opens without it.
 */
public final class SavedInTwoSites implements Observer {
  public static final String NAME = "SavedInTwoSites";

  static final long SILENCE = 5 * SECOND;

  private final World world;
  private final Facts facts;
  private final Envelope envelope;
  private final Troubles troubles;

  /** When each run was last sent a write that it then saved in two sites. */
  private final Map<Replica, Long> confirmedAt = new HashMap<>();

  private final Set<Machine> savingAlone = new HashSet<>();
  private final Set<String> orderedSites = new HashSet<>();
  private final Map<Integer, String> firstSite = new HashMap<>();
  private final BitSet inTwoSites = new BitSet();
  private final Map<String, BitSet> savedBySite = new HashMap<>();

  /** Older changes may have been let through by a server that knew of no other site. */
  private int boundFrom;

  private int settledFacts;
  private boolean everyShowBound = true;

  /** The site that was last lost as a whole, and what it had saved by then. */
  private List<Machine> lostSite = List.of();

  private BitSet savedByLostSite = new BitSet();

  public SavedInTwoSites(World world, Envelope envelope, int longBacklog) {
    this.world = world;
    this.facts = world.facts;
    this.envelope = envelope;
    troubles = new Troubles(world, longBacklog);
  }

  /** An operator has told the site to save alone, which excuses it until the cluster settles. */
  public void ordered(String site) {
    orderedSites.add(site);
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
    String first = firstSite.putIfAbsent(fact.index(), machine.site());
    if (first == null) {
      troubles.syncedFirstIn(machine.site(), fact.index());
    } else if (!first.equals(machine.site()) && !inTwoSites.get(fact.index())) {
      troubles.crossedFrom(first, fact.index());
      inTwoSites.set(fact.index());
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    boolean bound = isBound(machine, fact);
    boolean saysCutOff =
        machine.replica() instanceof Replica replica && replica.siteStatus().cutOff();
    everyShowBound &= (bound && !saysCutOff) || fact.index() < settledFacts;
    boolean wasAlone = troubles.longest(machine.site()) >= SILENCE;
    boolean excused =
        orderedSites.contains(machine.site())
            || (fact.edit() == null
                ? wasAlone
                : wasAlone && saysCutOff && !machine.refusesWhenCutOff());
    if (bound && !excused && !inTwoSites.get(fact.index())) {
      throw new Violation(NAME, machine + " shows " + fact + " before two sites have synced it");
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    Fact fact = request.fact();
    Replica replica = machine.replica();
    if (fact == null || replica == null) {
      return;
    }
    if (outcome == Outcome.SAVED_ALONE) {
      savingAlone.add(machine);
      if (!orderedSites.contains(machine.site()) && !maySaveAlone(machine, replica)) {
        throw new Violation(NAME, machine + " saved " + fact + " alone, though its site was not");
      }
    } else if (replica.siteStatus().twoSites()) {
      if (!inTwoSites.get(fact.index())) {
        throw new Violation(NAME, machine + " saved " + fact + " before two sites had synced it");
      }
      savingAlone.remove(machine);
      confirmedAt.merge(replica, request.sentAt(), Math::max);
      savedIn(machine.site()).set(fact.index());
    }
  }

  private boolean maySaveAlone(Machine machine, Replica replica) {
    // A server counts whole milliseconds.
    long silence = SILENCE - MILLISECOND;
    return !machine.refusesWhenCutOff()
        && !troubles.keepsItsDeputies(machine.site())
        && (troubles.hasLongBacklog(machine, replica)
            || (troubles.duration(machine.site()) >= silence
                && troubles.unconfirmedFor(replica) >= silence
                && machine.now() - confirmedAt.getOrDefault(replica, 0L) >= silence));
  }

  private boolean isBound(Machine machine, Fact fact) {
    return fact.index() >= boundFrom
        && machine.replica() instanceof Replica replica
        && replica.siteStatus().twoSites();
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
    orderedSites.clear();
    if (machines.size() == world.machines().size()
        || machines.stream().noneMatch(savingAlone::contains)) {
      troubles.forget();
    }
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

  /**
   * Whether just one of several sites was lost, and it had shown nothing that was not in another.
   */
  public boolean lostNothing() {
    boolean another =
        world.machines().stream().anyMatch(it -> !it.dead() && !lostSite.contains(it));
    return another && everyShowBound && envelope.lostTogether(lostSite);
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
