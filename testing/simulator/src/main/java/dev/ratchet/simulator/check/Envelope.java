package dev.ratchet.simulator.check;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimSession;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which promises the faults so far leave in force. A server is lost when its state is replaced or
 * it dies; losses overlap unless the cluster settles between them. Crashes, clones, delays and
 * partitions never weaken a promise.
 */
public final class Envelope implements Observer {
  /** Clocks agree within a second, of which a reading's own width takes a part. */
  private static final long AGREEING_MILLIS = 900;

  private final TreeMap<Stamp, List<String>> voterSets = new TreeMap<>();
  private final Map<Integer, Stamp> settlements = new HashMap<>();
  private final Set<String> lost = new HashSet<>();
  private final Set<String> unheard = new HashSet<>();
  private final Set<String> dead = new HashSet<>();

  /** Those whose present run has had no chance to fetch back its votes. */
  private final Set<Machine> unvouched = new HashSet<>();

  /** What each server has synced, and what it had synced when it was last lost. */
  private final Map<Machine, BitSet> synced = new HashMap<>();

  private final Map<Machine, BitSet> syncedWhenLost = new HashMap<>();

  private final Set<Machine> wentBackUnseen = new HashSet<>();

  /** Those that have kept their disks and their tokens since the cluster settled. */
  private final Set<Machine> untouched = new HashSet<>();

  /** What every server held when the cluster last settled. */
  private BitSet everywhere = new BitSet();

  /**
   * What lost voters held, if they were a majority, or an unnoticed revert overlapped another loss.
   */
  private final BitSet forgettable = new BitSet();

  /** What a server lacked as it opened on an operator's word. */
  private final BitSet givenUp = new BitSet();

  private long lostAt;
  private boolean restored;
  private boolean staggered;
  private boolean silentLoss;
  private boolean overlapping;
  private boolean votersLost;

  /** Whether all that was saved or shown must still exist. */
  public boolean keepsWrites() {
    return !overlapping;
  }

  /** Whether the losses since the cluster settled were of just these, seen, and at one instant. */
  public boolean lostTogether(List<Machine> machines) {
    return !silentLoss
        && !staggered
        && lost.size() == machines.size()
        && machines.stream().map(Machine::address).allMatch(lost::contains);
  }

  /** Whether every server that had synced the change was lost afterwards, and they were several. */
  public boolean mayBeGone(Fact fact) {
    return restored
        || (lostTwoCopies(fact)
            && synced.keySet().stream()
                .allMatch(
                    machine -> !has(synced, machine, fact) || has(syncedWhenLost, machine, fact)));
  }

  /** Whether a server may answer without the change, because those that it would ask were lost. */
  public boolean mayBeMissed(Fact fact) {
    return mayBeGone(fact)
        || (overlapping && silentLoss)
        || (lostTwoCopies(fact) && !everywhere.get(fact.index()));
  }

  /** The servers that went back unseen after they had synced a change that others may lack. */
  public List<Machine> forgotUnseen(Fact fact) {
    return everywhere.get(fact.index())
        ? List.of()
        : wentBackUnseen.stream().filter(machine -> has(syncedWhenLost, machine, fact)).toList();
  }

  /** Whether the position that a session's token names may be gone with both of its copies. */
  public boolean mayBeGone(SimSession session) {
    return restored || (overlapping && syncedWhenLost.containsKey(session.issuer()));
  }

  /** Whether the voters may have forgotten that they granted the claim. */
  public boolean mayBeForgotten(Fact claim) {
    return forgettable.get(claim.index());
  }

  private boolean lostTwoCopies(Fact fact) {
    return syncedWhenLost.keySet().stream()
            .filter(machine -> has(syncedWhenLost, machine, fact))
            .count()
        > 1;
  }

  private static boolean has(Map<Machine, BitSet> changes, Machine machine, Fact fact) {
    return changes.get(machine) instanceof BitSet held && held.get(fact.index());
  }

  /**
   * Whether the dead are half of the newest settled set that the living know, or of a later
   * proposal.
   */
  public boolean lacksVoters(List<Machine> living) {
    return setsInForce(living).anyMatch(set -> 2 * count(set, dead) >= set.size());
  }

  /**
   * Whether the dead leave a bare majority of such a set, which needs a voter of another site that
   * could not fetch back its votes. Nothing then shows that this voter has not forgotten a rescue.
   * Two majorities of an even set share two voters, so one is enough there. This is the stated
   * limit of half a site that says busy.
   */
  public boolean lacksSureVoters(List<Machine> living, String site) {
    return setsInForce(living)
        .filter(set -> set.size() % 2 == 1 && spareVoters(set) == 0)
        .anyMatch(set ->
            living.stream()
                .filter(unvouched::contains)
                .anyMatch(it -> set.contains(it.address()) && !it.site().equals(site)));
  }

  /** How many living voters a set has beyond a majority. */
  private long spareVoters(List<String> set) {
    return set.size() - count(set, dead) - (set.size() / 2 + 1);
  }

