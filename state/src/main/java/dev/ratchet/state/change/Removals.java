package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Removed values of one attribute at 16 bytes each: a hash of the value and the version of its
 * removal, in hash order. It is immutable, and a record's bytes are searched where they lie, so
 * carrying it from one state to the next costs one copy.
 */
public final class Removals {
  public static final Removals NONE = new Removals(new byte[0], 0, 0);
  public static final int BYTES_EACH = 2 * Long.BYTES;

  private final byte[] bytes;
  private final ByteBuffer numbers;
  private final int offset;
  private final int size;

  private Removals(byte[] bytes, int offset, int size) {
    this.bytes = bytes;
    this.numbers = ByteBuffer.wrap(bytes);
    this.offset = offset;
    this.size = size;
  }

  public static Removals of(SortedMap<Long, Long> versionsByHash) {
    ByteBuffer out = ByteBuffer.allocate(BYTES_EACH * versionsByHash.size());
    versionsByHash.forEach((hash, version) -> out.putLong(hash).putLong(version));
    return written(out);
  }

  /** All with one version. */
  public static Removals of(List<Long> hashes, long version) {
    SortedMap<Long, Long> versions = new TreeMap<>();
    hashes.forEach(hash -> versions.put(hash, version));
    return of(versions);
  }

  /** From the bytes that {@link #write} wrote. */
  static Removals of(byte[] bytes) {
    return new Removals(bytes, 0, bytes.length / BYTES_EACH);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each was allocated here.
  private static Removals written(ByteBuffer out) {
    return new Removals(out.array(), 0, out.position() / BYTES_EACH);
  }

  /** {@code source} is the array that {@code in} reads. */
  public static Removals read(ByteReader in, byte[] source) {
    int length = in.varInt();
    return new Removals(source, in.skip(length), length / BYTES_EACH);
  }

  public void write(ByteWriter out) {
    out.varLong((long) size * BYTES_EACH).raw(bytes, offset, size * BYTES_EACH);
  }

  /** The first eight bytes of the value's SHA-256. */
  public static long hash(byte[] value) {
    return ByteBuffer.wrap(Sha256.newDigest().digest(value)).getLong();
  }

  public int size() {
    return size;
  }

  /** Whether the value was removed by this version or a later one. */
  public boolean covers(long hash, long version) {
    return versionOf(hash) >= version;
  }

  /** The version of the value's removal, or -1. */
  public long versionOf(long hash) {
    int low = 0;
    for (int high = size - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      if (hashAt(middle) == hash) {
        return versionAt(middle);
      } else if (hashAt(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  public Removals merge(Removals other) {
    if (size == 0 || other.size == 0) {
      return size == 0 ? other : this;
    }
    ByteBuffer out = ByteBuffer.allocate(BYTES_EACH * (size + other.size));
    for (int mine = 0, theirs = 0; mine < size || theirs < other.size; ) {
      int order =
          mine == size
              ? 1
              : theirs == other.size ? -1 : Long.compare(hashAt(mine), other.hashAt(theirs));
      out.putLong(order <= 0 ? hashAt(mine) : other.hashAt(theirs));
      out.putLong(
          Math.max(order <= 0 ? versionAt(mine++) : 0, order >= 0 ? other.versionAt(theirs++) : 0));
    }
    return written(out);
  }

  public boolean anyBefore(long version) {
    for (int i = 0; i < size; i++) {
      if (versionAt(i) < version) {
        return true;
      }
    }
    return false;
  }

  /** Those with at least this version. */
  public Removals since(long version) {
    if (!anyBefore(version)) {
      return this;
    }
    ByteBuffer out = ByteBuffer.allocate(BYTES_EACH * size);
    for (int i = 0; i < size; i++) {
      if (versionAt(i) >= version) {
        out.putLong(hashAt(i)).putLong(versionAt(i));
      }
    }
    return written(out);
  }

  /** Zero if there are none. */
  public long highestVersion() {
    long highest = 0;
    for (int i = 0; i < size; i++) {
      highest = Math.max(highest, versionAt(i));
    }
    return highest;
  }

  private long hashAt(int index) {
    return numbers.getLong(offset + index * BYTES_EACH);
  }

  private long versionAt(int index) {
    return numbers.getLong(offset + index * BYTES_EACH + Long.BYTES);
  }
}
