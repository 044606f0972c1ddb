package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.model.Write;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the list of a hidden tree into changes, with children before their parents and the top last.
 * Every listed entry gets the delete, wherever it is by now, and no other does.
 */
final class TreeSteps {
  private final HiddenTrees.Hidden hidden;
  private final IdRanges listed;
  private final long top;

  /** The list is read from its end, since most entries are younger than their parents. */
  private long unread;

  /** Those of the last step, which may not have been saved. */
  private final Queue<Long> tried = new ArrayDeque<>();

  private final Queue<Long> waitingForChildren = new ArrayDeque<>();

  TreeSteps(HiddenTrees.Hidden hidden) {
    this.hidden = hidden;
    listed = hidden.op().entries();
    top = hidden.op().id();
    unread = listed.floor(Long.MAX_VALUE);
  }

  WriteOperation next(Reads reads) throws Refusal {
    Directory directory = reads.directory();
    reads.dependOn(ReadKey.place(top));
    if (!directory.published().anomalies().hidden().unended().contains(hidden)) {
      throw Refusal.of(ResultCode.NO_SUCH_OBJECT, "another server has finished the tree delete");
    }
    Deletes deletes = new Deletes(reads, hidden.op().author(), hidden.stamp());
    List<Long> taken = new ArrayList<>();
    while (!deletes.isFull() && !deletes.contains(top)) {
      long id = nextId();
      if (take(id, deletes, directory)) {
        reads.dependOn(ReadKey.place(id));
        taken.add(id);
      }
    }
    taken.stream().filter(id -> id != top).forEach(tried::add);
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    return new Step(base, deletes, deletes.contains(top));
  }

  private long nextId() {
    if (!tried.isEmpty()) {
      return tried.remove();
    }
    while (unread != EntryId.NONE) {
      long id = unread;
      unread = listed.floor(id - 1);
      if (id != top) {
        return id;
      }
    }
    return waitingForChildren.isEmpty() ? top : waitingForChildren.remove();
  }

  private boolean take(long id, Deletes deletes, Directory directory) {
    if (directory.getEvenIfHidden(id) instanceof Entry entry) {
      if (id != top && hasChildLeft(id, deletes, directory.published().tree())) {
        waitingForChildren.add(id);
      } else {
        deletes.add(entry);
      }
    } else if (id == top
        || (Tombstone.of(directory, id) instanceof Tombstone kept
            && !kept.state().hasHadDelete(hidden.stamp()))) {
      deletes.add(id);
    }
    return deletes.contains(id);
  }

  /** It goes by the shown parents, which form no cycle. */
  private boolean hasChildLeft(long parent, Deletes deletes, Tree tree) {
    boolean[] found = {false};
    tree.names()
        .children(
            parent,
            child -> {
              found[0] |=
                  child.id() != top
                      && listed.contains(child.id())
                      && !deletes.contains(child.id())
                      && tree.place(child).parent().id() == parent;
              return !found[0];
            });
    return found[0];
  }

  /** It has no target, since another request may have deleted the top. */
  private record Step(Entry base, Deletes deletes, boolean last) implements WriteOperation {
    @Override
    public @Nullable Entry target() {
      return null;
    }

    @Override
    public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
      return new Plan(base, List.of(), List.of(), 0);
    }

    @Override
    public long versionToPass() {
      return deletes.seenVersion();
    }

    @Override
    public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
      return deletes.ops();
    }
  }
}
