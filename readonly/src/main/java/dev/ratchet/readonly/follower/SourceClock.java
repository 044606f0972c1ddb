package dev.ratchet.readonly.follower;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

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
  }

  private final InstantSource wall;
  private volatile Told told;
  private volatile boolean heard;

  SourceClock() {
    this(InstantSource.system());
  }

  SourceClock(InstantSource wall) {
    this.wall = wall;
    told = now(wall.millis());
  }

  private Told now(long clusterMillis) {
    return new Told(clusterMillis, wall.millis(), System.nanoTime());
  }

  /** Before any source has told the time, with the {@link #leadMillis} of an earlier run. */
  void resume(long leadMillis) {
    told = now(wall.millis() + leadMillis);
  }

  /**
   * That was said at some moment between two uptimes of this machine. The time moves only as far as
   * this proves it wrong.
   */
  void set(long clusterMillis, long earliestNanos, long latestNanos) {
    Told now = now(clusterMillis);
    long least = clusterMillis + TimeUnit.NANOSECONDS.toMillis(now.nanos - latestNanos);
    long most = clusterMillis + TimeUnit.NANOSECONDS.toMillis(now.nanos - earliestNanos);
    long own = heard ? told.byUptime(now.nanos) : told.latest(now);
    told = new Told(Math.max(least, Math.min(own, most)), now.wallMillis, now.nanos);
    heard = true;
  }

  /** A source that lacks the time counts only as one more clock, of which the latest is safest. */
  void guessed(long guessMillis) {
    if (!heard && guessMillis > millis()) {
      told = now(guessMillis);
    }
  }

  /** How far the cluster's time is ahead of this machine's. */
  long leadMillis() {
    return millis() - wall.millis();
  }

  /** Once a source has told it, no jump of the machine's clock moves it. */
  @Override
  public long millis() {
    return heard ? told.byUptime(System.nanoTime()) : latestMillis();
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
