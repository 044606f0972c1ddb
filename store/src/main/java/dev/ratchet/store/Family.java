package dev.ratchet.store;

import dev.ratchet.state.NamedMember;
import dev.ratchet.state.StateCodec;

/** The column families. {@link Keys} gives their keys. */
public enum Family {
  /** The applied USN, the index list, name anomalies, and the list of layers. */
  META(0, "default"),
  /** Entry records. */
  ENTRIES(1, "entries"),
  /** Who claims each name, and member values that refer to no entry. */
  NAMES(2, "names"),
  /** Index keys. They may be stale, so a reader checks each against its entry. */
  INDEX(3, "index");

  /** A longer record is merged as it is gathered, since each level may hold another photo. */
  private static final int LARGE_RECORD_BYTES = 1 << 20;

  private static final Family[] BY_ID = values();

  /** RocksDB numbers families in the order of their creation. */
  final int id;

  final String storedName;

  Family(int id, String storedName) {
    this.id = id;
    this.storedName = storedName;
  }

  static Family ofId(int id) {
    return BY_ID[id];
  }

  /** One value for two that a key has in different levels. Neither order nor repeats matter. */
  byte[] join(byte[] key, byte[] a, byte[] b) {
    if (a.length == 0 || b.length == 0) {
      return a.length == 0 ? b : a;
    } else if (this == NAMES && Keys.isNamedMember(key)) {
      return NamedMember.merge(a, b);
    }
    return this == ENTRIES && a.length + b.length > LARGE_RECORD_BYTES
        ? StateCodec.fold(a, b)
        : Keys.join(a, b);
  }

  /** The shortest form of a joined value. */
  byte[] condense(byte[] key, byte[] value) {
    if (value.length == 0 || (this == NAMES && Keys.isNamedMember(key))) {
      return value;
    }
    return this == ENTRIES ? StateCodec.fold(value) : Ids.encode(Ids.decode(value));
  }
}
