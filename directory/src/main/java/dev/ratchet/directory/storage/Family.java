package dev.ratchet.directory.storage;

/** The column families. {@link Keys} gives their keys. */
public enum Family {
  /** The applied USN, the index list, name anomalies, and the log of entries not yet tidied. */
  META(0, "default"),
  /** Entry records, appended to by merges. */
  ENTRIES(1, "entries"),
  /** Who claims each name, and member values that refer to no entry. */
  NAMES(2, "names"),
  /** Index keys. They may be stale, so a reader checks each against its entry. */
  INDEX(3, "index");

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
}
