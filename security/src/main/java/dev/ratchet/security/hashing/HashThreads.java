package dev.ratchet.security.hashing;

/**
 * The threads for slow hashes. Dearer hashes have fewer threads and a queue of their own, so no
 * stored value can hold up the sign-ins of accounts with ordinary ones.
 */
final class HashThreads implements AutoCloseable {
  static final long MAX_ORDINARY_MILLIS = 100;
  private static final long MAX_DEAR_MILLIS = 1000;

  private final HashQueue ordinary;
  private final HashQueue dear;
  private final HashQueue extreme;
  private final HashQueue spare;

  /** Each queue holds some seconds of work. */
  HashThreads(int cores) {
    ordinary = new HashQueue("password-", cores, 256);
    dear = new HashQueue("password-dear-", Math.ceilDiv(cores, 2), 32);
    extreme = new HashQueue("password-extreme-", 1, 4);
    spare = new HashQueue("password-spare-", 1, 1);
  }

  HashQueue ordinary() {
    return ordinary;
  }

  /** For hashes that no client waits for. Its thread's name gives it a low priority. */
  HashQueue spare() {
    return spare;
  }

  HashQueue forCost(long millis) {
    return millis <= MAX_ORDINARY_MILLIS ? ordinary : millis <= MAX_DEAR_MILLIS ? dear : extreme;
  }

  @Override
  public void close() {
    ordinary.close();
    dear.close();
    extreme.close();
    spare.close();
  }
}
