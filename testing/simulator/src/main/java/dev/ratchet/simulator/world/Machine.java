package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.identity.WholeRestore;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.record.Placement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A virtual machine at one address, and the verbs that its host has. */
public final class Machine {
  /** The wall clock at simulated time 0: the start of 2027. */
  public static final long EPOCH_MILLIS = 1_798_761_600_000L;

  /** The period over which a host shares out its processors. */
  private static final long QUOTA_PERIOD = 100 * MILLISECOND;

  final World world;
  final int index;
  DiskImage disk;
  long steps;
  long dials;
  long microsPerApplied;
  long readyingDelay;
  long fileMicrosAKilobyte;
  long storeHangsUntil;
  int failingFetches;
  long extraSyncMicros;
  long microsPerEvent;
  long microsPerStoredFile;
  int lossPercent;
  boolean flushes = true;
  boolean dropsOldLayers;

  private final BitSet notedPools = new BitSet();
  private Settings settings;
  private @Nullable ReplicaProcess process;
  private long token;
  private @Nullable Long replayedEntropy;
  private long clockErrorMillis;
  private long mostFast;
  private long mostSlow;
  private Drift slew = Drift.NONE;
  private Drift oscillator = Drift.NONE;
  private Room room = Room.PLENTY;
  private boolean powered;
  private boolean used;
  private boolean paused;
  private long pausedAt;
  private long ticksAtPause;
  private long slewedAtPause;
  private long thawedAt = Long.MIN_VALUE;
  private long uptimeHiddenAt = -1;
  private long hiddenPauseEndedAt = Long.MIN_VALUE / 2;
  private boolean dead;
  private final Set<Hang> hangs = EnumSet.noneOf(Hang.class);
  private int processorPercent = 100;

  /** A machine that is switched off. */
  public Machine(World world, Settings settings, DiskImage disk) {
    this.world = world;
    this.settings = settings;
    this.disk = disk;
    this.index = world.machines().size();
    this.token = settings.hasTokenSource() ? world.random.nextLong() : 0;
    this.dropsOldLayers =
        world.conditions.erratic() && (world.conditions.segmentBatches() == 2 || index % 3 == 0);
    world.add(this);
  }

  /** Records its address and token on a first disk, as {@code ratchet init} does. */
  public void issueTicket() {
    disk.ticket = DiskImage.ticketFor(address(), token);
  }

  /** Starts the server, unless it runs or the machine is dead. */
  public void start() {
    if (!dead && running() == null) {
      world.tell(this, "starts");
      powerOn();
      replayedEntropy = replayedEntropy == null ? null : replayedEntropy + 1;
      ReplicaProcess started = new ReplicaProcess(this, settings, disk);
      process = started;
      started.boot();
    }
  }

  /** Kills the process. The page cache survives. */
  public void crash() {
    world.tell(this, "crashes");
    stop(true);
  }

  public void losePower() {
    world.tell(this, "loses power");
    powerOff();
    if (world.conditions.erratic()) {
      disk.losePower(world.random);
    } else {
      disk.dropUnsynced();
    }
  }

  public void dieForGood() {
    world.tell(this, "dies for good");
    powerOff();
    dead = true;
    world.observers.forEach(observer -> observer.died(this));
  }

  public void pause() {
    world.tell(this, "is paused");
    if (!paused) {
      pausedAt = now();
      ticksAtPause = ticks();
      slewedAtPause = slewedMillis();
    }
    paused = running() != null;
  }

  public void resume() {
    if (paused && process != null) {
      world.tell(this, "is resumed");
      paused = false;
      thawedAt = now() - pausedAt >= Splits.LONG_CUT ? now() : thawedAt;
      process.runStep();
    }
  }

  /**
   * Resumes with the uptime where the pause left it, and the wall clock too unless the host sets
   * it.
   */
  public void resumeHidden(boolean setsWallClock) {
    if (paused && process != null) {
      long millis = (ticks() - ticksAtPause) / MILLISECOND;
      world.tell(this, "has an uptime that misses its pause");
      process.hideUptime(millis, slewedMillis() - slewedAtPause);
      uptimeHiddenAt = now();
      if (!setsWallClock) {
        noteClock();
        clockErrorMillis -= millis;
        hiddenPauseEndedAt = now();
      }
      resume();
    }
  }

  /** When its last pause ended that was as long as a split. */
  public long thawedAt() {
    return thawedAt;
  }

  /** When its last pause ended that its uptime missed, or -1. */
  public long uptimeHiddenAt() {
    return uptimeHiddenAt;
  }

  public long hiddenPauseEndedAt() {
    return hiddenPauseEndedAt;
  }

