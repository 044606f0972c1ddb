package dev.ratchet.directory.apply;

import dev.ratchet.directory.storage.Ids;
import org.jspecify.annotations.Nullable;

/**
 * The latest member edits, renames and deletes, which are all that can change a list of members. A
 * batch is noted before it is written, so no reader can have seen what the log does not yet hold.
 */
final class MembershipLog {
  /** A minute of 1,000 such changes a second, in 1.5 MB. */
  static final int CAPACITY = 1 << 16;

  private static final long EVERY_GROUP = -1;

  private final long[] usns = new long[CAPACITY];
  private final long[] groups = new long[CAPACITY];
  private final long[] entries = new long[CAPACITY];
  private long count;

  /** The log holds all that came after this USN. */
  private long floorUsn;

  /**
   * {@code reshapes} says that the batch may change the names of entries that it does not touch.
   */
  synchronized void note(long usn, Prepared batch, boolean reshapes) {
    if (reshapes) {
      floorUsn = usn;
      return;
    }
    for (int i = 0; i < batch.links.size(); i += 2) {
      add(usn, batch.links.get(i), batch.links.get(i + 1));
    }
    for (Ids ids : new Ids[] {batch.renamed, batch.deleted}) {
      for (int i = 0; i < ids.size(); i++) {
        add(usn, EVERY_GROUP, ids.get(i));
      }
    }
  }

  /**
   * The entries that may have joined or left the group, or changed their names, after {@code usn}.
   * Null if that is not known.
   */
  synchronized long @Nullable [] since(long usn, long group, long[] members) {
    if (usn < floorUsn) {
      return null;
    }
    Ids changed = new Ids();
    for (long at = count - 1; at >= Math.max(0, count - CAPACITY) && usns[slot(at)] > usn; at--) {
      int slot = slot(at);
      if (groups[slot] == group
          || (groups[slot] == EVERY_GROUP && Ids.contains(members, entries[slot]))) {
        changed.add(entries[slot]);
      }
    }
    return changed.sorted();
  }

  private void add(long usn, long group, long entry) {
    int slot = slot(count++);
    floorUsn = Math.max(floorUsn, usns[slot]);
    usns[slot] = usn;
    groups[slot] = group;
    entries[slot] = entry;
  }

  private static int slot(long position) {
    return (int) (position % CAPACITY);
  }
}
