package dev.ratchet.simulator.check;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.MemberRecord;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whom a closed server needs, by the table in the guarantees. It goes by the records in the
 * journals, so that a server cannot earn an operator by saying that it waits.
 */
public final class GateNeeds implements Observer {
  private final Envelope envelope;
  private final Map<Fact, MemberRecord> memberRecords = new HashMap<>();

  /** Each server's entry when the cluster last settled, and its later ones. */
  private final Map<Fact, ServerEntry> entries = new HashMap<>();

  /** Each witness, with a server that has used it. */
  private final Set<Map.Entry<String, String>> everWitnessed = new HashSet<>();

  public GateNeeds(Envelope envelope) {
    this.envelope = envelope;
  }

  /** Whether the living are too few for the closed server, and that dead one would help. */
  public boolean needs(Machine closed, Machine dead, List<Machine> living) {
    Set<String> sound =
        living.stream()
            .filter(GateNeeds::isSound)
            .map(Machine::address)
            .collect(Collectors.toSet());
    List<List<String>> voterSets = envelope.setsInForce(living).toList();
    List<List<String>> lists = listsInForce(closed.site(), living).toList();
    boolean mostVoters = voterSets.stream().allMatch(set -> 2 * count(set, sound) > set.size());
    boolean group =
        !lists.isEmpty()
            && lists.stream()
                .allMatch(list ->
                    3 * count(list, sound) >= 2L * list.size()
                        || (mostVoters && 3 * count(list, sound) > list.size()));
    boolean local = dead.site().equals(closed.site());
    boolean neededVoter =
        !mostVoters && voterSets.stream().anyMatch(set -> set.contains(dead.address()));
    if (isSound(closed)) {
      return !group && (local || neededVoter);
    }
    boolean anotherSite =
        living.stream().anyMatch(it -> isSound(it) && !it.site().equals(closed.site()));
    return !group
        || neededVoter
        || witnessesOf(closed).anyMatch(dead.address()::equals)
        || voterSets.contains(List.of(closed.address()))
        || (!local
            && (!anotherSite
                || everWitnessed.contains(Map.entry(closed.address(), dead.address()))
                || !witnessesOf(closed).allMatch(sound::contains)));
  }

  /** Whether the dead are two thirds of a list of members that is in force. */
  public boolean lacksRescueGroup(String site, List<Machine> living) {
    Set<String> alive = living.stream().map(Machine::address).collect(Collectors.toSet());
    return listsInForce(site, living).anyMatch(list -> 3 * count(list, alive) <= list.size());
  }

  /** The newest settled list that the living know, and later ones that are not withdrawn. */
  private Stream<List<String>> listsInForce(String site, List<Machine> living) {
    List<MemberRecord> known =
        memberRecords.keySet().stream()
            .filter(fact -> isHeld(fact, living))
            .map(memberRecords::get)
            .filter(record -> record.site().equals(site))
            .toList();
    List<Stamp> settled =
        known.stream()
            .flatMap(it ->
                it instanceof MemberRecord.Settled last ? Stream.of(last.proposal()) : Stream.of())
            .toList();
    return memberRecords.entrySet().stream()
        .flatMap(record -> {
          Stamp stamp = record.getKey().change().stamp();
          return record.getValue() instanceof MemberRecord.Proposed list
                  && list.site().equals(site)
                  && settled.stream().noneMatch(last -> last.beats(stamp))
                  && !known.contains(new MemberRecord.Withdrawn(site, stamp))
              ? Stream.of(list.members())
              : Stream.of();
        });
  }

  private Stream<String> witnessesOf(Machine machine) {
    return entries.values().stream()
        .filter(entry -> entry.address().equals(machine.address()))
        .flatMap(entry -> entry.witnesses().stream());
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Control record = fact.edit() == null ? Control.decode(fact.change().payload()) : null;
    if (record instanceof MemberRecord step) {
      memberRecords.put(fact, step);
    } else if (record instanceof ServerEntry entry) {
      entries.put(fact, entry);
      entry.witnesses().forEach(witness -> everWitnessed.add(Map.entry(witness, entry.address())));
    }
  }

  @Override
  public void restoredWhole(BitSet backup) {
    memberRecords.clear();
  }

  @Override
  public void settled(List<Machine> machines) {
    for (Machine machine : machines) {
      long version =
          entries.entrySet().stream()
              .filter(it -> it.getValue().address().equals(machine.address()))
              .filter(it -> machine.held().get(it.getKey().index()))
              .mapToLong(it -> it.getValue().version())
              .max()
              .orElse(0);
      entries
          .values()
          .removeIf(it -> it.address().equals(machine.address()) && it.version() < version);
    }
  }

  private static boolean isHeld(Fact fact, List<Machine> machines) {
    return machines.stream().anyMatch(machine -> machine.held().get(fact.index()));
  }

  /** An empty or a suspect server counts towards nothing. */
  private static boolean isSound(Machine machine) {
    return machine.hasIdentity()
        && machine.replica() instanceof Replica core
        && !core.status().identity().suspect();
  }

  private static long count(List<String> list, Set<String> among) {
    return list.stream().filter(among::contains).count();
  }
}
