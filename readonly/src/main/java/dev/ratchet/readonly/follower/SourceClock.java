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

  void set(long clusterMillis) {
    told = now(clusterMillis);
  }

  /** How far the cluster's time is ahead of this machine's. */
  long leadMillis() {
    return millis() - wall.millis();
  }

  /** As on a full server, no jump of the machine's clock moves it. */
  @Override
  public long millis() {
    Told last = told;
    return last.clusterMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.nanos);
  }

  /** For how long the server may serve. A frozen machine may stop either of its clocks. */
  long latestMillis() {
    Told last = told;
    return Math.max(millis(), last.clusterMillis + wall.millis() - last.wallMillis);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
