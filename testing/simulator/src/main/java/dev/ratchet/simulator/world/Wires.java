package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.MessageCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The network, as TCP presents it: a connection delivers in order, or stalls, or breaks. Packet
 * loss shows as the wait for a packet to be sent again, a long delay or a reset.
 */
public final class Wires {
  private static final long DIAL_TIMEOUT = 3 * SECOND;
  private static final long DIAL_RETRY = SECOND / 2;
  private static final long HOLD = 100 * MILLISECOND;
  private static final long FIRST_RESEND = 200 * MILLISECOND;
  private static final long LONGEST_RESEND = 3200 * MILLISECOND;
  private static final int MAX_MACHINES = 2048;
  private static final Pattern LONG_ID = Pattern.compile("\\b([0-9a-f]{6})[0-9a-f-]{26,30}\\b");

  private final World world;
  private final BitSet cut = new BitSet();
  private final List<End> ends = new ArrayList<>();
  private final List<End> stalled = new ArrayList<>();
  private final List<End> heldUp = new ArrayList<>();
  private final ByteWriter encoded = new ByteWriter();
  private final Splits splits;
  private final Map<Integer, Long> nextDelays = new HashMap<>();
  private boolean cutsRefuse;
  private long lastCutAt = Long.MIN_VALUE;
  private long wanMicrosAKilobyte;
  private ToLongBiFunction<String, String> extraWanDelay = (_, _) -> 0;
  private long fileMicrosAKilobyte = 8;
  private long wanDeadSince = Long.MAX_VALUE;
  private @Nullable Tap tap;

  /** Sees each message as it is sent. It may cut links, but must not touch a machine. */
  public interface Tap {
    /** The size is 0 unless the conditions encode messages. */
    void sent(Machine from, Machine to, Message message, int bytes);

    default void arrived(Machine from, Machine to, Message message) {}

    default void layerArrived(Machine from, Machine to, List<Fact> changes) {}
  }

  /** One end of a connection, and what it has sent that has not arrived. */
  static final class End {
    final ReplicaProcess owner;
    final long link;
    End other = this;
    private final Deque<Input> inFlight = new ArrayDeque<>(4);
    private int overdue;
    private long nextSequence;
    private long lastArrival;

    /** When a message that is held up would usually have arrived, and when it will. */
    private long heldFrom;

    private long heldUntil;
    private boolean closed;

    End(ReplicaProcess owner, long link) {
      this.owner = owner;
      this.link = link;
    }
  }

  Wires(World world) {
    this.world = world;
    splits = new Splits(world.scheduler);
  }

  public void tap(@Nullable Tap listener) {
    tap = listener;
  }

  /** Stalls all that goes one way, until a heal. */
  public void cut(Machine from, Machine to) {
    lastCutAt = world.scheduler.now();
    cut.set(pair(from, to));
    splits.cut(pair(from, to));
    for (End end : heldUp) {
      if (end.owner.machine.equals(from)
          && end.other.owner.machine.equals(to)
          && end.heldUntil >= world.scheduler.now()) {
        wanDeadSince = Math.min(wanDeadSince, end.heldFrom);
      }
    }
  }

  /** Holds up the next message one way, and what follows it on the same connection. */
  public void delayNext(Machine from, Machine to, long micros) {
    nextDelays.put(pair(from, to), micros);
  }

  /** From now on each connection between sites takes so long for a message's bytes. */
  public void slowWan(long microsAKilobyte) {
    wanMicrosAKilobyte = microsAKilobyte;
  }

  /** From now on files move that slowly, and not at 1 Gbit/s. */
  public void slowFiles(long microsAKilobyte) {
    fileMicrosAKilobyte = microsAKilobyte;
  }

  /** From now on the route between sites is so much longer than usual, each way. */
  public void lengthenWan(long micros) {
    lengthenWan((_, _) -> micros);
  }

