package dev.ratchet.replication.log;

/**
 * The times at which traffic that no client waits for moves on. A wake-up costs more than the few
 * changes that it handles, so the sync and every link's send share one.
 */
public final class Beat {
  public static final long MILLIS = 10;

  private Beat() {}

  /** The first beat after an uptime. */
  public static long after(long uptimeMillis) {
    return (Math.floorDiv(uptimeMillis, MILLIS) + 1) * MILLIS;
  }
}
