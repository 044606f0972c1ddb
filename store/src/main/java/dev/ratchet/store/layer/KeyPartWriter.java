package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/** Writes one {@link KeyPart}. See {@link KeyTokens}. */
final class KeyPartWriter {
  static final int KEYS_A_PAGE = 96;

  private static final int MAX_KEYS = 1 << 16;

  /** A larger one is most likely between the IDs of two runs, which repeat where gaps do not. */
  private static final long MAX_GAP = 1 << 24;

  private final BlockOutput file;
  private final PartEncoder tokens;
  private final BloomFilter filter = new BloomFilter();

  /** For each page, its first key and its number of keys. */
  private final ByteWriter pages = new ByteWriter();

  private final byte[] firstKey;
  private int keys;
  private int keysInPage;

  KeyPartWriter(BlockOutput file, byte[] firstKey) {
    this.file = file;
    this.firstKey = firstKey.clone();
    tokens = new PartEncoder(file);
  }

  void add(ByteWriter previous, byte[] key, int filtered, byte[] value) {
    if (keysInPage == KEYS_A_PAGE || tokens.pageIsFull()) {
      endPage();
    }
    if (keysInPage++ == 0) {
      pages.bytes(key);
      tokens.charge(key.length);
    } else {
      encodeKey(previous, key, filtered < key.length && key.length >= Long.BYTES);
    }
    encodeValue(key, value);
    if (filtered > 0) {
      filter.add(Hashes.of(key, 0, filtered));
    }
    keys++;
  }

  private void encodeKey(ByteWriter previous, byte[] key, boolean numbered) {
    int stem = numbered ? key.length - Long.BYTES : key.length;
    int shared =
        Math.min(stem, Arrays.mismatch(previous.array(), 0, previous.size(), key, 0, key.length));
    boolean rises = shared < stem && shared < previous.size();
    int rest = rises ? shared + 1 : shared;
    long number = KeyTokens.lastNumber(key, key.length);
    long gap = number - KeyTokens.lastNumber(previous.array(), previous.size());
    int middle =
        rest == stem ? 0 : stem - rest <= TextColumn.MAX_BYTES ? KeyTokens.TEXT : KeyTokens.BLOB;
    int end =
        !numbered ? 0 : rest == stem && gap > 0 && gap < MAX_GAP ? KeyTokens.GAP : KeyTokens.NUMBER;
    tokens.number(
        KeyTokens.KINDS,
        (long) shared << KeyTokens.FLAG_BITS | (rises ? KeyTokens.RISE : 0) | middle | end);
    if (rises) {
      tokens.number(KeyTokens.rises(shared), (key[shared] - previous.array()[shared]) & 0xFF);
    }
    if (middle == KeyTokens.TEXT) {
      tokens.text(KeyTokens.texts(rest), key, rest, stem);
    } else if (middle == KeyTokens.BLOB) {
      tokens.blob(KeyTokens.BLOBS, Arrays.copyOfRange(key, rest, stem));
    }
    if (end == KeyTokens.GAP) {
      tokens.number(KeyTokens.GAPS, gap);
    } else if (end == KeyTokens.NUMBER) {
      tokens.number(KeyTokens.NUMBERS, number);
    }
  }

  private void encodeValue(byte[] key, byte[] value) {
    if (value.length == 0) {
      tokens.number(KeyTokens.VALUE_KINDS, KeyTokens.NO_VALUE);
    } else if (isList(value)) {
      encodeList(KeyTokens.lastNumber(key, key.length), new ByteReader(value));
    } else if (value.length <= TextColumn.MAX_BYTES) {
      tokens.number(KeyTokens.VALUE_KINDS, KeyTokens.TEXT_VALUE);
      tokens.text(KeyTokens.VALUES, value, 0, value.length);
    } else {
      tokens.number(KeyTokens.VALUE_KINDS, KeyTokens.BLOB_VALUE);
      tokens.blob(KeyTokens.BLOBS, value);
    }
  }

  private void encodeList(long range, ByteReader list) {
    int length = list.varInt();
    long first = list.varLong();
    boolean inRange = first >>> KeyTokens.RANGE_BITS == range;
    tokens.number(
        KeyTokens.VALUE_KINDS, inRange ? KeyTokens.RANGE_LIST_VALUE : KeyTokens.LIST_VALUE);
    tokens.number(KeyTokens.LIST_LENGTHS, length);
    tokens.number(KeyTokens.LIST_STARTS, inRange ? first - (range << KeyTokens.RANGE_BITS) : first);
    for (int column = KeyTokens.listGaps(length); list.hasMore(); ) {
      tokens.number(column, list.varLong());
    }
  }

  /** Whether it is a count and so many varints, each in its shortest encoding. */
  private static boolean isList(byte[] value) {
    int numbers = 0;
    int continued = 0;
    for (byte next : value) {
      if ((next == 0 && continued > 0) || continued == 9) {
        return false;
      }
      continued = next < 0 ? continued + 1 : 0;
      numbers += next < 0 ? 0 : 1;
    }
    return continued == 0
        && numbers > 1
        && numbers - 1 <= KeyTokens.MAX_LIST_LENGTH
        && new ByteReader(value).varLong() == numbers - 1;
  }

  private void endPage() {
    tokens.endPage();
    pages.unsignedByte(keysInPage);
    keysInPage = 0;
  }

  boolean isFull() {
    return keys == MAX_KEYS || tokens.isFull();
  }

  void finish(ByteWriter footer) {
    endPage();
    ByteWriter model = new ByteWriter();
    ByteWriter directory = new ByteWriter();
    tokens.finish(model, directory);
    directory.raw(pages.array(), 0, pages.size()).raw(model.array(), 0, model.size());
    footer.bytes(firstKey);
    file.writeCompressed(directory.toArray()).write(footer);
    file.writeCompressed(filter.toBytes()).write(footer);
  }
}
