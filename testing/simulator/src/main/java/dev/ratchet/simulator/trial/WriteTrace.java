package dev.ratchet.simulator.trial;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times each step of some servers' writes, from when a write is stamped. */
final class WriteTrace implements Observer {
  /** When each server of the site had one write, and showed it, in that order. */
  private static final class Way {
    final long stampedAt;
    final List<Long> had = new ArrayList<>();
    final List<Long> showed = new ArrayList<>();
    final Map<String, Long> steps = new HashMap<>();

    Way(long stampedAt) {
      this.stampedAt = stampedAt;
    }
  }

  private static final String ABROAD = "the other site has it";
  private static final String SYNCED_ABROAD = "the other site has synced it";

  private final List<Machine> site;
  private final List<Machine> writers;
  private final Map<Integer, Way> ways = new HashMap<>();
  private final Map<String, List<Long>> times = new LinkedHashMap<>();

  WriteTrace(List<Machine> site, List<Machine> writers) {
    this.site = site;
    this.writers = writers;
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.edit() != null && writers.contains(machine)) {
      ways.put(fact.index(), new Way(machine.now()));
    }
  }

  @Override
  public void journaled(Machine machine, Fact fact, BitSet before) {
    if (ways.get(fact.index()) instanceof Way way) {
      if (site.contains(machine)) {
        way.had.add(machine.now());
      } else {
        way.steps.putIfAbsent(ABROAD, machine.now());
      }
    }
  }

  @Override
  public void durable(Machine machine, Fact fact) {
    if (ways.get(fact.index()) instanceof Way way && !site.contains(machine)) {
      way.steps.putIfAbsent(SYNCED_ABROAD, machine.now());
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    if (ways.get(fact.index()) instanceof Way way && site.contains(machine)) {
      way.showed.add(machine.now());
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (request.fact() instanceof Fact fact && ways.remove(fact.index()) instanceof Way way) {
      int quorum = MemberLists.quorumOf(site.stream().map(Machine::address).toList());
      note(way, "half of the site has it", way.had.get(site.size() / 2));
      note(way, ABROAD, way.steps.getOrDefault(ABROAD, machine.now()));
      note(way, SYNCED_ABROAD, way.steps.getOrDefault(SYNCED_ABROAD, machine.now()));
      note(way, "the first server shows it", way.showed.getFirst());
      note(way, "a quorum shows it", way.showed.get(quorum - 1));
      note(way, "it is answered", machine.now());
    }
  }

  private void note(Way way, String step, long at) {
    times.computeIfAbsent(step, _ -> new ArrayList<>()).add(at - way.stampedAt);
  }

  /** In microseconds, in the order of the steps. */
  Map<String, List<Long>> times() {
    return times;
  }
}
