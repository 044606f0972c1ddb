package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A delete, or one step of a tree delete that has no list, which goes from the leaves up. A
 * client's tree delete that would take several steps only hides its subtree, and {@link
 * TreeDeletes} makes the steps.
 */
final class DeleteOperation implements WriteOperation {
  private final Entry target;
  private final WriteGuard guard;
  private final @Nullable DoomedEntries doomed;
  private final Reads reads;
  private final IdSet reliedOn = new IdSet();
  private final Deletes deletes;
  private final boolean last;
  private final boolean hides;
  private IdRanges listed = IdRanges.NONE;

  /** {@code doomed} is null unless it is a tree delete. */
  DeleteOperation(Entry target, @Nullable DoomedEntries doomed, WriteGuard guard, Reads reads)
      throws LDAPException {
    this.target = target;
    this.guard = guard;
    this.reads = reads;
    this.doomed = doomed;
    if (doomed != null) {
      doomed.begin(reads.directory());
    }
    Stamp tree =
        doomed != null && doomed.hidden() instanceof HiddenTrees.Hidden hidden
            ? hidden.stamp()
            : null;
    deletes = new Deletes(reads, guard.author(), tree);

    if (doomed == null && target.hasChildren()) {
      throw Refusal.of(
          ResultCode.NOT_ALLOWED_ON_NONLEAF, "subordinate objects must be deleted first");
    }
    WriteOperation.requireMovable(target);
    int readForTop = reads.keys().size();
    last = doomed == null || (collectListed(doomed) && collectBelow(target.id()));
    hides = !last && tree == null;
    if (last) {
      reads.dependOn(ReadKey.children(target.id()));
      deletes.add(target);
    } else if (doomed != null && hides) {
      listed = doomed.listForHiding(reads.directory(), target, guard);
    } else if (doomed != null) {
      doomed.list(reads.directory(), target, guard);
    }
    if (hides) {
      // Of the writes below the top, only those that ClosingTrees finds make it start again.
      reads.keepFirstKeys(readForTop);
    }
  }

  /** Like the two below, it returns false if the change is full before its work is done. */
  private boolean collectListed(DoomedEntries doomed) throws LDAPException {
    Directory directory = reads.directory();
    for (int position = doomed.left() - 1; position >= 0; position--) {
      if (doomed.get(position, directory, target) instanceof Entry entry) {
        // A move of any ancestor could take it out of the subtree.
        Entry above = entry;
        while (above != null && above.parentId() != target.id() && reliedOn.add(above.parentId())) {
          reads.dependOn(ReadKey.place(above.parentId()));
          above = directory.getEvenIfHidden(above.parentId());
        }
        if (!collect(entry)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean collectBelow(long parent) throws LDAPException {
    for (long id : reads.directory().children(parent, Deletes.MAX_ENTRIES_PER_CHANGE + 1)) {
      Entry child = deletes.contains(id) ? null : reads.directory().getEvenIfHidden(id);
      if (child == null) {
        reads.dependOn(ReadKey.place(id));
      } else if (!collect(child)) {
        return false;
      }
    }
    return true;
  }

  private boolean collect(Entry entry) throws LDAPException {
    reads.dependOn(ReadKey.place(entry.id()));
    reads.dependOn(ReadKey.children(entry.id()));
    Objects.requireNonNull(doomed).allow(entry, guard);
    if (!collectBelow(entry.id()) || deletes.isFull()) {
      return false;
    } else if (!deletes.contains(entry.id())) {
      deletes.add(entry);
    }
    return true;
  }

  @Override
  public Entry target() {
    return target;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    long below = doomed == null ? 0 : doomed.lastCame();
    return new Plan(current, List.of(), List.of(), Math.max(target.nameStamp().version(), below));
  }

  /** An entry that came into the subtree while it was being listed has not overtaken the delete. */
  @Override
  public long versionToPass() {
    return deletes.seenVersion();
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return hides
        ? List.of(
            new Op.HideTree(
                target.id(),
                guard.author(),
                target.state().deletions().size(),
                guard.proxy(),
                listed))
        : deletes.ops();
  }

  @Override
  public boolean last() {
    return last || hides;
  }
}
