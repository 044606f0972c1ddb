package dev.ratchet.archive.restore;

import java.io.IOException;

/**
 * The times that the cluster's clock is known to have shown before it went back. Any time between
 * them names two moments. A time that it only leapt over does not.
 */
final class Repeat {
  private final long untilMillis;
  private long least = Long.MAX_VALUE;
  private long latest;

  Repeat(long untilMillis) {
    this.untilMillis = untilMillis;
  }

  /** It showed the first time, and later the second. Throws once the moment has come twice. */
  void shown(long millis, long laterMillis) throws IOException {
    if (millis > laterMillis) {
      least = Math.min(least, millis);
      latest = Math.max(latest, millis);
      if (least <= untilMillis && untilMillis <= latest) {
        throw refusal(latest, laterMillis);
      }
    }
  }

  static IOException refusal(long fromMillis, long toMillis) {
    return new IOException(
        "the cluster's clock went back from %s to %s, so that time names two moments"
            .formatted(Plan.time(fromMillis), Plan.time(toMillis)));
  }
}
