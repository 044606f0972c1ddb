package dev.ratchet.directory.verify;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;

/**
 * How this server shows entries otherwise than their records say. Equal records do not make that
 * equal, because it also rests on the {@link Anomalies} that each server notes for itself. An entry
 * that merely lies below a displaced one has no displacement of its own.
 */
final class Displacements {
  private static final int LOST_NAME = 1;
  private static final int IN_LOST_AND_FOUND = 2;
  private static final int TOP_OF_HIDDEN_TREE = 4;

  private final Tree tree;
  private final Anomalies anomalies;
  private final long[] orphans;
  private final long[] hiddenTops;

  Displacements(PublishedState published) {
    tree = published.tree();
    anomalies = published.anomalies();
    orphans = tree.derivedChildren(EntryId.LOST_AND_FOUND);
    hiddenTops =
        anomalies.hidden().unended().stream().mapToLong(each -> each.op().id()).sorted().toArray();
  }

  /** One byte of flags, and 0 for an entry that is shown as it is stored. */
  int of(Row row) {
    boolean orphan = Ids.contains(orphans, row.id());
    boolean mayLose = orphan || (anomalies.anyContested() && anomalies.involve(row.name()));
    return (mayLose && !row.marked() && tree.place(row).conflicted() ? LOST_NAME : 0)
        | (orphan ? IN_LOST_AND_FOUND : 0)
        | (Ids.contains(hiddenTops, row.id()) ? TOP_OF_HIDDEN_TREE : 0);
  }
}
