package dev.ratchet.replication.link;

/**
 * The rule by which a server is found to lag: it falls far behind its peers for three periods in a
 * row. It keeps up again after ten good ones, since it may do better only for having shed its load.
 */
public final class Lag {
  public static final long PERIOD_MILLIS = 1000;

  private static final int FACTOR = 4;
  private static final int PERIODS_TO_LEAVE = 3;
  private static final int PERIODS_TO_RETURN = 10;

  private final int periodsToReturn;
  private boolean lags;
  private int contraryPeriods;

  public Lag() {
    this(PERIODS_TO_RETURN);
  }

  private Lag(int periodsToReturn) {
    this.periodsToReturn = periodsToReturn;
  }

  /** Ends as quickly as it begins, since a slow server keeps its clients, and so its load. */
  public static Lag forClients() {
    return new Lag(PERIODS_TO_LEAVE);
  }

  /** Whether one amount is so much less than another that chance does not explain it. */
  public static boolean isFarBelow(long amount, long other) {
    return FACTOR * amount < other;
  }

  public void endPeriod(boolean farBehind) {
    contraryPeriods = farBehind == lags ? 0 : contraryPeriods + 1;
    if (contraryPeriods == (lags ? periodsToReturn : PERIODS_TO_LEAVE)) {
      contraryPeriods = 0;
      lags = farBehind;
    }
  }

  public boolean lags() {
    return lags;
  }
}
