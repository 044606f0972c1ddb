package dev.ratchet.directory.published;

import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;

/**
 * The last USN and the last second that the indexes of times no longer list. So many entries have
 * changed since that a poll from there would scan in any case.
 */
public record PollHorizon(long usn, long seconds) {
  static PollHorizon read(Database database) {
    byte[] stored = database.get(Family.META, Keys.Meta.POLL_HORIZON.key());
    return stored.length == 0
        ? new PollHorizon(-1, -1)
        : new PollHorizon(Keys.numberAt(stored, 0), Keys.lastNumber(stored));
  }

  /** Whether a key, or the start of one, is in an index of times and not after the horizon. */
  public boolean hides(byte[] key) {
    return switch (Keys.indexOf(key)) {
      case Keys.USN_INDEX -> Keys.numberAt(key, Keys.INDEX_NUMBER_BYTES) <= usn;
      case Keys.ARRIVAL_INDEX -> Keys.numberAt(key, Keys.INDEX_NUMBER_BYTES) <= seconds;
      default -> false;
    };
  }

  /** Also removes the keys that it hides. */
  void save(KeyValueBatch batch) {
    batch.put(
        Family.META,
        Keys.Meta.POLL_HORIZON.key(),
        Keys.join(Keys.number(usn), Keys.number(seconds)));
    deleteThrough(Keys.USN_INDEX, usn, batch);
    deleteThrough(Keys.ARRIVAL_INDEX, seconds, batch);
  }

  private static void deleteThrough(int index, long last, KeyValueBatch batch) {
    batch.deleteRange(Family.INDEX, Keys.index(index), Keys.prefix(index, Keys.number(last + 1)));
  }
}
