package dev.ratchet.reconcile.follow;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.sync.Baseline;
import dev.ratchet.directory.sync.ChangedEntries;
import dev.ratchet.directory.sync.Dependencies;
import dev.ratchet.interop.foreign.Bookkeeping;
import dev.ratchet.reconcile.api.Following.Changes;
import dev.ratchet.reconcile.api.Following.Position;
import dev.ratchet.reconcile.api.Following.Referrer;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Tells {@code ratchet follow} what anyone has written in the cluster, itself included. */
public final class ClusterChanges {
  private ClusterChanges() {}

  public static Changes since(Position from, Directory directory, String run) {
    Position until = new Position(run, directory.appliedUsn());
    List<String> namesakes = Bookkeeping.namesakesIn(directory.schema());
    List<Referrer> written = new ArrayList<>();
    List<String> others = new ArrayList<>();
    ChangedEntries changed = from.run().equals(run) ? after(from.usn(), directory) : null;
    if (changed == null || changed.unknown()) {
      return new Changes(until, false, written, others, namesakes);
    }
    for (long id : changed.present()) {
      if (directory.get(id) instanceof Entry entry) {
        if (id == EntryId.BASE) {
          others.add(entry.uuid().toString());
        } else if (Mirror.isFollowed(entry, directory)) {
          written.add(new Referrer(entry.uuid().toString(), entry.dn().toString()));
        }
      }
    }
    for (List<UUID> level : changed.gone(1000).reversed()) {
      level.forEach(uuid -> others.add(uuid.toString()));
    }
    return new Changes(until, true, written, others, namesakes);
  }

  private static ChangedEntries after(long usn, Directory directory) {
    Dependencies none = new Dependencies(Filter.Constant.TRUE, _ -> false, _ -> false);
    var all = new ChangedEntries.Content(EntryId.BASE, Scope.SUBTREE, _ -> true, _ -> true, none);
    ChangedEntries changed = new ChangedEntries(directory, all, new Baseline(usn + 1, Set.of()));
    for (boolean more = true; more; ) {
      more = changed.step();
    }
    return changed;
  }
}
