package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.WriteGuard;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a tree delete that takes several steps, children first. Without the list each step
 * would pass the names of all that the earlier ones deleted.
 */
final class DoomedEntries {
  /** Parents first. */
  private final Ids ids = new Ids();

  private final TreeListing listing = new TreeListing();
  private @Nullable TreeSteps steps;
  private int left;
  private HiddenTrees.@Nullable Hidden hidden;
  private boolean hasStepped;
  private long begunAtUsn = -1;
  private long lastCame;
  private long top = EntryId.NONE;

  /**
   * Checks the right to delete the entry, and notes when it came into the subtree. One that comes
   * once the work has begun has not overtaken the delete, or a busy subtree could never be deleted.
   */
  void allow(Entry entry, WriteGuard guard) throws LDAPException {
    guard.allow(entry);
    if (entry.usnChanged() <= begunAtUsn) {
      lastCame = Math.max(lastCame, entry.nameStamp().version());
    }
  }

  /** Only the first call counts. */
  void begin(Directory directory) {
    if (begunAtUsn < 0) {
      begunAtUsn = directory.clientUsn(directory.appliedUsn());
    }
  }

  /** The highest version among the names that {@link #allow} has noted. */
  long lastCame() {
    return lastCame;
  }

  /** Makes the job one that carries out the delete of a hidden tree. */
  void carryOut(HiddenTrees.Hidden tree) {
    hidden = tree;
    steps = tree.op().isListed() ? new TreeSteps(tree) : null;
  }

  /** Null unless the job carries out a delete that has listed its entries. */
  @Nullable TreeSteps steps() {
    return steps;
  }

  IdRanges listForHiding(Directory directory, Entry top, WriteGuard guard) throws LDAPException {
    this.top = top.id();
    return listing.list(directory, top, entry -> allow(entry, guard));
  }

  /**
   * The top of the subtree once it has proved too large for one change, or {@link EntryId#NONE}.
   */
  long largeTop() {
    return top;
  }

  HiddenTrees.@Nullable Hidden hidden() {
    return hidden;
  }

  /** Lists the subtree of a hidden tree of format 4, which came without a list. */
  void list(Directory directory, Entry top, WriteGuard guard) throws LDAPException {
    // The first step of a hidden tree goes at once, so that no other server takes the work over.
    boolean firstHiddenStep = !hasStepped;
    hasStepped = true;
    this.top = top.id();
    if (ids.size() > 0 || firstHiddenStep) {
      return;
    }
    Ids found = new Ids();
    IdSet seen = new IdSet();
    for (long[] parents = {top.id()}; parents.length > 0; ) {
      Ids level = new Ids();
      for (long parent : parents) {
        for (long id : directory.children(parent, Integer.MAX_VALUE)) {
          if (seen.add(id) && directory.getEvenIfHidden(id) instanceof Entry entry) {
            allow(entry, guard);
            level.add(id);
          }
        }
      }
      found.addAll(level.toArray());
      parents = directory.published().store().database().parentsAmong(level.sorted());
    }
    left = ids.addAll(found.toArray()).size();
  }

  /** How many are not yet known to be gone. They are taken from the highest position down. */
  int left() {
    return left;
  }

  /** Null if the entry has been deleted or moved out. */
  @Nullable Entry get(int position, Directory directory, Entry top) {
    if (directory.getEvenIfHidden(ids.get(position)) instanceof Entry entry
        && entry.isWithin(top.id())) {
      return entry;
    } else if (position == left - 1) {
      left--;
    }
    return null;
  }
}
