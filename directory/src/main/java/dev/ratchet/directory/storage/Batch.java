package dev.ratchet.directory.storage;

import java.util.ArrayList;
import java.util.List;

/** Writes that take effect together, in the order given. */
public final class Batch {
  /** RocksDB's own bytes for each write. */
  private static final int OVERHEAD_BYTES = 8;

  /** What a write does. An append is a merge that reads nothing. */
  public enum Kind {
    PUT,
    APPEND,
    DELETE,
    DELETE_RANGE
  }

  /** For a range, {@code value} is its end. */
  public record Write(Kind kind, Family family, byte[] key, byte[] value) {}

  private final List<Write> writes = new ArrayList<>();
  private int bytes;

  public void put(Family family, byte[] key, byte[] value) {
    add(new Write(Kind.PUT, family, key, value));
  }

  public void append(Family family, byte[] key, byte[] value) {
    add(new Write(Kind.APPEND, family, key, value));
  }

  public void delete(Family family, byte[] key) {
    add(new Write(Kind.DELETE, family, key, Database.NONE));
  }

  public void deleteAll(Family family, byte[] prefix) {
    add(new Write(Kind.DELETE_RANGE, family, prefix, Keys.after(prefix)));
  }

  public void addAll(Batch other) {
    writes.addAll(other.writes);
    bytes += other.bytes;
  }

  public List<Write> writes() {
    return writes;
  }

  int bytes() {
    return bytes;
  }

  private void add(Write write) {
    writes.add(write);
    bytes += write.key.length + write.value.length + OVERHEAD_BYTES;
  }
}
