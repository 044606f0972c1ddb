package dev.ratchet.security;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts wrong passwords and grace sign-ins in this server's memory, so that a bind never waits for
 * a write. Only different wrong passwords count: a phone that repeats an old one guesses nothing.
 * The counts belong to one stored password, and so end when it is changed on any server.
 */
final class Lockout {
  /** At most some tens of megabytes. Past it, the accounts that are not locked are forgotten. */
  private static final int MAX_ACCOUNTS = 100_000;

  private static final int MAX_GUESSES = 1000;

  private static final class Counts {
    final byte[] password;
    final Map<PasswordPool.Fingerprint, Long> guessTimes = new HashMap<>();
    long lockedUntil;
    long graceUsed;

    Counts(byte[] password) {
      this.password = password;
    }
  }

  private final Map<Long, Counts> accounts = new ConcurrentHashMap<>();

  boolean locked(long id, byte[] stored, long now) {
    Counts counts = accounts.get(id);
    if (counts == null) {
      return false;
    }
    synchronized (counts) {
      return now < counts.lockedUntil && Arrays.equals(counts.password, stored);
    }
  }

  /** Returns true if this failure locks the account. */
  boolean failed(long id, byte[] stored, PasswordPool.Fingerprint guess, Policy policy, long now) {
    Counts counts = counts(id, stored, now);
    synchronized (counts) {
      if (policy.failureWindowMillis() > 0) {
        counts.guessTimes.values().removeIf(time -> now - time > policy.failureWindowMillis());
      }
      counts.guessTimes.put(guess, now);
      if (counts.guessTimes.size() < Math.min(policy.maxFailures(), MAX_GUESSES)) {
        return false;
      }
      counts.guessTimes.clear();
      counts.lockedUntil =
          policy.lockoutMillis() == 0 ? Account.NEVER : now + policy.lockoutMillis();
      return true;
    }
  }

  void succeeded(long id) {
    Counts counts = accounts.get(id);
    if (counts != null) {
      synchronized (counts) {
        counts.guessTimes.clear();
        if (counts.graceUsed == 0 && counts.lockedUntil == 0) {
          accounts.remove(id, counts);
        }
      }
    }
  }

  /** The lock is now in the entry, where an administrator can lift it. */
  void lockSaved(long id) {
    accounts.remove(id);
  }

  /** Takes a grace sign-in and returns how many are left, which is negative if there was none. */
  long useGrace(long id, byte[] stored, Policy policy, long now) {
    Counts counts = counts(id, stored, now);
    synchronized (counts) {
      return policy.graceSignIns() - ++counts.graceUsed;
    }
  }

  private Counts counts(long id, byte[] stored, long now) {
    if (accounts.size() >= MAX_ACCOUNTS) {
      accounts.values().removeIf(counts -> counts.lockedUntil <= now);
    }
    return accounts.compute(
        id,
        (_, old) -> old != null && Arrays.equals(old.password, stored) ? old : new Counts(stored));
  }
}
