package dev.ratchet.ldap;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Change;
import dev.ratchet.model.DoubtedEntries;
import dev.ratchet.model.Format;
import dev.ratchet.model.PassedWrites;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A replica without peers, whose token, pace and session waits a test controls. */
public final class LoneReplica implements ReplicaHandle, AutoCloseable {
  static final RunId RUN = new RunId(1, 1);

  final UUID invocationId = UUID.randomUUID();
  final AtomicInteger tokenReads = new AtomicInteger();
  final BlockingQueue<SessionWaiter> waiters = new LinkedBlockingQueue<>();

  /** Held by a test to keep a network thread in its turn. */
  final Semaphore tokenGate = new Semaphore(1);

  /** Held by a test to keep writes from being saved. */
  public final Semaphore writeGate = new Semaphore(1);

  public final AtomicInteger submitted = new AtomicInteger();

  /** How far the cluster's time is ahead of this machine's clock. */
  public volatile long aheadMillis;

  volatile boolean tokenUnchanged = true;
  volatile boolean current = true;
  volatile boolean cannotServe;
  volatile long commonUsn = Long.MAX_VALUE;

  /** If it is set, the site shows everything, and only this change holds answers back. */
  volatile long doubtedUsn;

  volatile DoubtedEntries doubted = DoubtedEntries.NONE;
  volatile boolean openedForReads;
  volatile boolean siteCatchesUp;
  volatile boolean holdsWaiters;
  volatile boolean holdsCommon;

  volatile Runnable commonIsAsked = () -> {};
  volatile boolean deposed;
  volatile BiConsumer<Long, Change> journaled = (_, _) -> {};

  private final ScriptedOwner owner = new ScriptedOwner();
  private final Directory directory;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Map<Write, Change> unshown = new LinkedHashMap<>();
  private volatile PassedWrites passed = new PassedWrites();
  private int together = 1;
  private long nextId = 100_000_000;

  LoneReplica(Directory directory) {
    this.directory = directory;
  }

  @Override
  public boolean tokenUnchanged() {
    tokenGate.acquireUninterruptibly();
    tokenGate.release();
    tokenReads.incrementAndGet();
    return tokenUnchanged;
  }

  @Override
  public void submit(Write write) {
    if (deposed && write.needsOwner()) {
      write.finish(Write.Outcome.NO_OWNER);
      return;
    }
    submitted.incrementAndGet();
    thread.execute(() -> save(write));
  }

  @Override
  public ScriptedOwner owner() {
    return owner;
  }

  /** Shows the next writes only once that many are stamped, as a distant witness would. */
  void showTogether(int writes) {
    thread.execute(() -> together = writes);
  }

  private void save(Write write) {
    writeGate.acquireUninterruptibly();
    writeGate.release();
    Turn turn;
    Write.Verdict verdict;
    do {
      turn = new Turn();
      verdict = write.check(turn);
    } while (verdict instanceof Write.Verdict.Retry || verdict instanceof Write.Verdict.TooSoon);
    if (!(verdict instanceof Write.Verdict.Accept(long version, byte[] payload, _))) {
      write.finish(Write.Outcome.REFUSED);
      return;
    }
    long usn = usn();
    Change change =
        new Change(new Stamp(version, turn.timeMillis(), RUN, usn), usn - 1, false, payload);
    journaled.accept(usn, change);
    unshown.put(write, change);
    if (unshown.size() >= together) {
      directory.apply(directory.appliedUsn() + 1, List.copyOf(unshown.values())).join();
      unshown.keySet().forEach(shown -> shown.finish(Write.Outcome.SAVED));
      unshown.clear();
      together = 1;
    }
  }

  @Override
  public CompletableFuture<List<SessionToken>> shownPositions() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public SessionToken sessionToken(long usn) {
    return new SessionToken(RUN, usn, 0);
  }

  @Override
  public boolean covers(SessionToken token) {
    return token.run().equals(RUN) && token.usn() <= directory.seenUsn();
  }

  @Override
  public void await(SessionToken token, SessionWaiter waiter) {
    if (holdsWaiters) {
      waiters.add(waiter);
    } else {
      waiter.finish(false);
    }
  }

  @Override
  public UUID invocationId() {
    return invocationId;
  }

  long usn() {
    return directory.appliedUsn() + unshown.size() + 1;
  }

  @Override
  public long timeMillis() {
    return System.currentTimeMillis() + aheadMillis;
  }

  @Override
  public boolean isCurrent() {
    return current;
  }

  @Override
  public void awaitCurrent(SessionWaiter waiter) {
    waiters.add(waiter);
  }

  @Override
  public boolean isOpenedForReads() {
    return openedForReads;
  }

  @Override
  public long commonUsn() {
    commonIsAsked.run();
    return commonUsn;
  }

  @Override
  public ReadStart startRead() {
    return new ReadStart(passed, commonUsn, doubted);
  }

  /** A conditional write has passed the change, and all is common again. */
  synchronized void pass(long usn, long untilUsn) {
    passed = passed.add(usn, untilUsn);
    commonUsn = Long.MAX_VALUE;
  }

  @Override
  public void awaitCommon(long usn, SessionWaiter waiter) {
    if (holdsCommon) {
      waiters.add(waiter);
    } else {
      boolean onlyDoubt = doubtedUsn > 0 && !waiter.restsOn(doubtedUsn);
      waiter.finish(siteCatchesUp || usn <= commonUsn || onlyDoubt);
    }
  }

  @Override
  public void callRoll(boolean withDeparted, SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public void catchUp(SessionWaiter waiter) {
    refresh(waiter);
  }

  @Override
  public void refresh(SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public int format() {
    return Format.NEWEST;
  }

  @Override
  public void close() {
    thread.close();
  }

  @Override
  public void broadcast(byte[] body) {}

  @Override
  public void listen(Consumer<byte[]> listener) {}

  /** As in a real replica, a check and its stamp have one time, however long the check takes. */
  private final class Turn implements Write.Draft {
    private final long timeMillis = LoneReplica.this.timeMillis();

    @Override
    public RunId run() {
      return RUN;
    }

    @Override
    public long usn() {
      return LoneReplica.this.usn();
    }

    @Override
    public long timeMillis() {
      return timeMillis;
    }

    @Override
    public int format() {
      return LoneReplica.this.format();
    }

    @Override
    public long takeId() {
      return nextId++;
    }
  }

  @Override
  public boolean cannotServe() {
    return cannotServe;
  }
}