  /** The same for each pair of sites by itself. */
  public void lengthenWan(ToLongBiFunction<String, String> micros) {
    extraWanDelay = micros;
  }

  /** Makes the cuts so far act like a firewall that rejects: links break and dials fail at once. */
  public void refuseCuts() {
    cutsRefuse = true;
    for (End end : openEnds()) {
      if (isCut(end.owner.machine, end.other.owner.machine)) {
        reset(end);
      }
    }
  }

  public void restore(Machine from, Machine to) {
    splits.restored(pair(from, to));
    cut.clear(pair(from, to));
    releaseStalled();
  }

  public void heal() {
    cut.stream().forEach(splits::restored);
    cut.clear();
    cutsRefuse = false;
    forgetClosedEnds();
    wanDeadSince = Long.MAX_VALUE;
    releaseStalled();
  }

  /** A WAN connection that is cut while it is held up has carried nothing since the hold began. */
  public long wanDeadSince() {
    return wanDeadSince;
  }

  /** Whether a cut has begun after that time, though it may have healed. */
  public boolean wasCutAfter(long time) {
    return lastCutAt > time;
  }

  public boolean hasCuts() {
    return !cut.isEmpty();
  }

  /** Whether two machines have been {@linkplain Splits split}, either way, since that time. */
  public boolean wereSplit(Machine a, Machine b, long since) {
    return splits.wasSplit(pair(a, b), since) || splits.wasSplit(pair(b, a), since);
  }

  /** Breaks one connection at random, losing what is in flight. */
  public void resetAnyLink() {
    List<End> open = openEnds();
    if (!open.isEmpty()) {
      reset(open.get(world.random.nextInt(open.size())));
    }
  }

  /**
   * Adds a message that the sender's core did not compose to the open link between two machines.
   */
  public void inject(Machine from, Machine to, Message message) {
    for (End end : openEnds()) {
      if (end.owner.machine.equals(from) && end.other.owner.machine.equals(to)) {
        transmit(end, new Input.Received(end.other.link, message));
      }
    }
  }

  void dial(ReplicaProcess dialler, long link, String address) {
    Machine target = world.machineAt(address);
    dialler.machine.dials++;
    long deadline = world.scheduler.now() + DIAL_TIMEOUT;
    long handshake = 3 * delay(dialler.machine, target == null ? dialler.machine : target);
    world.scheduler.after(handshake, () -> tryDial(dialler, link, target, deadline));
  }

  /**
   * A resumed snapshot shares its connections with the original. As in TCP, the first to send the
   * next sequence number is heard, and a repeat is dropped.
   */
  void send(End from, long sequence, Message message) {
    if (from.closed || sequence != from.nextSequence) {
      return;
    }
    from.nextSequence++;
    Message received = message;
    if (world.conditions.encodes()) {
      MessageCodec.write(message, Format.NEWEST, encoded.clear());
      if (!world.isLarge()) {
        received =
            MessageCodec.read(new ByteReader(encoded.array(), 0, encoded.size()), Format.NEWEST);
      }
    }
    if (tap != null) {
      tap.sent(from.owner.machine, from.other.owner.machine, message, encoded.size());
    }
    if (wanMicrosAKilobyte > 0
        && !from.owner.machine.site().equals(from.other.owner.machine.site())) {
      transmit(from, new Input.Arriving(from.other.link));
      from.lastArrival += wanMicrosAKilobyte * encoded.size() / 1000;
    }
    transmit(from, new Input.Received(from.other.link, received));
  }

  void close(End end) {
    if (!end.closed) {
      end.closed = true;
      transmit(end, new Input.Closed(end.other.link));
    }
  }

