package dev.ratchet.store;

/**
 * What befell an entry in a layer's changes, as far as it may concern other entries. Each layer
 * lists these, so that a mount need not read its rows. The base keeps only the undeletes.
 */
public enum EntryEvent {
  BORN(1),
  DELETED(2),
  UNDELETED(3),
  RENAMED(4),
  /** It was marked as a conflict's loser, or hidden with its subtree. */
  DISPLACED(5),
  /** Format 3 had not tidied it, so it may be a tombstone that the base does not list. */
  UNTIDIED(6),

  /** The layer has lost its keys, because a newer one deletes it. */
  KEYLESS(7);

  private final byte code;

  EntryEvent(int code) {
    this.code = (byte) code;
  }

  public byte[] term() {
    return Keys.term(Keys.EVENT_INDEX, new byte[] {code});
  }

  public byte[] key(long id) {
    return Keys.posting(Keys.EVENT_INDEX, new byte[] {code}, id);
  }
}
