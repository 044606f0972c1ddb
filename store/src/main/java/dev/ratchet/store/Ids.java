package dev.ratchet.store;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** A growing list of entry IDs, and the encoding of sorted ones. */
public final class Ids {
  private long[] ids = new long[4];
  private int size;

  public static byte[] encode(long[] sorted) {
    ByteWriter out = new ByteWriter(16 + 2 * sorted.length);
    write(sorted, out);
    return out.toArray();
  }

  /** Writes one run. Runs can be joined end to end, as RocksDB's merge does. */
  public static void write(long[] sorted, ByteWriter out) {
    out.varLong(sorted.length);
    long previous = 0;
    for (long id : sorted) {
      out.varLong(id - previous);
      previous = id;
    }
  }

  public static long[] decode(byte[] runs) {
    return new Ids().read(new ByteReader(runs)).sorted();
  }

  public static boolean contains(long[] sorted, long id) {
    return Arrays.binarySearch(sorted, id) >= 0;
  }

  public static long[] without(long[] ids, long[] sorted) {
    Ids rest = new Ids();
    for (long id : ids) {
      if (!contains(sorted, id)) {
        rest.add(id);
      }
    }
    return rest.toArray();
  }

  public static long[] intersect(long[] a, long[] b) {
    long[] both = new long[Math.min(a.length, b.length)];
    int size = 0;
    for (int i = 0, j = 0; i < a.length && j < b.length; ) {
      long x = a[i];
      long y = b[j];
      both[size] = x;
      size += x == y ? 1 : 0;
      i += x <= y ? 1 : 0;
      j += y <= x ? 1 : 0;
    }
    return Arrays.copyOf(both, size);
  }

  /** Adds every run up to the reader's end. */
  public Ids read(ByteReader in) {
    while (in.hasMore()) {
      long id = 0;
      int count = in.count();
      reserve(count);
      for (int i = 0; i < count; i++) {
        id += in.varLong();
        ids[size++] = id;
      }
    }
    return this;
  }

  public Ids add(long id) {
    reserve(1);
    ids[size++] = id;
    return this;
  }

  public Ids addAll(long[] more) {
    reserve(more.length);
    System.arraycopy(more, 0, ids, size, more.length);
    size += more.length;
    return this;
  }

  private void reserve(int count) {
    if (ids.length - size < count) {
      ids = Arrays.copyOf(ids, Math.max(2 * ids.length, size + count));
    }
  }

  public void clear() {
    size = 0;
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    return ids[index];
  }

  public long[] toArray() {
    return Arrays.copyOf(ids, size);
  }

  /** In order and without repeats. */
  public long[] sorted() {
    for (int i = 1; i < size; i++) {
      if (ids[i - 1] > ids[i]) {
        Arrays.sort(ids, 0, size);
        break;
      }
    }
    int distinct = 0;
    for (int i = 0; i < size; i++) {
      if (distinct == 0 || ids[distinct - 1] != ids[i]) {
        ids[distinct++] = ids[i];
      }
    }
    size = distinct;
    return toArray();
  }

  /** Those that have been added more than once. */
  public Set<Long> repeated() {
    Arrays.sort(ids, 0, size);
    Set<Long> repeated = new HashSet<>();
    for (int i = 1; i < size; i++) {
      if (ids[i - 1] == ids[i]) {
        repeated.add(ids[i]);
      }
    }
    return repeated;
  }
}