  void copySeed(ReplicaProcess receiver, String address) {
    Machine source = world.machineAt(address);
    ReplicaProcess sender = source == null ? null : source.running();
    long time = world.vary(20 * MILLISECOND);
    receiver.seedIntake = new Intake(0, true);
    world.scheduler.after(
        time,
        () -> {
          DiskImage checkpoint = reaches(receiver, sender) ? checkpoint(sender) : null;
          world.scheduler.after(
              time,
              () ->
                  storeSeed(
                      receiver,
                      checkpoint != null && reaches(receiver, sender)
                          ? new Input.SeedFetched(checkpoint)
                          : new Input.SeedFailed("the connection closed")));
        });
  }

  private void storeSeed(ReplicaProcess receiver, Input outcome) {
    if (!receiver.ended()
        && (receiver.machine.hangsIn(Hang.FETCH_WRITE)
            || receiver.machine.hangsIn(Hang.FETCH_SYNC))) {
      receiver.seedIntake = Intake.NONE;
      world.scheduler.after(Hang.LOOK, () -> storeSeed(receiver, outcome));
    } else {
      receiver.post(outcome);
    }
  }

  /** The time for a file, on a connection of its own. The first of a fetch includes the request. */
  long fileDelay(Machine from, Machine to, long bytes, boolean first) {
    long microsAKilobyte =
        Math.max(fileMicrosAKilobyte, from.site().equals(to.site()) ? 0 : wanMicrosAKilobyte);
    return (first ? 2 * delay(from, to) : 0)
        + world.vary(world.conditions.lanDelay())
        + Math.max(microsAKilobyte, to.fileMicrosAKilobyte) * bytes / 1000
        // Each loss among packets of a kilobyte costs a small part of a resend's wait.
        + bytes / 1000 * Math.max(from.lossPercent, to.lossPercent) / 100 * FIRST_RESEND / 10;
  }

  /** As long as a link takes to open at the end that dials. */
  long dialDelay(Machine from, Machine to) {
    return 4 * delay(from, to);
  }

  void layerArrived(Machine from, Machine to, List<Fact> changes) {
    if (tap != null) {
      tap.layerArrived(from, to, changes);
    }
  }

  static String describe(Message message) {
    String text = message.toString().replaceAll(", \\w+=\\[B@\\w+", "");
    return LONG_ID.matcher(text).replaceAll("$1");
  }

  /** The entries are copied first, so they may be older than the journal. */
  @Nullable DiskImage checkpoint(@Nullable ReplicaProcess sender) {
    if (sender == null) {
      return null;
    }
    DiskImage copy = sender.disk.image.copyFiles();
    copy.identity = null;
    copy.dropUnsynced();
    copy.storedUsn = world.random.nextBoolean() ? sender.store.appliedUsn() : copy.storedUsn;
    return copy;
  }

  boolean reaches(ReplicaProcess from, @Nullable ReplicaProcess to) {
    return to != null && !to.ended() && !to.machine.paused() && !severed(from.machine, to.machine);
  }

  private void tryDial(ReplicaProcess dialler, long link, @Nullable Machine target, long deadline) {
    if (dialler.ended() || !dialler.sockets.isDialling(link)) {
      return;
    }
    ReplicaProcess listener = target == null ? null : target.running();
    if (listener != null && reaches(dialler, listener)) {
      End out = new End(dialler, link);
      End in = new End(listener, listener.sockets.accept());
      out.other = in;
      in.other = out;
      ends.add(out);
      ends.add(in);
      transmit(in, new Input.Opened(link, out, listener.machine.entropy()));
      listener.post(new Input.Opened(in.link, in, dialler.machine.entropy()));
      return;
    }
    if (target != null && severed(dialler.machine, target)) {
      splits.dialMetCut(pair(dialler.machine, target));
    }
    boolean refused =
        target == null
            || (severed(dialler.machine, target)
                ? cutsRefuse
                : target.powered() && listener == null);
    if (refused || world.scheduler.now() >= deadline) {
      dialler.post(new Input.Closed(link));
    } else {
      world.scheduler.after(DIAL_RETRY, () -> tryDial(dialler, link, target, deadline));
    }
  }

