package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.store.Ids;

/**
 * The entries that a large tree delete will name, each checked against the caller's rights. A later
 * attempt reads only what has changed since the one before.
 */
final class TreeListing {
  /** Throws if the delete may not take the entry. */
  interface Guard {
    void allow(Entry entry) throws LDAPException;
  }

  private IdSet ids = new IdSet();
  private long top = EntryId.NONE;
  private long listedAtUsn;

  IdRanges list(Directory directory, Entry target, Guard guard) throws LDAPException {
    long usn = directory.appliedUsn();
    Ids changed = new Ids();
    if (top == target.id()
        && directory.published().changedSince(listedAtUsn + 1, changed, Integer.MAX_VALUE)) {
      review(changed.sorted(), directory, guard);
    } else {
      top = target.id();
      ids = new IdSet();
      review(new long[] {top}, directory, guard);
    }
    listedAtUsn = usn;
    return IdRanges.of(ids.from(0, Integer.MAX_VALUE));
  }

  /** An entry that has come or gone has taken its children along. */
  private void review(long[] first, Directory directory, Guard guard) throws LDAPException {
    for (long[] level = first; level.length > 0; ) {
      Ids crossed = new Ids();
      for (long id : level) {
        if (review(id, directory, guard)) {
          crossed.add(id);
        }
      }
      Ids below = new Ids();
      for (long parent : directory.published().store().database().parentsAmong(crossed.sorted())) {
        below.addAll(directory.children(parent, Integer.MAX_VALUE));
      }
      level = below.toArray();
    }
  }

  /** Returns whether that changes the list. */
  private boolean review(long id, Directory directory, Guard guard) throws LDAPException {
    if (directory.get(id) instanceof Entry entry && entry.isWithin(top)) {
      guard.allow(entry);
      return ids.add(id);
    }
    return ids.remove(id);
  }
}
