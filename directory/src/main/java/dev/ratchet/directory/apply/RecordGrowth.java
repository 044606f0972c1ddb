package dev.ratchet.directory.apply;

import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.KeyValueBatch;
import dev.ratchet.directory.storage.Keys;
import java.util.function.LongConsumer;

/**
 * Keeps every record small enough to be read. A change is appended to its entry's record, and
 * tidying in the background may be behind, or not begun. So an entry that has been given too much
 * is folded before the next batch. For the writer.
 */
final class RecordGrowth {
  private static final int MOST_APPENDED_BYTES = 16 << 20;
  private static final int SLOT_BITS = 16;

  /** Entries share the slots. One that is given much is the likeliest to fill its slot. */
  private final int[] appended = new int[1 << SLOT_BITS];

  private final LongConsumer fold;
  private Ids due = new Ids();

  RecordGrowth(LongConsumer fold) {
    this.fold = fold;
  }

  void add(KeyValueBatch batch) {
    for (int i = 0; i < batch.size(); i++) {
      if (batch.family(i) == Family.ENTRIES) {
        add(Keys.lastNumber(batch.key(i)), batch.length(i));
      }
    }
  }

  void add(long id, int bytes) {
    int slot = (int) ((id * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    appended[slot] += bytes;
    if (appended[slot] >= MOST_APPENDED_BYTES) {
      appended[slot] = 0;
      due.add(id);
    }
  }

  /** Call it once what was added has been written. */
  void foldWhatIsDue() {
    if (due.size() > 0) {
      for (long id : due.sorted()) {
        fold.accept(id);
      }
      due = new Ids();
    }
  }
}
