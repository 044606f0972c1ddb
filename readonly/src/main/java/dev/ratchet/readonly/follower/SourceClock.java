package dev.ratchet.readonly.follower;

import dev.ratchet.platform.Suspends;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The cluster's time, as a source last told it. Any thread. */
final class SourceClock implements InstantSource {
  /** The cluster's time, and this machine's two clocks at that moment. */
  private record Told(long clusterMillis, long wallMillis, long nanos) {
    long byUptime(long nowNanos) {
      return clusterMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos);
    }

    long latest(Told now) {
      return Math.max(byUptime(now.nanos), clusterMillis + now.wallMillis - wallMillis);
    }

    /** Forgets any jump of the wall clock. It keeps {@code nanos}, so no rounding adds up. */
    Told raisedTo(long leastMillis, Told now) {
      long ranMillis = byUptime(now.nanos) - clusterMillis;
      return new Told(
          Math.max(clusterMillis, leastMillis - ranMillis), now.wallMillis - ranMillis, nanos);
    }
  }

  private final InstantSource wall;
  private final LongSupplier suspends;

  /** The uptime here is {@link System#nanoTime} with this added. */
  private volatile long suspendedNanos;

  private long suspendedAtLastAnswer;
  private volatile Told told;

  /** As {@link #set} last left it, whatever has been guessed since. */
  private volatile @Nullable Told heard;

  SourceClock() {
    this(InstantSource.system());
  }

  SourceClock(InstantSource wall) {
    this(wall, new Suspends());
  }

  SourceClock(InstantSource wall, LongSupplier suspends) {
    this.wall = wall;
    this.suspends = suspends;
    countSuspends();
    suspendedAtLastAnswer = suspendedNanos;
    told = now(wall.millis());
  }

  private Told now(long clusterMillis) {
    return new Told(clusterMillis, wall.millis(), uptime());
  }

  private long uptime() {
    return System.nanoTime() + suspendedNanos;
  }

  /** Called several times a second, so that no request pays for a native call. */
  synchronized void countSuspends() {
    suspendedNanos = Math.max(suspendedNanos, suspends.getAsLong());
  }

  /** Before any source has told the time, with the {@link #leadMillis} of an earlier run. */
  void resume(long leadMillis) {
    told = now(wall.millis() + leadMillis);
  }

  /**
   * That was said at some moment between two readings of {@link System#nanoTime}, and before or
   * after any suspend since the last answer. The time moves only as far as this proves it wrong.
   */
  synchronized void set(long clusterMillis, long earliestNanos, long latestNanos) {
    countSuspends();
    long earliest = earliestNanos + suspendedAtLastAnswer;
    long latest = latestNanos + suspendedNanos;
    suspendedAtLastAnswer = suspendedNanos;
    Told now = now(clusterMillis);
    long least = clusterMillis + TimeUnit.NANOSECONDS.toMillis(now.nanos - latest);
    long most = clusterMillis + TimeUnit.NANOSECONDS.toMillis(now.nanos - earliest);
    long own = heard != null ? told.byUptime(now.nanos) : told.latest(now);
    told = new Told(Math.max(least, Math.min(own, most)), now.wallMillis, now.nanos);
    heard = told;
  }

  /**
   * A source that lacks the time counts only as one more clock, of which the latest is safest. A
   * time that was told moves ahead only as far as this machine's clock agrees, as after a pause
   * that the host hid.
   */
  synchronized void guessed(long guessMillis) {
    countSuspends();
    Told now = now(guessMillis);
    if (heard instanceof Told sure) {
      told = told.raisedTo(Math.min(guessMillis, sure.latest(now)), now);
    } else if (guessMillis > told.latest(now)) {
      told = now;
    }
  }

  /** How far the cluster's time is ahead of this machine's. */
  long leadMillis() {
    return millis() - wall.millis();
  }

  /** Once a source has told it, no jump of the machine's clock moves it. */
  @Override
  public long millis() {
    return heard != null ? told.byUptime(uptime()) : latestMillis();
  }

  /** For how long the server may serve. A frozen machine may stop either of its clocks. */
  long latestMillis() {
    return told.latest(now(0));
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
