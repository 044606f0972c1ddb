package dev.ratchet.store;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Two kinds of keys of former names, which no layer stores because they follow from a third. A key
 * of kind n is that byte, n numbers, a zero and one more number. The numbers of {@link #VERSIONS}
 * and of {@link #LEAVER} are the first of {@link #TAKEN}'s, so all three have one order.
 */
public final class TenureKeys implements KeyScan {
  /** A name, and each version at which it was given up. */
  public static final int VERSIONS = 1;

  /** A name and such a version, and the entry that gave it up. */
  public static final int LEAVER = 2;

  /** Those three, and the version at which the entry had taken the name. */
  public static final int TAKEN = 3;

  /**
   * Stands for the version at which a conflict took a name away, which no change did. It is not
   * among the {@link #VERSIONS}.
   */
  public static final long LOST = 0;

  private final Function<byte[], KeyScan> storedFrom;
  private int kind;
  private KeyScan stored;
  private byte[] key = Database.NONE;

  /** All the section's keys from one on, for which {@link #isDerived} holds. */
  TenureKeys(Function<byte[], KeyScan> storedFrom, byte[] from) {
    this.storedFrom = storedFrom;
    byte[] start = from.length == 0 || from[0] == 0 ? new byte[] {VERSIONS} : from;
    kind = start[0];
    stored = storedFrom.apply(source(start));
  }

  /** Whether a key of the section, or a bound, lies before all that are stored. */
  static boolean isDerived(byte[] key) {
    return key.length == 0 || Byte.toUnsignedInt(key[0]) < TAKEN;
  }

  /** The bound among the stored keys that stands for one among the derived. */
  static byte[] source(byte[] bound) {
    int zero = 1 + Long.BYTES * bound[0];
    byte[] start = Arrays.copyOf(bound, Math.min(bound.length, zero));
    start[0] = TAKEN;
    if (bound.length <= zero) {
      return start;
    } else if (bound[zero] != 0) {
      return Keys.after(start);
    }
    int end = Math.min(bound.length, zero + 1 + Long.BYTES);
    byte[] numbers = Keys.join(start, Arrays.copyOfRange(bound, zero + 1, end));
    return end < bound.length ? Keys.after(numbers) : numbers;
  }

  /** Null if the stored key gives none of that kind. */
  static byte @Nullable [] derive(int kind, byte[] stored) {
    if (stored[0] != TAKEN || (kind == VERSIONS && Keys.numberAt(stored, 1 + Long.BYTES) == LOST)) {
      return null;
    }
    int zero = 1 + Long.BYTES * kind;
    byte[] key = Arrays.copyOf(stored, zero + 1 + Long.BYTES);
    key[0] = (byte) kind;
    key[zero] = 0;
    System.arraycopy(stored, zero, key, zero + 1, Long.BYTES);
    return key;
  }

  @Override
  public boolean next() {
    while (kind < TAKEN) {
      if (!stored.next() || stored.key()[0] != TAKEN) {
        kind++;
        stored = storedFrom.apply(new byte[] {TAKEN});
      } else if (derive(kind, stored.key()) instanceof byte[] next && !Arrays.equals(next, key)) {
        key = next;
        return true;
      }
    }
    return stored.next();
  }

  @Override
  public byte[] key() {
    return kind < TAKEN ? key : stored.key();
  }

  @Override
  public byte[] value() {
    return Database.NONE;
  }
}
