package dev.ratchet.store;

import dev.ratchet.model.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes that take effect together, in the order given. They are kept end to end in the format of
 * RocksDB's log, so that a large batch is no work for the collector and crosses to C++ in one call.
 */
public final class KeyValueBatch {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The tag, the family's ID, and the key's length. */
  private static final int KEY_LENGTH_OFFSET = 2;

  /**
   * What a write does, and its tag in the log's format. An append is a merge that reads nothing.
   */
  public enum Kind {
    DELETE(4),
    PUT(5),
    APPEND(6),
    DELETE_RANGE(14);

    private final int tag;

    Kind(int tag) {
      this.tag = tag;
    }
  }

  private final ByteWriter out;
  private int[] offsets = new int[8];
  private int count;

  public KeyValueBatch() {
    this(256);
  }

  /** With room for about this many bytes. */
  public KeyValueBatch(int bytes) {
    out = new ByteWriter(bytes).raw(new byte[HEADER_BYTES]);
  }

  public void put(Family family, byte[] key, byte[] value) {
    begin(Kind.PUT, family, key).bytes(value);
  }

  public void append(Family family, byte[] key, byte[] value) {
    begin(Kind.APPEND, family, key).bytes(value);
  }

  public void append(Family family, byte[] key, ByteWriter value) {
    begin(Kind.APPEND, family, key).varLong(value.size()).raw(value.array(), 0, value.size());
  }

  public void delete(Family family, byte[] key) {
    begin(Kind.DELETE, family, key);
  }

  public void deleteAll(Family family, byte[] prefix) {
    deleteRange(family, prefix, Keys.after(prefix));
  }

  /** Deletes the keys in [from, to). */
  public void deleteRange(Family family, byte[] from, byte[] to) {
    begin(Kind.DELETE_RANGE, family, from).bytes(to);
  }

  public void addAll(KeyValueBatch other) {
    int shift = out.size() - HEADER_BYTES;
    for (int i = 0; i < other.count; i++) {
      note(other.offsets[i] + shift);
    }
    out.raw(other.out.array(), HEADER_BYTES, other.out.size() - HEADER_BYTES);
  }

  public KeyValueBatch slice(int from, int to) {
    KeyValueBatch slice = new KeyValueBatch();
    for (int i = from; i < to; i++) {
      slice.note(slice.out.size());
      slice.out.raw(out.array(), offsets[i], end(i) - offsets[i]);
    }
    return slice;
  }

  /** Makes it empty, and keeps its memory. */
  public KeyValueBatch clear() {
    out.clear().raw(new byte[HEADER_BYTES]);
    count = 0;
    return this;
  }

  public int size() {
    return count;
  }

  public int bytes() {
    return out.size();
  }

  public Kind kind(int write) {
    int tag = out.array()[offsets[write]];
    return tag == Kind.PUT.tag
        ? Kind.PUT
        : tag == Kind.APPEND.tag
            ? Kind.APPEND
            : tag == Kind.DELETE.tag ? Kind.DELETE : Kind.DELETE_RANGE;
  }

  public Family family(int write) {
    return Family.ofId(out.array()[offsets[write] + 1]);
  }

  public byte[] key(int write) {
    return keyAfter(write, 0);
  }

  byte[] keyAfter(int write, int skipped) {
    return Arrays.copyOfRange(out.array(), keyStart(write) + skipped, keyEnd(write));
  }

  boolean haveSameKey(int a, int b) {
    return Arrays.equals(out.array(), keyStart(a), keyEnd(a), out.array(), keyStart(b), keyEnd(b));
  }

  /** Not for a delete. */
  public byte[] value(int write) {
    return Arrays.copyOfRange(out.array(), content(keyEnd(write)), end(write));
  }

  /** The writes' numbers in order of family and key, and otherwise as they were given. */
  int[] order() {
    int[] firsts = new int[Family.values().length + 1];
    byte[] families = new byte[count];
    for (int write = 0; write < count; write++) {
      families[write] = out.array()[offsets[write] + 1];
      firsts[families[write] + 1]++;
    }
    int[] order = new int[count];
    for (Family family : Family.values()) {
      int size = firsts[family.id + 1];
      firsts[family.id + 1] += firsts[family.id];
      orderFamily(family, families, size, order, firsts[family.id]);
    }
    return order;
  }

  private void orderFamily(Family family, byte[] families, int size, int[] order, int first) {
    int[] writes = new int[size];
    int[] starts = new int[size];
    int[] ends = new int[size];
    for (int write = 0, found = 0; found < size; write++) {
      if (families[write] == family.id) {
        starts[found] = keyStart(write);
        ends[found] = keyEnd(write);
        writes[found++] = write;
      }
    }
    int[] keys = KeyOrder.of(out.array(), starts, ends, size);
    for (int i = 0; i < size; i++) {
      order[first + i] = writes[keys[i]];
    }
  }

  /**
   * The same writes in key order, in which neighbours share their path through the memtable, and
   * with the appends to each key joined into one.
   */
  public KeyValueBatch sorted() {
    return sorted(0);
  }

  /** The same, with room for about this many more bytes. */
  public KeyValueBatch sorted(int room) {
    KeyValueBatch sorted = new KeyValueBatch(out.size() + room + HEADER_BYTES);
    sorted.offsets = new int[count + 1];
    ByteWriter joined = new ByteWriter();
    int[] order = order();
    for (int from = 0; from < count; ) {
      from = copyKey(order, from, joined, sorted);
    }
    return sorted;
  }

  /** Copies one write, with any further appends to its key, and returns where the next one is. */
  private int copyKey(int[] order, int from, ByteWriter joined, KeyValueBatch sorted) {
    int first = order[from];
    int to = from + 1;
    while (to < count && appendToSameKey(first, order[to])) {
      to++;
    }
    sorted.note(sorted.out.size());
    sorted.out.raw(
        out.array(),
        offsets[first],
        (to == from + 1 ? end(first) : keyEnd(first)) - offsets[first]);
    if (to > from + 1) {
      for (int i = from; i < to; i++) {
        copyValue(order[i], joined);
      }
      sorted.out.varLong(joined.size()).raw(joined.array(), 0, joined.size());
      joined.clear();
    }
    return to;
  }

  /** Not for a delete. */
  void copyValue(int write, ByteWriter to) {
    int start = content(keyEnd(write));
    to.raw(out.array(), start, end(write) - start);
  }

  private boolean appendToSameKey(int a, int b) {
    return kind(a) == Kind.APPEND
        && Arrays.equals(out.array(), offsets[a], keyEnd(a), out.array(), offsets[b], keyEnd(b));
  }

  byte[] encode() {
    byte[] bytes = out.toArray();
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
    return bytes;
  }

  private ByteWriter begin(Kind kind, Family family, byte[] key) {
    note(out.size());
    return out.unsignedByte(kind.tag).unsignedByte(family.id).bytes(key);
  }

  private void note(int offset) {
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    offsets[count++] = offset;
  }

  int keyStart(int write) {
    return content(offsets[write] + KEY_LENGTH_OFFSET);
  }

  int keyEnd(int write) {
    int at = offsets[write] + KEY_LENGTH_OFFSET;
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = out.array()[at++];
      length |= (next & 0x7F) << shift;
      if (next >= 0) {
        return at + length;
      }
    }
  }

  /** Passes over the varint at {@code start}. */
  int content(int start) {
    int at = start;
    while (out.array()[at] < 0) {
      at++;
    }
    return at + 1;
  }

  int end(int write) {
    return write + 1 < count ? offsets[write + 1] : out.size();
  }
}
