package dev.ratchet.simulator.trial;

import dev.ratchet.model.Change;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Wires;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Counts traffic and times writes from its creation until {@link #stop}. */
public final class Meter implements Wires.Tap, Observer {
  private final World world;
  private final int firstFact;
  private final Map<Machine, Long> bytesTo = new HashMap<>();
  private final Map<Machine, Long> heldChangesTo = new HashMap<>();
  private final Map<Machine, Long> backlogOverWanTo = new HashMap<>();
  private final Map<String, Long> bytesByKind = new TreeMap<>();
  private final Map<Set<String>, BitSet> crossedLinks = new HashMap<>();
  private final Map<Integer, Spread> spreads = new HashMap<>();
  private final List<Long> saveTimes = new ArrayList<>();
  private final Set<Machine> ignored = new HashSet<>();
  private long wanCrossings;
  private long failedWrites;

  /** When one write was made, and when it was last shown somewhere. */
  private static final class Spread {
    final String site;
    final long createdAt;
    long inSite;
    long everywhere;

    Spread(String site, long createdAt) {
      this.site = site;
      this.createdAt = createdAt;
    }
  }

  public Meter(World world) {
    this.world = world;
    this.firstFact = world.facts.size();
    world.wires.tap(this);
    world.watch(this);
  }

  /** Leaves out the time until this machine shows a write, and that of its own writes. */
  Meter ignoring(Machine machine) {
    ignored.add(machine);
    return this;
  }

  public void stop() {
    world.wires.tap(null);
    world.unwatch(this);
  }

  @Override
  public void sent(Machine from, Machine to, Message message, int bytes) {
    bytesTo.merge(to, (long) bytes, Long::sum);
    bytesByKind.merge(message.getClass().getSimpleName(), (long) bytes, Long::sum);
  }

  /** Changes count as they arrive: what is written to a link that has been cut crosses nothing. */
  @Override
  public void arrived(Machine from, Machine to, Message message) {
    if (message instanceof Message.Changes batch) {
      for (Change change : batch.changes()) {
        Fact fact = world.facts.firstNamedLike(change);
        if (fact != null) {
          count(from, to, fact);
        }
      }
    }
  }

  @Override
  public void layerArrived(Machine from, Machine to, List<Fact> changes) {
    changes.forEach(fact -> count(from, to, fact));
  }

  private void count(Machine from, Machine to, Fact fact) {
    boolean old = fact.index() < firstFact;
    if (old && to.held().get(fact.index())) {
      heldChangesTo.merge(to, 1L, Long::sum);
    }
    if (!from.site().equals(to.site())) {
      if (old) {
        backlogOverWanTo.merge(to, 1L, Long::sum);
      } else if (fact.edit() != null) {
        wanCrossings++;
        Set<String> link = new HashSet<>(List.of(from.site(), to.site()));
        crossedLinks.computeIfAbsent(link, _ -> new BitSet()).set(fact.index());
      }
    }
  }

  @Override
  public void created(Machine machine, Fact fact) {
    if (fact.edit() != null && !ignored.contains(machine)) {
      spreads.put(fact.index(), new Spread(machine.site(), world.scheduler.now()));
    }
  }

  @Override
  public void shown(Machine machine, Fact fact) {
    Spread spread = spreads.get(fact.index());
    if (spread != null && !ignored.contains(machine)) {
      spread.everywhere = world.scheduler.now() - spread.createdAt;
      spread.inSite = machine.site().equals(spread.site) ? spread.everywhere : spread.inSite;
    }
  }

  @Override
  public void answered(Machine machine, SimRequest request, Outcome outcome) {
    if (ignored.contains(machine)) return;
    saveTimes.add(world.scheduler.now() - request.sentAt());
    failedWrites += outcome.isSaved() ? 0 : 1;
  }

  public long bytes() {
    return bytesExceptTo(List.of());
  }

  public long bytesExceptTo(List<Machine> excepted) {
    return sumExcept(bytesTo, excepted);
  }

  public Map<String, Long> bytesByKind() {
    return bytesByKind;
  }

  /** Changes from before this meter began that were sent to a server that held them. */
  public long resentChangesExceptTo(List<Machine> excepted) {
    return sumExcept(heldChangesTo, excepted);
  }

  /** Changes from before this meter began that reached these machines from another site. */
  public long backlogOverWanTo(List<Machine> machines) {
    return machines.stream().mapToLong(to -> backlogOverWanTo.getOrDefault(to, 0L)).sum();
  }

  public long writes() {
    return spreads.size();
  }

  public long failedWrites() {
    return failedWrites;
  }

  public double wanCrossingsPerWrite() {
    return (double) wanCrossings / Math.max(1, writes());
  }

  /** How often a write crossed between two sites, given that it crossed between them at all. */
  public double crossingsPerLinkUsed() {
    long used = crossedLinks.values().stream().mapToLong(BitSet::cardinality).sum();
    return (double) wanCrossings / Math.max(1, used);
  }

  public double saveMillis(double quantile) {
    return millis(saveTimes, quantile);
  }

  public double inSiteMillis(double quantile) {
    return spreadMillis(spread -> spread.inSite, quantile);
  }

  public double everywhereMillis(double quantile) {
    return spreadMillis(spread -> spread.everywhere, quantile);
  }

  private double spreadMillis(ToLongFunction<Spread> time, double quantile) {
    return millis(spreads.values().stream().map(time::applyAsLong).toList(), quantile);
  }

  static double millis(List<Long> micros, double quantile) {
    long rank = Math.max(0, (long) Math.ceil(quantile * micros.size()) - 1);
    return micros.stream().sorted().skip(rank).findFirst().orElse(0L) / 1000.0;
  }

  private static long sumExcept(Map<Machine, Long> counts, List<Machine> excepted) {
    return counts.entrySet().stream()
        .filter(count -> !excepted.contains(count.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
