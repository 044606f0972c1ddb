package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.ArchiveMark;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Host;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Outflow;
import dev.ratchet.replication.port.Ports;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.port.Ticket;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.world.MemorySnapshot.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of the production {@link Replica}, and its host port. */
final class ReplicaProcess implements Host {
  private static final int MAX_STEPS_AN_INSTANT = 10_000;
  private static final long TURN_MICROS_A_LINK = 20;

  final Machine machine;
  final @Nullable Guest guest;
  final SimDisk disk;
  final SimStore store;
  final Sockets sockets = new Sockets(this);

  /** How its transfers stand. A step sees them as they stood when it began. */
  Intake layerIntake = Intake.NONE;

  Intake seedIntake = Intake.NONE;

  /** Whether a read for a peer hangs. It outlasts the fetch that it was for. */
  boolean readHangs;

  private final World world;
  private final Scheduler scheduler;
  private final Settings settings;
  private final List<Step> history = new ArrayList<>();
  private @Nullable DiskImage bootImage;
  private @Nullable Replica replica;
  private List<Input> inbox = new ArrayList<>(2);
  private Step step;
  private long uptimeOffsetMillis;
  private long slewOffsetMillis;
  private long entropyDraws;
  private long bootToken;
  private boolean serving;
  private boolean ended;

  /** Syncs and applies under way, which a resumed process starts again. */
  private final List<Input> underWay = new ArrayList<>();

  private final List<Input> dueSyncs = new ArrayList<>();
  private long syncsDoneAt;
  private long appliesDoneAt;
  private long wakeAt = Long.MAX_VALUE;
  private long alarmAt = Long.MAX_VALUE;
  private long lastStepAt;
  private int stepsThisInstant;
  private boolean flushPlanned;

  /** While a snapshot is replayed, nothing leaves the process. */
  private boolean replaying;

  private boolean resuming;
  private int readsUntilSnapshot = -1;
  private long busyUntil;

  @SuppressWarnings("NullAway.Init") // The ports use only fields that are set before them.
  ReplicaProcess(Machine machine, Settings settings, DiskImage image) {
    this.machine = machine;
    this.world = machine.world;
    this.scheduler = world.scheduler;
    this.settings = settings;
    this.step = present(List.of());
    this.guest = world.guestFor(machine);
    this.disk = new SimDisk(image, this);
    this.store = new SimStore(image, this);
  }

  void boot() {
    bootImage = machine.records() ? disk.image.copy() : null;
    runStep();
  }

  /** Replays a snapshot in silence, and goes on from its very point with the host's present. */
  void resume(MemorySnapshot snapshot) {
    resuming = true;
    replaying = true;
    for (Step past : snapshot.steps.subList(0, snapshot.steps.size() - 1)) {
      execute(past);
    }
    step = snapshot.steps.getLast();
    readsUntilSnapshot = snapshot.reads;
    if (readsUntilSnapshot == 0) {
      leaveReplay();
    }
    execute(step);
    leaveReplay();
    resuming = false;
    underWay.forEach(input -> postAt(scheduler.now() + world.conditions.syncDelay(), input));
    setAlarm(scheduler.now() + world.vary(world.conditions.syncDelay()));
  }

  /** A snapshot inside the latest step. Null if that step cannot be replayed. */
  @Nullable MemorySnapshot snapshot(int reads) {
    // Until the first read, the host itself notices a new token and checks its address again.
    int point = history.size() == 1 ? Math.max(1, reads) : reads;
    return bootImage == null
        ? null
        : new MemorySnapshot(settings, bootImage, List.copyOf(history), point);
  }

