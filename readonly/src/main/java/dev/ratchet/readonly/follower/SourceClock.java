package dev.ratchet.readonly.follower;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** The cluster's time, as a source last told it. Any thread. */
final class SourceClock implements InstantSource {
  /** The cluster's time, and this machine's two clocks at that moment. */
  private record Told(long clusterMillis, long wallMillis, long nanos) {}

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

  /** {@code toldNanos} is the latest moment, by this machine's uptime, at which that was said. */
  void set(long clusterMillis, long toldNanos) {
    Told now = now(clusterMillis);
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(now.nanos - toldNanos);
    told = new Told(clusterMillis + ageMillis, now.wallMillis, now.nanos);
    heard = true;
  }

  /** How far the cluster's time is ahead of this machine's. */
  long leadMillis() {
    return millis() - wall.millis();
  }

  /** Once a source has told it, no jump of the machine's clock moves it. */
  @Override
  public long millis() {
    return heard ? byUptime() : latestMillis();
  }

  private long byUptime() {
    Told last = told;
    return last.clusterMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.nanos);
  }

  /** For how long the server may serve. A frozen machine may stop either of its clocks. */
  long latestMillis() {
    Told last = told;
    return Math.max(byUptime(), last.clusterMillis + wall.millis() - last.wallMillis);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
