package dev.ratchet.directory.published;

import dev.ratchet.store.Ids;
import org.jspecify.annotations.Nullable;

/** A ring of the entries that the latest changes touched, each with a tag. */
final class RecentEntries {
  /** Picks among the ring's items. */
  interface Test {
    boolean test(long tag, long entry);
  }

  private final long[] usns;
  private final long[] tags;
  private final long[] entries;
  private long count;

  /** The ring holds all that came after this USN. */
  private long floorUsn;

  RecentEntries(int capacity) {
    usns = new long[capacity];
    tags = new long[capacity];
    entries = new long[capacity];
  }

  synchronized void add(long usn, long tag, long entry) {
    int slot = slot(count++);
    floorUsn = Math.max(floorUsn, usns[slot]);
    usns[slot] = usn;
    tags[slot] = tag;
    entries[slot] = entry;
  }

  synchronized void addAll(long usn, long tag, long[] ids) {
    for (long id : ids) {
      add(usn, tag, id);
    }
  }

  synchronized void forgetBefore(long usn) {
    floorUsn = usn;
  }

  /** How many items were ever added. */
  synchronized long count() {
    return count;
  }

  /** The wanted entries that were added after {@code usn}, in order, or null if some are lost. */
  synchronized long @Nullable [] since(long usn, Test wanted) {
    if (usn < floorUsn) {
      return null;
    }
    Ids found = new Ids();
    long oldest = Math.max(0, count - usns.length);
    for (long at = count - 1; at >= oldest && usns[slot(at)] > usn; at--) {
      if (wanted.test(tags[slot(at)], entries[slot(at)])) {
        found.add(entries[slot(at)]);
      }
    }
    return found.sorted();
  }

  /** Whether the first batch at or after a USN had any of these sorted entries, or is lost. */
  synchronized boolean firstFromHasAny(long usn, long[] sortedIds) {
    long at = Math.max(0, count - usns.length);
    for (long end = count; at < end; ) {
      long middle = (at + end) >>> 1;
      if (usns[slot(middle)] < usn) {
        at = middle + 1;
      } else {
        end = middle;
      }
    }
    for (long first = at; at < count && usns[slot(at)] == usns[slot(first)]; at++) {
      if (Ids.contains(sortedIds, entries[slot(at)])) {
        return true;
      }
    }
    return usn <= floorUsn;
  }

  private int slot(long position) {
    return (int) (position % usns.length);
  }
}