  void post(Input input) {
    if (ended) {
      return;
    }
    inbox.add(input);
    if (world.conditions.erratic() && world.random.nextInt(4) == 0) {
      setAlarm(scheduler.now() + world.vary(100));
    } else if (world.isLarge()) {
      if (input instanceof Input.Received(_, Message.Pulse _)) {
        return;
      }
      boolean canWait = input instanceof Input.Received received && received.message().canWait();
      setAlarm(
          Math.max(
              scheduler.now() + (canWait ? Beat.MILLIS * MILLISECOND : 0),
              lastStepAt + TURN_MICROS_A_LINK * sockets.count()));
    } else {
      runStep();
    }
  }

  void runStep() {
    if (ended || machine.paused()) {
      return;
    }
    busyUntil = Math.max(busyUntil, machine.nextSliceAt());
    if (scheduler.now() < busyUntil) {
      wakeAt = busyUntil;
      setAlarm(busyUntil);
      return;
    }
    stepsThisInstant = scheduler.now() == lastStepAt ? stepsThisInstant + 1 : 0;
    lastStepAt = scheduler.now();
    Violation.unless(stepsThisInstant < MAX_STEPS_AN_INSTANT, "a replica does not spin");
    Step next = present(inbox.isEmpty() ? List.of() : inbox);
    if (!inbox.isEmpty()) {
      inbox = new ArrayList<>(2);
    }
    if (bootImage != null) {
      history.add(next);
    }
    wakeAt = Long.MAX_VALUE;
    long dueMillis = execute(next);
    world.countStep(machine, next.inputs().size(), disk.lastUsn());
    if (!ended) {
      setAlarm(machine.whenTicks((dueMillis - uptimeOffsetMillis) * MILLISECOND));
    }
  }

  /** Charges one event to the processor. The next step waits until that is free. */
  void spendProcessor() {
    busyUntil = Math.max(busyUntil, scheduler.now()) + machine.microsPerEvent;
  }

  void hideUptime(long millis, long slewedMillis) {
    slewOffsetMillis -= slewedMillis;
    uptimeOffsetMillis -= millis;
  }

  /** Ends the process at once. Its peers hear of it only if its kernel lives on. */
  void kill(boolean closesSockets) {
    if (guest != null && !ended) {
      guest.end();
    }
    ended = true;
    serving = false;
    sockets.abandon(closesSockets);
  }

  void startSync(Input.Synced done) {
    underWay.add(done);
    if (!resuming) {
      long doneAt =
          scheduler.now() + world.vary(world.conditions.syncDelay()) + machine.extraSyncMicros;
      syncsDoneAt = Math.max(syncsDoneAt, doneAt);
      scheduler.at(syncsDoneAt, () -> finishSync(done));
    }
  }

  private void finishSync(Input.Synced done) {
    dueSyncs.add(done);
    if (dueSyncs.size() == 1) {
      releaseSyncs();
    }
  }

  private void releaseSyncs() {
    if (machine.hangsIn(Hang.JOURNAL) && !ended) {
      scheduler.after(Hang.LOOK, this::releaseSyncs);
      return;
    }
    List<Input> due = List.copyOf(dueSyncs);
    dueSyncs.clear();
    due.forEach(this::post);
  }

  void startApply(Input.Applied done, int changes) {
    underWay.add(done);
    if (!resuming) {
      long doneAt =
          Math.max(scheduler.now(), machine.storeHangsUntil)
              + world.vary(world.conditions.applyDelay());
      appliesDoneAt = Math.max(appliesDoneAt, doneAt) + changes * machine.microsPerApplied;
      postAt(appliesDoneAt, done);
      if (!flushPlanned) {
        flushPlanned = true;
        long period = world.isLarge() ? 20 * SECOND : SECOND;
        postAt(appliesDoneAt + world.random.nextLong(period), new Input.StoreFlushed());
      }
    }
  }

  @Nullable Replica replica() {
    return ended ? null : replica;
  }

  boolean ended() {
    return ended;
  }

  boolean serving() {
    return serving;
  }

  boolean runsUnderOldToken() {
    return bootToken != machine.token();
  }

  boolean replaying() {
    return replaying;
  }

