package dev.ratchet.directory.search;

import dev.ratchet.store.Keys;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** Finds the last keys of a range of an index by bisection, since layers are read only upward. */
final class LastKeys {
  private LastKeys() {}

  /**
   * Some of the last keys in [from, to) with none left out, in order. Empty only if it has none.
   *
   * @param firstKeys gives a range's first {@code limit} keys
   */
  static List<byte[]> of(
      byte[] from, byte[] to, int limit, BiFunction<byte[], byte[], List<byte[]>> firstKeys) {
    List<byte[]> keys = firstKeys.apply(from, to);
    byte[] end = to;
    while (keys.size() == limit) {
      byte[] middle = middle(keys.getLast(), end);
      List<byte[]> upper = firstKeys.apply(middle, end);
      if (upper.isEmpty()) {
        end = middle;
      } else {
        keys = upper;
      }
    }
    return keys;
  }

  /** At or above {@code low}, as long as it, and below {@code high}. */
  private static byte[] middle(byte[] low, byte[] high) {
    byte[] mean = number(low).add(number(high)).shiftRight(1).toByteArray();
    return Arrays.copyOfRange(mean, 1, 1 + low.length);
  }

  /** The leading one keeps the key's leading zeros. */
  private static BigInteger number(byte[] key) {
    return new BigInteger(Keys.join(new byte[] {1}, Arrays.copyOf(key, Keys.MAX_INDEX_KEY_BYTES)));
  }
}