  public long now() {
    return world.scheduler.now();
  }

  /** Whether an operator has told its server to answer whatever it lacks. */
  public boolean ignoresLeases() {
    return replica() instanceof Replica core && core.commonUsn() == Long.MAX_VALUE;
  }

  public boolean refusesWhenCutOff() {
    return settings.refusesWhenCutOff();
  }

  /** A new token with nothing else changed, as after a live migration. */
  public void changeToken() {
    if (settings.hasTokenSource()) {
      world.tell(this, "gets a new token");
      token = world.random.nextLong();
      world.observers.forEach(observer -> observer.tokenChanged(this));
    }
  }

  /** The next start cannot rule out a revert, as with no token source. */
  public void distrustDisk() {
    disk.identity = disk.identity == null ? null : disk.identity.unproven();
  }

  /** Switches off and puts in another disk. The caller changes the token if the host would. */
  public void replaceDisk(DiskImage image) {
    powerOff();
    disk = image;
    lost(
        image.copied
            || image.identity == null
            || !settings.hasTokenSource()
            || !image.identity.address().equals(address())
            || !Arrays.equals(image.identity.token(), tokenBytes(token)));
  }

  /**
   * Ends the run for damage that the server has found, and starts the next.
   *
   * @param place how far into the journal its damage lies, from 0 to 1
   */
  public void findDamage(Set<Damage> damage, double place) {
    world.tell(this, "finds damage in: " + damage);
    stop(true);
    disk = new DamagedImage(disk, damage, place).examined();
    if (!disk.hasIdentity()) {
      lost(true);
    }
    start();
  }

  /** Replaces memory and disk with those of a snapshot, of any machine, under a new token. */
  public void resumeFrom(MemorySnapshot snapshot) {
    powerOff();
    if (used) {
      changeToken();
      lost(true);
    }
    load(snapshot);
  }

  /** Resumes one of its own snapshots, and keeps its token. */
  public void resumeUnseen(MemorySnapshot snapshot) {
    powerOff();
    lost(false);
    load(snapshot);
  }

  /**
   * Resumes one of its own snapshots as QEMU's loadvm does. The token is a counter that was saved
   * with the memory, and the kernel's randomness is replayed, so each resumption meets the same of
   * both.
   */
  public void replay(MemorySnapshot snapshot) {
    powerOff();
    changeToken();
    lost(true);
    token = snapshot.steps.getLast().token() + 1;
    replayedEntropy = snapshot.steps.getLast().entropy() * 31;
    load(snapshot);
  }

  private void load(MemorySnapshot snapshot) {
    powerOn();
    disk = snapshot.bootImage.copy();
    ReplicaProcess resumed = new ReplicaProcess(this, snapshot.settings, disk);
    process = resumed;
    resumed.resume(snapshot);
  }

  /** The disk with its page cache. */
  public DiskImage snapshotDisk() {
    return disk.copy();
  }

  /**
   * A snapshot inside the process's latest step, right after that many reads of the token or of
   * entropy, or at its end if it made fewer. Null if no process can be replayed.
   */
  public @Nullable MemorySnapshot snapshotMemory(int reads) {
    ReplicaProcess running = running();
    return running == null || !settings.hasTokenSource() ? null : running.snapshot(reads);
  }

  public long clockError() {
    return clockErrorMillis + gainedMillis();
  }

  /** The most that its wall clock has ever been fast, in milliseconds. */
  public long mostFast() {
    return Math.max(mostFast, clockError());
  }

  public long mostSlow() {
    return Math.max(mostSlow, -clockError());
  }

  private void noteClock() {
    mostFast = mostFast();
    mostSlow = mostSlow();
  }

  public void setClockError(long millis) {
    world.tell(this, "has a clock that is off by " + millis + " ms");
    noteClock();
    clockErrorMillis = millis - gainedMillis();
  }

  /** Its time service runs its wall clock and its uptime that much fast, or slow if negative. */
  public void slewClocks(int percent) {
    if (percent != slew.percent()) {
      world.tell(this, "has its clocks slewed by " + percent + "%");
      noteClock();
      slew = slew.from(now(), percent);
    }
  }

  /** The same by a fault of its hardware, which nothing on the machine can measure. */
  public void detuneClocks(int percent) {
    noteClock();
    oscillator = oscillator.from(now(), percent);
  }

  /** The microseconds that its clocks have counted. */
  long ticks() {
    return now() + slew.gained(now()) + oscillator.gained(now());
  }

  /** When its clocks will have counted so many at their present rate, or now if they have. */
  long whenTicks(long ticks) {
    return now() + timeToCount(Math.max(0, ticks - ticks()));
  }

