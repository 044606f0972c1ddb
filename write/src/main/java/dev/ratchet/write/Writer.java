package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Change;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.RunId;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The directory's write path for one run. */
public final class Writer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Writer.class.getName());
  private static final int CHANGES_BETWEEN_TRIMS = 256;
  private static final int MOST_CHANGES_BETWEEN_TRIMS = 4096;

  private static final int BYTES_BETWEEN_TRIMS = 4 << 20;

  /** Beyond it the tail is dropped, and writes start again once all of it is shown. */
  private static final long MOST_TAIL_BYTES = 32 << 20;

  private record Held(WriteJob job, CompletableFuture<?> catchUp) {}

  private final Directory directory;
  private final ReplicaHandle replica;
  private final Predicate<AttributeType> secret;
  private final Tail tail = new Tail();
  private final Unshown.Intended intended = new Unshown.Intended();
  private final UndecidedWrites undecided = new UndecidedWrites();
  private volatile long lastStampedUsn;
  private final Pauses pauses;
  private final DynamicGroups dynamicGroups;
  private final MemberHints hints = new MemberHints();
  private final LargeWritePace largeWrites = new LargeWritePace(System::nanoTime);
  private final EntryTurns turns = new EntryTurns();
  private final LateWrites lateWrites;
  private final Departures departures;
  private final RivalWrites rivals;
  private final Queue<Held> held = new ConcurrentLinkedQueue<>();
  private final Object startingHeld = new Object();
  private final Numbers numbers;
  private final Forgetting forgetting;
  private final Chores chores;

  /** The attempts that have read the directory and may yet be checked against the tail. */
  private final Set<Attempt> unchecked = ConcurrentHashMap.newKeySet();

  /** Apart, so that a huge write does not hold up those that merely lost a race. */
  private final ExecutorService bulkThreads;

  private final ExecutorService retryThreads;
  private final AtomicInteger unfinished = new AtomicInteger();
  private long latestDate;
  private long trimAtUsn;
  private long trimAtBytes;
  private volatile boolean refusing;
  private volatile String serverName = "";

  /** Values of {@code secret} attributes never merge. */
  public Writer(Directory directory, ReplicaHandle replica, Predicate<AttributeType> secret) {
    this(directory, replica, secret, new Pauses(wallClock(replica), System::nanoTime).watch());
  }

  public Writer(
      Directory directory, ReplicaHandle replica, Predicate<AttributeType> secret, Pauses pauses) {
    this(directory, replica, secret, pauses, Writer::threads);
  }

  /** {@code pools} makes a pool of threads for a name. */
  public Writer(
      Directory directory,
      ReplicaHandle replica,
      Predicate<AttributeType> secret,
      Pauses pauses,
      Function<String, ExecutorService> pools) {
    bulkThreads = pools.apply("write-bulk-");
    retryThreads = pools.apply("write-retry-");
    this.secret = secret;
    this.directory = directory;
    dynamicGroups = new DynamicGroups(directory);
    this.replica = replica;
    this.pauses = pauses;
    this.lateWrites = new LateWrites(pauses, replica, directory);
    this.departures = new Departures(directory, replica, pauses, lateWrites, secret);
    this.rivals = new RivalWrites(new RivalKeys(directory));
    this.numbers = new Numbers(directory);
    this.forgetting = new Forgetting(replica);
    this.chores = new Chores(this, directory, replica);
  }

  /** A pause that this machine's clocks hid shows when its peers put the time right. */
  private static InstantSource wallClock(ReplicaHandle replica) {
    return () -> Instant.ofEpochMilli(Math.max(System.currentTimeMillis(), replica.timeMillis()));
  }

  /**
   * Starts a write. A small one reads the directory on the calling thread. The result usually
   * completes on the replica's thread, and never exceptionally.
   */
  public CompletableFuture<WriteResult> write(
      ParsedWrite update, WriteOptions options, WriteGuard guard) {
    WriteJob job = new WriteJob(directory, pauses, update, options, guard);
    long bytes = valueBytes(update);
    long waitNanos = bytes < LargeWritePace.LARGE_BYTES ? 0 : largeWrites.takeTurn(bytes);
    if (waitNanos > 0) {
      CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> startAside(job));
    } else if (WriteEffort.isSlight(job, directory)) {
      start(job);
    } else {
      startAside(job);
    }
    List<Long> returning = update.returning();
    if (!returning.isEmpty()) {
      return job.result().whenComplete((_, _) -> returning.forEach(chores::undeleted));
    }
    return options.treeDelete() ? chores.treeDeletes.afterSteps(job) : job.result();
  }

  CompletableFuture<WriteResult> writeOwn(OwnOperation operation, WriteOptions options) {
    WriteJob job = new WriteJob(directory, pauses, operation, options);
    startAside(job);
    return job.result();
  }

  /** What the history is to call this server. */
  public void nameServer(String name) {
    serverName = name;
  }

  String serverName() {
    return serverName;
  }

  /** Once, when the server begins to serve. */
  public void startChores() {
    chores.start();
  }

  TreeDeletes treeDeletes() {
    return chores.treeDeletes;
  }

  Chores chores() {
    return chores;
  }

  /** The core calls this on the replica's thread for each change that enters the unapplied tail. */
  public void journaled(long usn, Change change) {
    if (!change.control()) {
      latestDate = Math.max(latestDate, change.stamp().timeMillis());
      chores.repairs.journaled(usn, change);
      pauses.changeMadeAt(change.stamp().timeMillis());
      lateWrites.journaled(usn, change);
      rivals.journaled(change, replica.timeMillis());
      if (change.weight() >= LargeWritePace.LARGE_BYTES && !tail.expects(change)) {
        largeWrites.arrived(change.weight());
      }
      tail.add(usn, change);
      if (usn >= trimAtUsn || tail.bytes() >= trimAtBytes) {
        // A trim passes over all that is kept, so a long tail is trimmed less often.
        trimAtUsn =
            usn
                + Math.max(
                    CHANGES_BETWEEN_TRIMS,
                    Math.min(usn - directory.appliedUsn(), MOST_CHANGES_BETWEEN_TRIMS));
        trim(usn);
      }
    }
  }

  /** The same for a backlog's changes up to a USN. Writes are checked again once it is applied. */
  public void journaledInBulk(long lastUsn) {
    lateWrites.journaledInBulk(lastUsn);
    rivals.forget(replica.timeMillis());
    tail.addInBulk(lastUsn);
  }

  public Departures departures() {
    return departures;
  }

  public Pauses pauses() {
    return pauses;
  }

  /** From now on a write is told that the server is stopping, so that its client goes elsewhere. */
  public void refuseWrites() {
    refusing = true;
  }

  /** Whether the replica has a write that is not answered yet. */
  public boolean hasUnfinishedWrites() {
    return unfinished.get() > 0;
  }

  public void takeWritesAgain() {
    refusing = false;
  }

  @Override
  public void close() {
    pauses.close();

    chores.stop();
    bulkThreads.shutdown();
    retryThreads.shutdown();
  }

  Directory directory() {
    return directory;
  }

  long timeMillis() {
    return replica.timeMillis();
  }

  Reads newReads() {
    return newReads(WriteOptions.NONE, Condition.NONE);
  }

  Reads newReads(WriteJob job) {
    return newReads(job.options(), Condition.of(job, secret));
  }

  private Reads newReads(WriteOptions options, Condition condition) {
    // The owner's changes have an origin of their own, which has said nothing as far as is known.
    Supplier<RunId> origin =
        () -> options.needsOwner() ? RunId.IMPORT : replica.sessionToken(0).run();
    return new Reads(
        directory,
        dynamicGroups,
        hints,
        new Stamping(replica.format(), secret, forgetting, origin, condition),
        options.requester());
  }

  Numbers numbers() {
    return numbers;
  }

  LateWrites lateWrites() {
    return lateWrites;
  }

  RivalWrites rivals() {
    return rivals;
  }

  Tail tail() {
    return tail;
  }

  Unshown.Intended intended() {
    return intended;
  }

  UndecidedWrites undecided() {
    return undecided;
  }

  /**
   * Returns the {@link Provenance#leadMillis} of a write of that date. For the replica's thread.
   */
  long noteDate(long millis) {
    latestDate = Math.max(latestDate, millis);
    return latestDate - millis;
  }

  void stamped(long usn) {
    lastStampedUsn = usn;
  }

  /** The USN of the last write that this server has made. It may not be shown yet. */
  public long lastStampedUsn() {
    return lastStampedUsn;
  }

  void release(Attempt attempt) {
    unchecked.remove(attempt);
  }

  void finished() {
    unfinished.decrementAndGet();
  }

  /** The caller may be the replica's thread, which must not read what the write will. */
  void startAside(WriteJob job) {
    execute(retryThreads, job, () -> startWhereFit(job));
  }

  private void startWhereFit(WriteJob job) {
    if (!job.hasTurn() && WriteEffort.crowdedTarget(job, directory) instanceof Entry target) {
      turns.take(target.id(), job.result(), () -> startInTurn(job));
    } else if (WriteEffort.isBulky(job, directory)) {
      execute(bulkThreads, job, () -> start(job));
    } else {
      start(job);
    }
  }

  /** Such writes start again in their order, since one that is passed counts as overtaken. */
  void startAfter(CompletableFuture<?> catchUp, WriteJob job) {
    held.add(new Held(job, catchUp));
    var _ = catchUp.thenRun(() -> execute(retryThreads, job, this::startHeld));
  }

  private void startHeld() {
    synchronized (startingHeld) {
      while (held.peek() instanceof Held(WriteJob job, var catchUp) && catchUp.isDone()) {
        held.remove();
        if (job.mayTryAgain()) {
          run(job, () -> startWhereFit(job));
        } else {
          job.refused(
              ResultCode.BUSY, "this server is catching up with its site; nothing was written");
        }
      }
    }
  }

  private void startInTurn(WriteJob job) {
    if (job.beginTurn()) {
      startAside(job);
    } else {
      job.refused(
          ResultCode.BUSY, "too many writes to this entry are waiting; nothing was written");
    }
  }

  private static void execute(ExecutorService threads, WriteJob job, Runnable step) {
    try {
      threads.execute(() -> run(job, step));
    } catch (RejectedExecutionException e) {
      stopping(job);
    }
  }

  private static void run(WriteJob job, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      failed(job, e);
    }
  }

  private void start(WriteJob job) {
    Attempt attempt = new Attempt(this, job);
    unchecked.add(attempt);
    try {
      attempt.prepare();

    } catch (RuntimeException e) {
      release(attempt);
      failed(job, e);
      return;
    }
    if (refusing) {
      release(attempt);
      stopping(job);
    } else {
      unfinished.incrementAndGet();
      attempt.enters(RequestStage.WRITE_QUEUE);
      replica.submit(attempt);
    }
  }

  private static void failed(WriteJob job, RuntimeException cause) {
    if (cause instanceof StoreClosedException) {
      stopping(job);
    } else {
      job.refused(failure(job, cause));
    }
  }

  /** A fault in one write's check must not stop the server. */
  static Refusal failure(WriteJob job, RuntimeException cause) {
    if (cause instanceof BusyEntryException e) {
      return Refusal.of(ResultCode.BUSY, e.reason());
    }
    LOG.log(System.Logger.Level.ERROR, "could not check a write to " + job.update().dn(), cause);
    return Refusal.of(ResultCode.OTHER, "internal error; nothing was written");
  }

  private static void stopping(WriteJob job) {
    job.refused(ResultCode.UNAVAILABLE, "the server is stopping; nothing was written");
  }

  /** An attempt that joins after the applied USN is read here reads one at least as high. */
  private void trim(long lastUsn) {
    long needed = directory.appliedUsn();
    for (Attempt attempt : unchecked) {
      needed = Math.min(needed, attempt.basisUsn());
    }
    tail.trim(needed);
    if (tail.bytes() > MOST_TAIL_BYTES) {
      tail.addInBulk(lastUsn);
      tail.trim(lastUsn);
    }
    trimAtBytes = tail.bytes() + BYTES_BETWEEN_TRIMS;
  }

  static long valueBytes(ParsedWrite update) {
    long bytes = 0;
    for (Mod mod : update.mods()) {
      for (byte[] value : mod.values()) {
        bytes += value.length;
      }
    }
    return bytes;
  }

  /** The front end bounds the requests in flight, and so the queue. */
  private static ExecutorService threads(String name) {
    ThreadFactory named = Thread.ofPlatform().name(name, 0).daemon().factory();
    var pool =
        new ThreadPoolExecutor(2, 2, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), named);
    // A thread inherits its starter's priority, and the first caller may have a low one.
    pool.prestartAllCoreThreads();
    return pool;
  }
}
