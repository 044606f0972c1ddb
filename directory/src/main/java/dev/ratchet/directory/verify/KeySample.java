package dev.ratchet.directory.verify;

import dev.ratchet.store.Keys;
import java.util.function.LongPredicate;

/**
 * The entries whose index keys a comparison looks up. That costs a seek for each key, many times
 * all else that it does for an entry, so the entries of a large directory take turns.
 *
 * @param turn any number picks one share of the entries, and a negative one picks all
 */
public record KeySample(long turn) {
  public static final KeySample ALL = new KeySample(-1);

  private static final int MIN_ENTRIES = 2048;
  private static final int MAX_SHARES = 256;

  /** In a directory of that size, the keys of one entry in so many are looked up. */
  public int shares(long entries) {
    return turn < 0 ? 1 : Integer.highestOneBit(Math.clamp(entries / MIN_ENTRIES, 1, MAX_SHARES));
  }

  LongPredicate among(long entries) {
    int shares = shares(entries);
    return id -> Math.floorMod(Keys.hash(Keys.number(id)), shares) == Math.floorMod(turn, shares);
  }
}
