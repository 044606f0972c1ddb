package dev.ratchet.replication.port;

/**
 * Sizes and periods with safe defaults. No promise depends on their values.
 *
 * @param retentionMillis how long the journal keeps a change; trims are tried ten times as often
 * @param summaryEveryChanges bounds the replay at a start
 * @param poolSize IDs in a pool; it and {@code poolCount} must be the same on every server
 * @param bulkBacklog changes behind from which a server at its gate fetches layers, and a pull
 *     needs one of the source's bulk slots however little they weigh
 * @param healBacklog changes behind from which a serving site fetches layers
 * @param bulkBytesPerSecond a serving source's budget for all bulk pulls together
 * @param probationMillis how long a clone is spared witness and voter duty for older servers
 * @param voterPatienceMillis how long a voter may be silent before it is replaced
 * @param expiryMillis how long a clone may be silent before it leaves the topology
 */
public record Tuning(
    long retentionMillis,
    int summaryEveryChanges,
    int poolSize,
    int poolCount,
    int bulkBacklog,
    long healBacklog,
    int bulkSlots,
    long bulkBytesPerSecond,
    long probationMillis,
    long voterPatienceMillis,
    long expiryMillis,
    Timing timing) {

  /** Pools start here. With the default sizes they end just under 2^31. */
  public static final long ID_FLOOR = 100_000_000;

  public static final Tuning DEFAULT =
      new Tuning(
          6 * 3_600_000,
          20_000,
          2048,
          999_000,
          10_000,
          100_000,
          2,
          128L << 20,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  /** A site with more changes than this to send after a cut goes on saving alone meanwhile. */
  public int longBacklog() {
    return bulkBacklog / 4;
  }

  public Tuning withRetentionMillis(long millis) {
    return with(millis, expiryMillis);
  }

  public Tuning withExpiryMillis(long millis) {
    return with(retentionMillis, millis);
  }

  private Tuning with(long retention, long expiry) {
    return new Tuning(
        retention,
        summaryEveryChanges,
        poolSize,
        poolCount,
        bulkBacklog,
        healBacklog,
        bulkSlots,
        bulkBytesPerSecond,
        probationMillis,
        voterPatienceMillis,
        expiry,
        timing);
  }
}
