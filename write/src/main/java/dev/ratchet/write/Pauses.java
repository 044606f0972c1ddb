package dev.ratchet.write;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.model.Versions;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * Notices that this process has been frozen. Either of its clocks may show that by a jump. If
 * neither does, the wall clock is now behind, and so the other servers' changes seem to come from
 * the future. That is seen before a write can be stamped above one of them. A stall is a pause, or
 * a jump too short to tell from a busy host. Safe for any thread.
 */
public final class Pauses implements AutoCloseable {
  /** No client gives up sooner, and a busy server does not stall for so long. */
  private static final long SHORTEST_MILLIS = 1_000;

  /** By then, the connections that the kernel took during a pause have all been accepted. */
  public static final long ACCEPTING_MILLIS = 1_000;

  /** In less time than this, a site acknowledges no write without a server that has kept up. */
  private static final long SHORTEST_STALL_MILLIS = 60;

  private static final long TICK_MILLIS = 10;

  /** A missed tick. The site does not wait even for so long for a server that it has named late. */
  static final long SHORTEST_GAP_MILLIS = 2 * TICK_MILLIS;

  /** A lead is forgotten after this long, since the clock may have been slewed meanwhile. */
  private static final long LEAD_KEPT_NANOS = HOURS.toNanos(1);

  private static final System.Logger LOG = System.getLogger(Pauses.class.getName());

  /**
   * How many stalls there have been, and when the last was noticed.
   *
   * @param longOnes those that lasted for {@link Versions#GIVING_UP_MILLIS}
   */
  record Stalls(int count, int longOnes, long lastNoticedNanos, long lastLongNanos) {
    static final Stalls NONE = new Stalls(0, 0, 0, 0);
  }

  private volatile Stalls stalls = Stalls.NONE;
  private volatile OptionalLong lastGapNanos = OptionalLong.empty();
  private final InstantSource wall;
  private final LongSupplier nanos;
  private final LongFunction<Executor> timer;
  private final Thread ticker = Thread.ofPlatform().name("pauses").daemon().unstarted(this::tick);
  private volatile Runnable listener = () -> {};
  private volatile int count;
  private volatile long noticedNanos;
  private volatile long lookedMillis;
  private volatile long lookedNanos;

  /** The most by which another server's clock is known to be ahead. */
  private volatile long leadMillis;

  private long leadNanos;

  /** Something must call {@link #count} several times a second, or else {@link #watch}. */
  public Pauses(InstantSource wall, LongSupplier nanos) {
    this(wall, nanos, millis -> CompletableFuture.delayedExecutor(millis, MILLISECONDS));
  }

  /** {@code timer} puts a task off for so many milliseconds of the monotonic clock. */
  public Pauses(InstantSource wall, LongSupplier nanos, LongFunction<Executor> timer) {
    this.timer = timer;
    this.wall = wall;
    this.nanos = nanos;
    lookedMillis = wall.millis();
    lookedNanos = nanos.getAsLong();
  }

  /** Starts the thread that tells an idle server from a frozen one. */
  public Pauses watch() {
    ticker.start();
    return this;
  }

  /** The listener runs after each stall, on the thread that noticed it. */
  public void onPause(Runnable listener) {
    this.listener = listener;
  }

  /** How many pauses there have been, including one that has only just ended. */
  public int count() {
    if (unwatchedMillis(wall.millis(), nanos.getAsLong()) >= TICK_MILLIS) {
      look();
    }
    return count;
  }

  /** The monotonic clock. */
  public long nanos() {
    return nanos.getAsLong();
  }

  /** Runs a brief task once the monotonic clock has gone so far. */
  public void after(long millis, Runnable task) {
    timer.apply(millis).execute(task);
  }

  /** It does not look at the clocks, so it may lag by a few milliseconds. */
  public boolean stalledSince(long earlierNanos) {
    Stalls seen = stalls;
    return seen.count > 0 && seen.lastNoticedNanos - earlierNanos >= 0;
  }

  /** Whether a client may have given a write up in a stall since then. */
  public boolean stalledLongSince(long earlierNanos) {
    Stalls seen = stalls();
    return seen.longOnes > 0 && seen.lastLongNanos - earlierNanos >= 0;
  }

  /** It includes one that has only just ended. */
  Stalls stalls() {
    var _ = count();
    return stalls;
  }

  /** When the last gap ended that was too short for a stall, as of {@link #stalls}. */
  OptionalLong lastGapNanos() {
    return lastGapNanos;
  }

  /** Whether a pause was noticed within that time. */
  public boolean noticedWithin(long millis) {
    return count() > 0 && nanos.getAsLong() - noticedNanos < MILLISECONDS.toNanos(millis);
  }

  /** Whether a pause was noticed at or after that reading of the monotonic clock. */
  public boolean noticedSince(long earlierNanos) {
    return count() > 0 && noticedNanos - earlierNanos >= 0;
  }

  /** Takes note of the time at which a change that has just arrived was made. */
  public void changeMadeAt(long originMillis) {
    // The last look is never later than now, and saves nearly every change a read of the clock.
    if (originMillis - lookedMillis > leadMillis + SHORTEST_MILLIS / 2) {
      compareWith(originMillis);
    }
  }

  private synchronized void compareWith(long originMillis) {
    look();
    long lead = originMillis - lookedMillis;
    if (lead - leadMillis >= SHORTEST_MILLIS) {
      notice("another server's clock is " + lead + " ms ahead");
      leadMillis = lead;
      leadNanos = lookedNanos;
    }
  }

  private synchronized void look() {
    long nowMillis = wall.millis();
    long nowNanos = nanos.getAsLong();
    long gap = unwatchedMillis(nowMillis, nowNanos);
    if (gap >= SHORTEST_MILLIS) {
      notice("its clock jumped by " + gap + " ms");
    } else if (gap >= SHORTEST_STALL_MILLIS) {
      stalled(gap >= Versions.GIVING_UP_MILLIS);
    } else if (gap >= SHORTEST_GAP_MILLIS) {
      lastGapNanos = OptionalLong.of(nowNanos);
    }
    long stepped = nowMillis - lookedMillis - (nowNanos - lookedNanos) / 1_000_000;
    if (stepped >= SHORTEST_MILLIS || nowNanos - leadNanos > LEAD_KEPT_NANOS) {
      leadMillis = 0;
    }
    lookedMillis = nowMillis;
    lookedNanos = nowNanos;
  }

  private long unwatchedMillis(long nowMillis, long nowNanos) {
    return Math.max(nowMillis - lookedMillis, (nowNanos - lookedNanos) / 1_000_000);
  }

  /** The count goes up first: a thread that finds a recent look must find its result too. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  private void notice(String sign) {
    noticedNanos = nanos.getAsLong();
    count++;
    stalled(true);
    LOG.log(
        System.Logger.Level.INFO,
        "this server may have been frozen, as " + sign + "; writes that were waiting are refused");
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
  private void stalled(boolean forLong) {
    long now = nanos();
    stalls =
        forLong
            ? new Stalls(stalls.count + 1, stalls.longOnes + 1, now, now)
            : new Stalls(stalls.count + 1, stalls.longOnes, now, stalls.lastLongNanos);
    listener.run();
  }

  private void tick() {
    try {
      while (true) {
        Thread.sleep(TICK_MILLIS);
        look();
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    ticker.interrupt();
  }
}
