package dev.ratchet.readonly.follower;

import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** The cluster's time, as a source last told it. Any thread. */
final class SourceClock implements InstantSource {
  /** The cluster's time, and this machine's two clocks at that moment. */
  private record Told(long clusterMillis, long wallMillis, long nanos) {}

  private volatile Told told = now(System.currentTimeMillis());

  private static Told now(long clusterMillis) {
    return new Told(clusterMillis, System.currentTimeMillis(), System.nanoTime());
  }

  void set(long clusterMillis) {
    told = now(clusterMillis);
  }

  /** How far the cluster's time is ahead of this machine's. */
  long leadMillis() {
    return millis() - System.currentTimeMillis();
  }

  /** A frozen machine may stop either of its clocks, so the one that has gone further counts. */
  @Override
  public long millis() {
    Told last = told;
    return last.clusterMillis
        + Math.max(
            System.currentTimeMillis() - last.wallMillis,
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - last.nanos));
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }
}
