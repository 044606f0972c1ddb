package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Entry;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.model.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A delete, or one step of a tree delete, which goes from the leaves up. */
final class DeleteOperation implements Operation {
  /** A step of about 40 KB, which a replica applies in some tens of milliseconds. */
  static final int MAX_ENTRIES_PER_CHANGE = 4096;

  private final Entry target;
  private final List<Op> ops = new ArrayList<>();
  private final boolean last;

  DeleteOperation(Entry target, boolean tree, WriteGuard guard, Reads reads) throws LDAPException {
    this.target = target;
    if (!tree && target.hasChildren()) {
      throw Refusal.of(
          ResultCode.NOT_ALLOWED_ON_NONLEAF, "subordinate objects must be deleted first");
    }
    Operation.requireMovable(target);
    last = !tree || collectBelow(target.id(), guard, reads);
    if (last) {
      reads.dependOn(Key.children(target.id()));
      ops.add(new Op.Delete(target.id()));
      ops.addAll(reads.marksForFreeing(target));
    }
  }

  /** Returns false if the change is full before the subtree is. */
  private boolean collectBelow(long parent, WriteGuard guard, Reads reads) throws LDAPException {
    for (long id : reads.directory().children(parent, MAX_ENTRIES_PER_CHANGE + 1)) {
      reads.dependOn(Key.place(id));
      reads.dependOn(Key.children(id));
      Entry child = reads.directory().get(id);
      if (child != null) {
        guard.allow(child);
        if (!collectBelow(id, guard, reads) || ops.size() >= MAX_ENTRIES_PER_CHANGE) {
          return false;
        }
        ops.add(new Op.Delete(id));
      }
    }
    return true;
  }

  @Override
  public Entry target() {
    return target;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return new Plan(current, List.of(), List.of(), 0);
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return ops;
  }

  @Override
  public boolean last() {
    return last;
  }
}
