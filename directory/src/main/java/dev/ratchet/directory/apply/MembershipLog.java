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

  private static final int RENAMES = 1 << 13;
  private static final long EVERY_GROUP = -1;

  /** Tagged with the group. */
  private final RecentEntries changes = new RecentEntries(CAPACITY);

  /** Renames again, apart, where the far commoner member edits cannot push them out. */
  private final RecentEntries renames = new RecentEntries(RENAMES);

  /**
   * {@code reshapes} says that the batch may change the names of entries that it does not touch.
   */
  synchronized void note(long usn, Prepared batch, boolean reshapes) {
    for (int i = 0; i < batch.renamed.size(); i++) {
      renames.add(usn, EVERY_GROUP, batch.renamed.get(i));
    }
    if (reshapes) {
      changes.forgetBefore(usn);
      return;
    }
    for (int i = 0; i < batch.links.size(); i += 2) {
      changes.add(usn, batch.links.get(i), batch.links.get(i + 1));
    }
    for (Ids ids : new Ids[] {batch.renamed, batch.deleted}) {
      for (int i = 0; i < ids.size(); i++) {
        changes.add(usn, EVERY_GROUP, ids.get(i));
      }
    }
  }

  /**
   * The entries that may have joined or left the group, or changed their names, after {@code usn}.
   * Null if that is not known.
   */
  synchronized long @Nullable [] since(long usn, long group, long[] members) {
    return changes.since(
        usn, (tag, entry) -> tag == group || (tag == EVERY_GROUP && Ids.contains(members, entry)));
  }

  synchronized long @Nullable [] renamedSince(long usn) {
    return renames.since(usn, (_, _) -> true);
  }

  /** How many changes were ever noted. */
  synchronized long count() {
    return changes.count();
  }
}