  /** How long its clocks take to count so many microseconds, at their present rate. */
  public long timeToCount(long micros) {
    return Math.ceilDiv(100 * micros, 100 + slew.percent() + oscillator.percent());
  }

  long slewedMillis() {
    return slew.gained(now()) / MILLISECOND;
  }

  private long gainedMillis() {
    return (ticks() - now()) / MILLISECOND;
  }

  /** From now on its store flushes nothing, as if each flush were still some seconds away. */
  public void holdBackFlushes() {
    flushes = false;
  }

  /** Adds that much to each sync of this machine's journal. */
  public void slowSyncs(long micros) {
    extraSyncMicros = micros;
  }

  /** Makes each message, sync and apply keep this machine's processor busy for that long. */
  public void slowProcessor(long micros) {
    microsPerEvent = micros;
  }

  /** Its disk hangs in those places, until it is cured. */
  public void hang(Hang... places) {
    world.tell(this, "has a disk that hangs in " + List.of(places));
    hangs.addAll(List.of(places));
  }

  boolean hangsIn(Hang place) {
    return hangs.contains(place);
  }

  /** Its disk takes that long to store each file that it fetches. */
  public void slowFetches(long micros) {
    microsPerStoredFile = micros;
  }

  /** It runs for only that share of each tenth of a second, as under a host's quota. */
  public void starve(int percent) {
    world.tell(this, "runs for " + percent + "% of the time");
    processorPercent = percent;
  }

  /** When it may next run. */
  long nextSliceAt() {
    long into = now() % QUOTA_PERIOD;
    return 100 * into < processorPercent * QUOTA_PERIOD ? now() : now() - into + QUOTA_PERIOD;
  }

  /** That share of the packets to and from it is lost. */
  public void losePackets(int percent) {
    world.tell(this, "loses " + percent + "% of its packets");
    lossPercent = percent;
  }

  /** Ends its hangs, slow fetches, starvation and loss of packets. */
  public void cure() {
    hangs.clear();
    microsPerStoredFile = 0;
    fileMicrosAKilobyte = 0;
    processorPercent = 100;
    lossPercent = 0;
  }

  /** Limits the store to that many changes a second. */
  public void setApplyRate(long perSecond) {
    microsPerApplied = Scheduler.SECOND / perSecond;
  }

  /** Its store applies nothing for so long, while its journal works. */
  public void hangStore(long micros) {
    storeHangsUntil = now() + micros;
  }

  /** Its store takes so much longer to ready the layers that it has fetched. */
  public void setReadyingDelay(long micros) {
    readyingDelay = micros;
  }

  /** Files reach it so slowly, as if its host took its time. It cannot tell whose fault that is. */
  public void slowIncomingFiles(long microsAKilobyte) {
    fileMicrosAKilobyte = microsAKilobyte;
  }

  /** So many of its next fetches of layers find a file damaged. */
  public void failFetches(int count) {
    failingFetches = count;
  }

  public void setRoom(Room left) {
    if (room != left) {
      world.tell(this, "has disk room: " + left);
      room = left;
      world.observers.forEach(observer -> observer.roomChanged(this));
    }
  }

  /** A client's request. It gets no answer unless the server serves. */
  public void ask(SimRequest request) {
    if (process != null) {
      process.post(new Input.Asked(request));
    }
  }

  /** Has its process take a step, and so gives its {@link Guest} a turn. */
  public void wake() {
    if (process != null) {
      process.runStep();
    }
  }

  /** Hands over as the owner, as a server does at a drain, until its next start. */
  public void retire() {
    if (process != null) {
      process.post(new Input.Retired());
    }
  }

  public void declareGone(String address) {
    if (process != null) {
      world.tell(this, "is told by an operator that " + address + " is gone");
      process.post(new Input.DeclaredGone(address));
    }
  }

  public void readmit(String address) {
    if (process != null) {
      world.tell(this, "is told by an operator to let " + address + " back");
      process.post(new Input.Readmitted(address));
    }
  }

  public void saveAlone() {
    if (process != null) {
      world.tell(this, "is told by an operator to save alone");
      process.post(new Input.ToldToSaveAlone());
    }
  }

  void post(Input input) {
    if (process != null) {
      process.post(input);
    }
  }

  /** Has its host note the pools that are taken, as a serving server's does. */
  public void notePools() {
    if (replica() instanceof Replica core) {
      notedPools.or(
          core.ledger().claims().takenAndNext(0, PoolRange.all(settings.tuning().poolCount())));
    }
  }

