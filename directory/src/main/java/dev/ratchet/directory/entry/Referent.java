package dev.ratchet.directory.entry;

import dev.ratchet.state.change.EntryId;

/**
 * What a stored value that names an entry amounts to now.
 *
 * @param id of its entry, or {@link EntryId#NONE} while it names none. A list of entries could fill
 *     the heap with their photos.
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record Referent(byte[] stored, byte[] shown, long id) {
  /** A value that stands only for itself. */
  static Referent literal(byte[] value) {
    return new Referent(value, value, EntryId.NONE);
  }

  public boolean namesEntry() {
    return id != EntryId.NONE;
  }
}