  Stream<List<String>> setsInForce(List<Machine> living) {
    Stamp settled =
        settlements.entrySet().stream()
            .filter(settlement ->
                living.stream().anyMatch(machine -> machine.held().get(settlement.getKey())))
            .map(Map.Entry::getValue)
            .max(Stamp::compareTo)
            .orElse(null);
    return settled == null ? Stream.of() : voterSets.tailMap(settled).values().stream();
  }

  @Override
  public void pulsed(Machine machine, Message.Pulse pulse) {
    if (pulse.vouched()) {
      unvouched.remove(machine);
    }
  }

  @Override
  public void serving(Machine machine) {
    unvouched.add(machine);
  }

  /** Whether the clocks of the living voters differ so that they leave the median open. */
  public boolean lacksMedianClock(List<Machine> living) {
    return setsInForce(living)
        .anyMatch(set -> {
          long[] errors =
              living.stream()
                  .filter(machine -> set.contains(machine.address()))
                  .mapToLong(Machine::clockError)
                  .sorted()
                  .toArray();
          int majority = set.size() / 2 + 1;
          return errors.length >= majority
              && errors[majority - 1] - errors[errors.length - majority] > AGREEING_MILLIS;
        });
  }

  /** Whether some server can still vouch that not all were reverted. */
  public boolean hasUntouchedServer() {
    return !untouched.isEmpty();
  }

  /** Whether the machine holds a change that a reopen gave up, and that no serving one has. */
  public boolean holdsWhatWasGivenUp(Machine machine, List<Machine> living) {
    BitSet own = (BitSet) machine.held().clone();
    living.stream().filter(Machine::serving).map(Machine::held).forEach(own::andNot);
    return own.intersects(givenUp);
  }

  public boolean awaitsTheDeadAfterLostVoters() {
    return dead.stream().anyMatch(unheard::contains);
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Control record = fact.change().control() ? Control.decode(fact.change().payload()) : null;
    if (record instanceof Control.Proposal proposal) {
      voterSets.put(fact.change().stamp(), proposal.voters());
      countVoters();
    } else if (record instanceof Control.Settlement settlement) {
      settlements.put(fact.index(), settlement.proposal());
    } else if (record instanceof Control.UnheardList list) {
      unheard.addAll(list.servers());
    } else if (record instanceof Control.Departure mark
        && mark.address().contains(Reopenings.MARK)) {
      IntStream.range(0, fact.index())
          .filter(each -> !machine.held().get(each))
          .forEach(givenUp::set);
    }
  }

  @Override
  public void durable(Machine machine, Fact fact) {
    syncedBy(machine).set(fact.index());
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    durable(machine, fact);
  }

  @Override
  public void tokenChanged(Machine machine) {
    untouched.remove(machine);
  }

  @Override
  public void lost(Machine machine, boolean detectable) {
    untouched.remove(machine);
    syncedWhenLost.put(machine, (BitSet) syncedBy(machine).clone());
    overlapping |= silentLoss || (!detectable && !lost.isEmpty());
    silentLoss |= !detectable;
    if (!detectable) {
      wentBackUnseen.add(machine);
    }
    staggered |= !lost.isEmpty() && lostAt != machine.now();
    lostAt = machine.now();

    lost.add(machine.address());
    overlapping |= lost.size() > 1;

    countVoters();
  }

  /** Writes after the backup are given up, but the new voters start with a clean record. */
  @Override
  public void restoredWhole(BitSet backup) {
    voterSets.clear();
    settlements.clear();
    forgettable.clear();
    lost.clear();
    untouched.clear();
    votersLost = false;
    overlapping = true;
    restored = true;
  }

  /** An operator has taken the cluster back, past writes that absent servers may still hold. */
  public void acceptLoss() {
    overlapping = true;
    restored = true;
  }

  @Override
  public void died(Machine machine) {
    dead.add(machine.address());

    lost(machine, true);
  }

  /** Registered after the checkers, which still need to know how the episode went. */
  @Override
  public void settled(List<Machine> machines) {
    lost.clear();
    syncedWhenLost.clear();
    wentBackUnseen.clear();
    if (setsInForce(machines).allMatch(set -> count(set, dead) == 0 || spareVoters(set) > 0)) {
      unvouched.clear();
    }
    untouched.addAll(machines);
    synced.clear();
    machines.forEach(machine -> syncedBy(machine).or(machine.held()));
    everywhere = (BitSet) machines.getFirst().held().clone();

    restored = false;
    votersLost = false;

    staggered = false;
    silentLoss = false;
    overlapping = false;
  }

  private void countVoters() {
    for (List<String> set : voterSets.values()) {
      votersLost |= count(set, lost) > Math.max(1, (set.size() - 1) / 2);
    }
    if (votersLost || (overlapping && silentLoss)) {
      syncedWhenLost.values().forEach(forgettable::or);
    }
  }

  private BitSet syncedBy(Machine machine) {
    return synced.computeIfAbsent(machine, _ -> new BitSet());
  }

  private static long count(List<String> set, Set<String> among) {
    return set.stream().filter(among::contains).count();
  }
}