  private void transmit(End from, Input input) {
    long arrival = world.scheduler.now() + delay(from.owner.machine, from.other.owner.machine);
    if (!nextDelays.isEmpty() && input instanceof Input.Received) {
      Long extra = nextDelays.remove(pair(from.owner.machine, from.other.owner.machine));
      arrival += extra == null ? 0 : extra;
    }
    noteHold(from, arrival);
    from.lastArrival = Math.max(from.lastArrival, arrival);
    from.inFlight.add(input);
    world.scheduler.at(from.lastArrival, () -> arrive(from));
  }

  private void noteHold(End from, long arrival) {
    long now = world.scheduler.now();
    long usual = now + wanDelay(from.owner.machine, from.other.owner.machine);
    if (arrival > usual + HOLD
        && !from.owner.machine.site().equals(from.other.owner.machine.site())) {
      heldUp.removeIf(end -> end.heldUntil < now);
      if (!heldUp.contains(from)) {
        heldUp.add(from);
        from.heldFrom = usual;
      }
      from.heldUntil = Math.max(from.heldUntil, arrival);
    }
  }

  private void arrive(End from) {
    End to = from.other;
    Machine target = to.owner.machine;
    if (isCut(from.owner.machine, target) || (!target.powered() && !to.closed)) {
      if (from.overdue++ == 0) {
        stalled.add(from);
      }
      return;
    }
    Input input = from.inFlight.poll();
    if (input == null || to.closed) {
      return;
    }
    if (to.owner.ended()) {
      close(to);
    } else {
      if (tap != null && input instanceof Input.Received received) {
        tap.arrived(from.owner.machine, target, received.message());
      }
      to.closed = input instanceof Input.Closed;
      to.owner.post(input);
    }
  }

  /** Also after a machine is powered again, when its kernel resets what it no longer knows. */
  void releaseStalled() {
    for (End end : stalled) {
      long time = world.scheduler.now() + delay(end.owner.machine, end.other.owner.machine);
      for (; end.overdue > 0; end.overdue--) {
        world.scheduler.at(time, () -> arrive(end));
      }
    }
    stalled.clear();
  }

  private void reset(End either) {
    for (End end : List.of(either, either.other)) {
      if (!end.closed) {
        end.closed = true;
        long delay = delay(end.owner.machine, end.other.owner.machine);
        world.scheduler.after(delay, () -> end.owner.post(new Input.Closed(end.link)));
      }
    }
  }

  private List<End> openEnds() {
    forgetClosedEnds();
    return ends;
  }

  /** Each would keep its whole process in memory. */
  private void forgetClosedEnds() {
    ends.removeIf(end -> end.closed || end.owner.ended());
  }

  private boolean severed(Machine a, Machine b) {
    return isCut(a, b) || isCut(b, a);
  }

  private boolean isCut(Machine from, Machine to) {
    return cut.get(pair(from, to));
  }

  private long delay(Machine from, Machine to) {
    Conditions conditions = world.conditions;
    boolean local = from.site().equals(to.site());
    long delay =
        world.vary(local ? conditions.lanDelay() : wanDelay(from, to)) + resendDelay(from, to);
    splits.delayed(pair(from, to), delay);
    return delay;
  }

  /** TCP doubles its wait each time that the same packet is lost. */
  private long resendDelay(Machine from, Machine to) {
    int percent = Math.max(from.lossPercent, to.lossPercent);
    long delay = 0;
    for (long wait = FIRST_RESEND;
        percent > 0 && wait <= LONGEST_RESEND && world.random.nextInt(100) < percent;
        wait *= 2) {
      delay += wait;
    }
    return delay;
  }

  private long wanDelay(Machine from, Machine to) {
    return world.conditions.wanDelay() + extraWanDelay.applyAsLong(from.site(), to.site());
  }

  private static int pair(Machine from, Machine to) {
    return from.index * MAX_MACHINES + to.index;
  }
}