  Intake layerIntakeOfStep() {
    return step.layers();
  }

  Outflow outflowOfStep() {
    return step.outflow();
  }

  private Outflow outflow() {
    readHangs &= machine.hangsIn(Hang.UPLOAD);
    return readHangs ? new Outflow(0, true) : Outflow.NONE;
  }

  Room room() {
    return step.room();
  }

  List<Observer> observers() {
    return replaying ? List.of() : world.observers;
  }

  @Override
  public long timeMillis() {
    return step.timeMillis();
  }

  @Override
  public long uptimeMillis() {
    return step.uptimeMillis();
  }

  @Override
  public long slewedMillis() {
    return step.slewedMillis();
  }

  @Override
  public byte[] entropy() {
    byte[] entropy = new ByteWriter(16).fixed64(step.entropy()).fixed64(entropyDraws++).toArray();
    countRead();
    return entropy;
  }

  @Override
  public byte[] token() {
    byte[] token = Machine.tokenBytes(step.token());
    countRead();
    return token;
  }

  @Override
  public Ticket takeTicket() {
    String issued = disk.image.ticket;
    return issued == null || issued.equals(DiskImage.ticketFor(settings.address(), step.token()))
        ? Ticket.NEW
        : Ticket.VOID;
  }

  @Override
  public BitSet notedPools() {
    return (BitSet) machine.notedPools().clone();
  }

  @Override
  public void spendTicket() {
    disk.image.ticket = null;
  }

  @Override
  public void endCatchUp() {
    if (!runsUnderOldToken()) {
      observers().forEach(observer -> observer.serving(machine));
    }
    store.openToClients();
  }

  @Override
  public void serve() {
    serving = true;
    if (guest != null) {
      guest.serve();
    } else if (replica instanceof Replica core) {
      core.owner().serve(incoming -> Operation.carryOut(incoming, this, core));
    }
  }

  @Override
  public void restart(String reason) {
    world.tell(machine, "restarts: " + reason);
    endRun(world.vary(5 * MILLISECOND));
  }

  @Override
  public void fetchSeed(String address, boolean betweenSites) {
    if (!replaying) {
      world.wires.copySeed(this, address);
    }
  }

  @Override
  public Intake seedIntake() {
    return step.seed();
  }

  @Override
  public void switchTo(Disk staged) {
    SimDisk next = (SimDisk) staged;
    next.finishSync(next.image.batches.size());
    machine.disk = next.image;
    restart("it switched to a seed copy");
  }

  @Override
  public void discard(Disk staged) {}

  @Override
  public void note(Notice notice, String text) {
    if (!replaying) {
      world.tell(machine, notice + ": " + text);
    }
    for (Observer observer : observers()) {
      observer.noted(machine, notice, text);
    }
  }

  private Step present(List<Input> inputs) {
    return new Step(
        machine.ticks() / MILLISECOND + uptimeOffsetMillis,
        machine.slewedMillis() + slewOffsetMillis,
        machine.timeMillis(),
        machine.token(),
        machine.room(),
        machine.entropy(),
        layerIntake,
        seedIntake,
        outflow(),
        inputs);
  }

  private void countRead() {
    if (readsUntilSnapshot > 0 && --readsUntilSnapshot == 0) {
      leaveReplay();
    }
  }

  private void leaveReplay() {
    if (replaying) {
      replaying = false;
      readsUntilSnapshot = -1;
      uptimeOffsetMillis = step.uptimeMillis() - machine.ticks() / MILLISECOND;
      slewOffsetMillis = step.slewedMillis() - machine.slewedMillis();
      step = present(step.inputs());
    }
  }

