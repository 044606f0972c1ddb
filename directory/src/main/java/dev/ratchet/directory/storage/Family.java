package dev.ratchet.directory.storage;

/** The column families. {@link Keys} gives their keys. */
public enum Family {
  /** The applied USN, the index list, name anomalies, and the log of entries not yet tidied. */
  META("default"),
  /** Entry records, appended to by merges. */
  ENTRIES("entries"),
  /** Who claims each name, and member values that refer to no entry. */
  NAMES("names"),
  /** Index keys. They may be stale, so a reader checks each against its entry. */
  INDEX("index");

  final String storedName;

  Family(String storedName) {
    this.storedName = storedName;
  }
}
