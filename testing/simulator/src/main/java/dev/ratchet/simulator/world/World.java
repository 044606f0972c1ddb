package dev.ratchet.simulator.world;

import dev.ratchet.replication.record.LayerRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What all machines of one simulation share. */
public final class World {
  public final Scheduler scheduler = new Scheduler();
  public final Wires wires = new Wires(this);
  public final Facts facts = new Facts();
  public final SplittableRandom random;
  public final Conditions conditions;

  final List<Observer> observers = new ArrayList<>();

  /** The requests that have been passed to an owner, by their numbers. */
  final Map<Integer, SimRequest> forwarded = new HashMap<>();

  /** What each layer that was ever offered holds. */
  final Map<LayerRef, List<Fact>> layers = new HashMap<>();

  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Machine> byAddress = new HashMap<>();
  private @Nullable Consumer<String> trace;
  private @Nullable Function<Machine, Guest> guests;
  private boolean tracesMessages;
  private @Nullable Machine lastBusy;
  private boolean large;
  private long digest;
  boolean failsSeals;
  boolean dropsOldLayers;
  private long steps;

  public World(long seed, Conditions conditions) {
    this.random = new SplittableRandom(seed);
    this.conditions = conditions;
  }

  /**
   * Lets hundreds of servers share a core and a heap. Each handles its events in bursts, as a real
   * one does, leaves a pulse until its next turn, flushes its store seldom, and gets the sender's
   * own message in place of a decoded copy.
   */
  public void makeLarge() {
    large = true;
  }

  /** Gives a guest to each process that starts from now on. */
  public void host(Function<Machine, Guest> newGuest) {
    guests = newGuest;
    facts.holdRealPayloads();
  }

  @Nullable Guest guestFor(Machine machine) {
    return guests == null ? null : guests.apply(machine);
  }

  boolean isLarge() {
    return large;
  }

  /** From now on every store keeps only the layers that its core asks it to. */
  public void dropOldLayers() {
    dropsOldLayers = true;
  }

  /** From now on no store can offer its layers. */
  public void failSeals() {
    failsSeals = true;
  }

  public void watch(Observer observer) {
    observers.add(observer);
  }

  public void unwatch(Observer observer) {
    observers.remove(observer);
  }

  /** Tells the story of faults and replicas' notices, and also every message if asked. */
  public void traceTo(Consumer<String> lines, boolean messages) {
    trace = lines;
    tracesMessages = messages;
  }

  public void tell(Object who, Object what) {
    if (trace != null) {
      trace.accept("%11.6f %-5s %s".formatted(scheduler.now() / 1e6, who, what));
    }
  }

  public void settled(List<Machine> living) {
    observers.forEach(observer -> observer.settled(living));
  }

  public List<Machine> machines() {
    return machines;
  }

  public @Nullable Machine machineAt(String address) {
    return byAddress.get(address);
  }

  /** A hash of every step's time and inputs, which two runs of one seed must share. */
  public long digest() {
    return digest;
  }

  /** The machine that handled an event last, and so is the likeliest to be in mid-protocol. */
  public @Nullable Machine lastBusy() {
    return lastBusy;
  }

  public long steps() {
    return steps;
  }

  boolean tracesMessages() {
    return tracesMessages;
  }

  void add(Machine machine) {
    machines.add(machine);
    byAddress.put(machine.address(), machine);
  }

  void countStep(Machine machine, int inputs, long journalUsn) {
    lastBusy = inputs > 0 ? machine : lastBusy;
    steps++;
    machine.steps++;
    digest = (digest ^ scheduler.now()) * 0x9E3779B97F4A7C15L + machine.index * 1021L + inputs;
    digest = Long.rotateLeft(digest, 23) ^ journalUsn;
  }

  /** A delay around the usual one. In an erratic world one in 64 is up to 500 times as long. */
  long vary(long usual) {
    if (!conditions.erratic()) {
      return usual + random.nextLong(usual / 20 + 1);
    }
    long delay = usual / 2 + random.nextLong(usual + 1);
    return random.nextInt(64) != 0
        ? delay
        : delay + Math.min(usual, Scheduler.MILLISECOND) * (1L << random.nextInt(10));
  }

  List<Fact> layer(LayerRef file) {
    return Objects.requireNonNull(layers.get(file));
  }
}