  /** Returns the uptime by which the replica wants its next flush. */
  private long execute(Step next) {
    step = next;
    try {
      if (replica == null) {
        bootToken = next.token();
        replica = new Replica(settings, new Ports(this, disk, store, sockets));
        if (guest != null) {
          guest.begin(replica);
        }
      }
      for (int i = 0; i < next.inputs().size() && !ended; i++) {
        deliver(replica, next.inputs().get(i));
      }
      if (guest != null && !ended) {
        guest.turn();
      }
      return ended ? 0 : replica.flush();
    } catch (SimDisk.Full e) {
      world.tell(machine, "stops: " + e.getMessage());
      if (replica != null) {
        replica.end();
      }
      endRun(SECOND / 2);
      return 0;
    } catch (Violation e) {
      throw e;
    } catch (RuntimeException e) {
      throw new Violation(Violation.CORE_STAYS_SOUND, machine + " threw " + e, e);
    }
  }

  private void deliver(Replica core, Input input) {
    if (!(input instanceof Input.Asked)) {
      spendProcessor();
    }
    switch (input) {
      case Input.Received(long link, var message) -> {
        if (world.tracesMessages() && !replaying) {
          world.tell(machine, "from " + sockets.peerOf(link) + ": " + Wires.describe(message));
        }
        sockets.setArriving(link, false);
        core.received(link, message);
      }
      case Input.Arriving(long link) -> sockets.setArriving(link, true);
      case Input.Opened(long link, Wires.End end, long nonce) -> {
        sockets.opened(link, end);
        core.opened(link, nonce);
      }
      case Input.Closed(long link) -> {
        sockets.closed(link);
        core.closed(link);
      }
      case Input.Synced(long ticket, int batches) -> {
        underWay.remove(input);
        disk.finishSync(batches);
        core.synced(ticket);
      }
      case Input.Applied(long usn) -> {
        underWay.remove(input);
        store.finishApply(usn);
        core.applied(usn);
      }
      case Input.LayersSealed(long ticket, var sealed) -> core.planner().sealed(ticket, sealed);
      case Input.LayersFetched(long ticket, var files, var failure) -> {
        // The replay of a memory snapshot has fetched nothing.
        disk.image.fetched.addAll(files);
        core.planner().fetched(ticket, failure);
      }
      case Input.LayersArrived(long ticket) -> core.planner().arrived(ticket);
      case Input.StoreFlushed() -> {
        flushPlanned = false;
        store.flush();
      }
      case Input.SeedFetched(DiskImage image) -> core.seedFetched(new SimDisk(image.copy(), this));
      case Input.SeedFailed(String cause) -> core.seedFailed(cause);
      case Input.Readmitted(String address) -> core.operator().readmit(address);
      case Input.Retired() -> core.owner().retire();
      case Input.ToldToSaveAlone() -> core.operator().saveAlone();
      case Input.Reopened() -> core.operator().reopen(true);
      case Input.Archived(long millis) ->
          core.operator().mark(ArchiveMark.IN_STEP.nameIn(core.ledger()), millis);
      case Input.Testified(var testimony) -> core.archive().hear(testimony);
      case Input.DeclaredGone(String address) -> core.operator().declareGone(address);
      case Input.Asked(SimRequest request) -> {
        if (serving && Arrays.equals(token(), core.token())) {
          new Operation(request, this, core).begin();
        }
      }
    }
  }

  private void endRun(long restartDelay) {
    if (!ended) {
      kill(true);
      machine.restartAfter(restartDelay, this);
    }
  }

  private void postAt(long time, Input input) {
    scheduler.at(time, () -> post(input));
  }

  /** Most steps only move the wake-up later, so one scheduled alarm serves many of them. */
  private void setAlarm(long time) {
    wakeAt = Math.min(wakeAt, time);
    if (wakeAt < alarmAt) {
      long due = wakeAt;
      alarmAt = due;
      scheduler.at(due, () -> ring(due));
    }
  }

  private void ring(long due) {
    if (due == alarmAt && !ended) {
      alarmAt = Long.MAX_VALUE;
      if (wakeAt <= due) {
        runStep();
      } else {
        setAlarm(wakeAt);
      }
    }
  }
}
