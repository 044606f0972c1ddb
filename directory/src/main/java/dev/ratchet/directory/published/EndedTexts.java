package dev.ratchet.directory.published;

import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of the keys of member texts in which none is shown. A removed text, and one whose entry is
 * deleted, stays under its group's key for good, so readers note where they passed only those, and
 * later readers skip there.
 *
 * <p>A range never holds a text that is shown: the writer takes out what a batch may bring back
 * before it writes the batch, and refuses a range that was read before then.
 */
public final class EndedTexts {
  private static final int MAX_RANGES = 1 << 14;

  private final StoreHistory history;

  /** The end of each range by its start. Readers take no lock. */
  private final ConcurrentSkipListMap<byte[], byte[]> ranges =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  private long clearedAtUsn;

  EndedTexts(StoreHistory history) {
    this.history = history;
  }

  /** The end of the range that holds a key, or null if there is none. */
  public byte @Nullable [] endOfRangeAt(byte[] key) {
    Map.Entry<byte[], byte[]> range = ranges.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0
        ? range.getValue()
        : null;
  }

  /** The start of the first range after a key, or null if there is none. */
  public byte @Nullable [] nextRange(byte[] key) {
    return ranges.higherKey(key);
  }

  /** No text of the group in [from, to) was shown, by reads that began at that applied USN. */
  public synchronized void add(long group, byte[] from, byte[] to, long usn) {
    if (usn < clearedAtUsn || history.mayHaveChanged(group, usn)) {
      return;
    }
    Map.Entry<byte[], byte[]> before = ranges.floorEntry(from);
    byte[] start =
        before != null && Arrays.compareUnsigned(before.getValue(), from) >= 0
            ? before.getKey()
            : from;
    Map<byte[], byte[]> joined = ranges.subMap(start, true, to, true);
    byte[] end = to;
    for (byte[] other : joined.values()) {
      end = Arrays.compareUnsigned(other, end) > 0 ? other : end;
    }
    joined.clear();
    put(start, end);
  }

  private void put(byte[] from, byte[] to) {
    if (Arrays.compareUnsigned(from, to) < 0) {
      ranges.put(from, to);
    }
    if (ranges.size() > MAX_RANGES) {
      ranges.pollFirstEntry();
    }
  }

  /** For the writer, once the history has the batch and before it is written. */
  void outdate(long usn, TextChanges changes) {
    if (changes.unlisted() || changes.renames() || !changes.edits().isEmpty()) {
      takeOut(usn, changes);
    }
  }

  private synchronized void takeOut(long usn, TextChanges changes) {
    if (changes.unlisted()) {
      clearedAtUsn = usn;
      ranges.clear();
    }
    if (ranges.isEmpty()) {
      return;
    }
    for (long group : changes.renames() ? changes.dated() : new long[0]) {
      ranges.subMap(Keys.namedMembers(group), Keys.after(Keys.namedMembers(group))).clear();
    }
    for (TextChanges.Edited edit : changes.edits()) {
      byte[] key = Keys.namedMember(edit.group(), edit.kind(), edit.key());
      if (edit.present() && endOfRangeAt(key) instanceof byte[] end) {
        byte[] start = Objects.requireNonNull(ranges.floorKey(key));
        ranges.remove(start);
        put(start, key);
        put(Keys.next(key), end);
      }
    }
  }
}
