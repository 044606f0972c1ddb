package dev.ratchet.store.layer;

/**
 * How keys are cut into tokens. A page's first key lies in the part's directory. Each later one has
 * a <i>kind</i>: how many bytes it shares with the key before, and flags for what follows. Then
 * comes the kind of its value, and the value.
 */
final class KeyTokens {
  /** The first byte that differs, as its rise. */
  static final int RISE = 1;

  /** The further bytes, as a text or as a blob. */
  static final int TEXT = 2;

  static final int BLOB = 4;

  /** The last eight bytes, as a number or as its distance from the key before. */
  static final int NUMBER = 8;

  static final int GAP = 16;
  static final int FLAG_BITS = 5;

  // The kinds of value.
  static final int NO_VALUE = 0;
  static final int TEXT_VALUE = 1;
  static final int BLOB_VALUE = 2;

  /** A count and so many varints, as a list of IDs is stored. */
  static final int LIST_VALUE = 3;

  /** The same, where the key's last eight bytes are the upper bits of the first number. */
  static final int RANGE_LIST_VALUE = 4;

  static final int RANGE_BITS = 16;
  static final int MAX_LIST_LENGTH = 1 << RANGE_BITS;

  // The columns of numbers.
  static final int KINDS = 0;
  static final int BLOBS = 1;
  static final int NUMBERS = 2;
  static final int GAPS = 3;
  static final int VALUE_KINDS = 4;
  static final int LIST_LENGTHS = 5;
  static final int LIST_STARTS = 6;
  private static final int FIRST_LIST_GAPS = 7;
  private static final int FIRST_RISES = FIRST_LIST_GAPS + RANGE_BITS + 2;

  /** A column of texts. */
  static final int VALUES = 0;

  private static final int MAX_PLACE = 63;

  private KeyTokens() {}

  /** Longer lists have smaller gaps. */
  static int listGaps(int length) {
    return FIRST_LIST_GAPS + BitWriter.width(length);
  }

  static int rises(int place) {
    return FIRST_RISES + Math.min(place, MAX_PLACE);
  }

  /** The column of the texts that begin at this place in their keys. */
  static int texts(int place) {
    return VALUES + 1 + Math.min(place, MAX_PLACE);
  }

  /** 0 for a key that is too short to end in a number. */
  static long lastNumber(byte[] key, int length) {
    return length < Long.BYTES ? 0 : (long) Hashes.LONGS.get(key, length - Long.BYTES);
  }
}