  /** The pools that its host has noted, which no revert takes back. */
  public BitSet notedPools() {
    return notedPools;
  }

  public void reopen() {
    if (process != null) {
      world.tell(this, "is told by an operator to forget why it was closed");
      process.post(new Input.Reopened());
    }
  }

  /** Switches off, and does to a backup what {@code ratchet restore --whole} does. */
  public void restoreWhole(DiskImage backup, RandomGenerator random) {
    world.tell(this, "gets a restore of the whole directory");
    replaceDisk(backup.copyFiles());
    world.observers.forEach(observer -> observer.restoredWhole(disk.held));
    WholeRestore.begin(
        new ReplicaProcess(this, settings, disk).disk,
        false,
        notedPools,
        settings.tuning().poolCount(),
        timeMillis(),
        random);
    disk.sync(disk.batches.size());
  }

  public String address() {
    return settings.address();
  }

  public String site() {
    return settings.site();
  }

  public boolean hasTokenSource() {
    return settings.hasTokenSource();
  }

  public boolean hasIdentity() {
    return disk.hasIdentity();
  }

  public boolean awaitsRepair() {
    return disk.replaced != null;
  }

  /** How many bursts of events its processes have handled. */
  public long steps() {
    return steps;
  }

  public long dials() {
    return dials;
  }

  /** Whether its memory can be snapshotted. */
  public boolean records() {
    int every = world.conditions.recordEvery();
    return every > 0 && index % every == 0;
  }

  public boolean dead() {
    return dead;
  }

  public boolean isSound() {
    return serving()
        && !paused
        && room == Room.PLENTY
        && extraSyncMicros == 0
        && hangs.isEmpty()
        && processorPercent == 100
        && lossPercent == 0;
  }

  public boolean sharesStorageWith(Machine other) {
    String storage = settings.placement().storage();
    return !storage.isEmpty() && storage.equals(other.settings.placement().storage());
  }

  /** It takes effect at the next start. */
  public void place(Placement placement) {
    settings =
        new Settings(
            settings.address(),
            settings.site(),
            placement,
            settings.details(),
            settings.seeds(),
            settings.hasTokenSource(),
            settings.refusesWhenCutOff(),
            settings.tuning());
  }

  public boolean paused() {
    return paused;
  }

  /** Whether a client would get an answer. */
  public boolean serving() {
    return process != null && process.serving() && !paused && !runsUnderOldToken();
  }

  public boolean runsUnderOldToken() {
    return process != null && process.runsUnderOldToken();
  }

  /** The running core, for its status alone. */
  public @Nullable Replica replica() {
    return process == null ? null : process.replica();
  }

  /** The changes in its journal, trimmed ones included. Not to be modified. */
  public BitSet held() {
    return disk.held;
  }

  /** The clients' changes that its entries reflect. Not to be modified. */
  public BitSet entries() {
    return process == null ? new BitSet() : process.store.entries;
  }

  /** How many changes a real store would keep in memory for the write checks. */
  public long heldForWriteChecks() {
    return process == null ? 0 : process.store.unappliedTail();
  }

  public boolean appliedAll() {
    return process != null && process.store.appliedUsn() == disk.facts.size();
  }

  @Override
  public String toString() {
    return address();
  }

  static byte[] tokenBytes(long token) {
    return new ByteWriter(Long.BYTES).fixed64(token).toArray();
  }

  @Nullable ReplicaProcess running() {
    return process == null || process.ended() ? null : process;
  }

  void restartAfter(long delay, ReplicaProcess ended) {
    world.scheduler.after(
        delay,
        () -> {
          if (process == ended) {
            start();
          }
        });
  }

  /** What the kernel draws. While it is replayed, it depends only on the starts since then. */
  long entropy() {
    return replayedEntropy == null ? world.random.nextLong() : replayedEntropy;
  }

  public boolean replaysRandomness() {
    return replayedEntropy != null;
  }

  long token() {
    return token;
  }

  long timeMillis() {
    return EPOCH_MILLIS + ticks() / MILLISECOND + clockErrorMillis;
  }

  Room room() {
    return room;
  }

  boolean powered() {
    return powered;
  }

  private void lost(boolean detectable) {
    for (Observer observer : world.observers) {
      observer.lost(this, detectable);
    }
  }

  private void powerOn() {
    if (!powered) {
      powered = true;
      used = true;
      world.wires.releaseStalled();
    }
  }

  private void powerOff() {
    stop(false);
    powered = false;
    replayedEntropy = null;
  }

  private void stop(boolean closesSockets) {
    if (process != null) {
      process.kill(closesSockets);
    }
    process = null;
    paused = false;
  }
}
