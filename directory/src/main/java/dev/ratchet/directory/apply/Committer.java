package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.BatchEffects;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.directory.published.TextChanges;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.AppliedBatch;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Levels;
import dev.ratchet.store.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last step of a live batch and of a mount. For the writer. */
final class Committer {
  /**
   * What changes do to entries that they do not write.
   *
   * @param reshapes whether they may change the names of such entries
   * @param displaced the entries that they may show under other names
   * @param regrouped the groups whose member lists they change; null for all
   */
  record Reach(boolean reshapes, long[] displaced, long @Nullable [] regrouped) {}

  private final PublishedState published;
  private final LateAdds lateAdds;
  private final long reachedUsn;

  /** The entries outside the base, and some that once were. */
  private final Set<Long> configuration = new HashSet<>();

  /** Each hears of every batch that a read may miss which began after it was added. */
  final Set<Overtaking> watchers = ConcurrentHashMap.newKeySet();

  volatile boolean serving;

  Committer(PublishedState published) {
    this.published = published;
    lateAdds = new LateAdds(published);
    reachedUsn = published.reachedUsn();
    configuration.add(EntryId.SCHEMA);
    findConfiguration(EntryId.CONFIG);
  }

  private void findConfiguration(long id) {
    configuration.add(id);
    for (long child : published.tree().children(id, Integer.MAX_VALUE)) {
      findConfiguration(child);
    }
  }

  /** After one batch fails every later one does, as its first USN does not follow. */
  void requireNext(long firstUsn) {
    Invariant.check(firstUsn == published.appliedUsn + 1, "changes are applied in USN order");
  }

  /** The entries outside the base that these levels change, or give children. */
  long[] configurationIn(Levels incoming) {
    long[] all = configuration.stream().mapToLong(Long::longValue).toArray();
    return new Ids()
        .addAll(Arrays.stream(all).filter(incoming::holds).toArray())
        .addAll(incoming.parentsAmong(all))
        .sorted();
  }

  /** Reads again what a mount may have changed unnoticed. */
  void mounted(boolean configures) {
    if (configures) {
      findConfiguration(EntryId.CONFIG);
    }
    lateAdds.mounted();
    watchers.forEach(Overtaking::loseTrack);
  }

  Reach reachOf(EncodedChanges changes, boolean reshapes) {
    boolean partlyHeld = published.appliedUsn < reachedUsn;
    return new Reach(
        reshapes,
        DisplacedEntries.of(published, changes, reshapes, partlyHeld),
        affectedGroups(changes, reshapes, partlyHeld));
  }

  /** Null stands for all. The store cannot tell what came before a change that it partly holds. */
  private long @Nullable [] affectedGroups(
      EncodedChanges changes, boolean reshapes, boolean partlyHeld) {
    if (!changes.hidden.isEmpty() || lateAdds.mayTakeValues(changes)) {
      return null;
    } else if (!reshapes && !changes.renamesOrDeletes()) {
      return new long[0];
    }
    return partlyHeld ? null : AffectedGroups.of(published, changes, reshapes);
  }

  /** Dates what the changes reach, and shows them once {@code write} has stored them. */
  void commit(
      EncodedChanges changes, LayerHead head, long usn, Reach reach, Consumer<AppliedBatch> write) {
    KeyValueBatch batch = changes.writes;
    SyncFloor floor = raiseFloor(changes, usn, reach, batch);
    Ids dated =
        new Ids()
            .addAll(reach.displaced)
            .addAll(Objects.requireNonNullElse(reach.regrouped, new long[0]));
    long[] ids = date(dated.sorted(), changes, usn, batch);
    published.minutes().note(published.appliedUsn, changes.nowSeconds, batch);
    var progress = new Progress(usn, published.entries + changes.added - changes.deleted.size());
    long seconds = Math.max(changes.nowSeconds, changes.latestArrivalSeconds);
    published.publish(
        effects(changes, usn, ids, reach),
        () -> {
          if (!changes.hidden.isEmpty()) {
            published.history().noteAllChanged(usn);
          }
          write.accept(new AppliedBatch(batch, changes.recentValues, ids, seconds, head, progress));
          published.anomalies().hidden().applied(changes.hidden, ids, changes.anyTreeStep);
          published.syncFloor = floor;
          published.entries = progress.entries();
          if (Ids.contains(ids, EntryId.SCHEMA) || Ids.contains(ids, EntryId.INDEXES)) {
            published.reconfigure();
          }
        });
    lateAdds.applied(changes);
    watchers.forEach(watcher -> watcher.add(changes));
    published.layers().boundMemory();
  }

  private BatchEffects effects(EncodedChanges changes, long usn, long[] ids, Reach reach) {
    boolean reshapes = reach.reshapes;
    long[] regrouped = reach.regrouped;
    boolean regroups =
        reshapes
            || changes.links.size() > 0
            || !changes.namedEdits.isEmpty()
            || changes.renamesOrDeletes()
            || !changes.undeleted.isEmpty()
            || (published.anyDanglingName && !changes.claims.isEmpty());
    Ids unindexed = new Ids();
    boolean editsNames = false;
    for (EncodedChanges.NamedEdit named : changes.namedEdits) {
      editsNames |= named.edit().kind().namesEntries();
      if (!named.edit().present()) {
        unindexed.add(named.group());
      }
    }
    return new BatchEffects(
        usn,
        ids,
        changes.editedOnlyInMembers(reach.displaced),
        changes.renamed.toArray(),
        changes.deleted.toArray(),
        changes.links.toArray(),
        unindexed.sorted(),
        !changes.undeleted.isEmpty(),
        reshapes,
        regrouped == null || editsNames || !changes.undeleted.isEmpty(),
        !changes.claims.isEmpty(),
        regroups,
        touchesConfiguration(changes, ids),
        texts(changes, reshapes, regrouped));
  }

  private static TextChanges texts(
      EncodedChanges changes, boolean reshapes, long @Nullable [] regrouped) {
    if (regrouped == null
        || reshapes
        || !changes.undeleted.isEmpty()
        || Ids.contains(changes.ids, EntryId.SCHEMA)) {
      return new TextChanges(List.of(), new long[0], true, true);
    }
    List<TextChanges.Edited> edits = new ArrayList<>(changes.namedEdits.size());
    for (EncodedChanges.NamedEdit named : changes.namedEdits) {
      Edit.MemberName edit = named.edit();
      edits.add(new TextChanges.Edited(named.group(), edit.kind(), edit.key(), edit.present()));
    }
    return new TextChanges(edits, regrouped, changes.renamed.size() > 0, false);
  }

  /** Returns all the entries that the batch then appends to. */
  private static long[] date(
      long[] entries, EncodedChanges changes, long usn, KeyValueBatch batch) {
    if (entries.length == 0) {
      return changes.ids;
    }
    EntryState arrival = new EntryState();
    arrival.arrived(usn, changes.nowSeconds);
    byte[] fragment = StateCodec.encode(arrival);
    for (long id : entries) {
      batch.append(Family.ENTRIES, Keys.number(id), fragment);
    }
    return new Ids().addAll(changes.ids).addAll(entries).sorted();
  }

  private SyncFloor raiseFloor(EncodedChanges changes, long usn, Reach reach, KeyValueBatch batch) {
    boolean guessed = !published.knowsTime.getAsBoolean();
    // A guess may be far ahead, so only a known time goes into the floor.
    SyncFloor floor = guessed ? published.syncFloor : published.syncFloor();
    boolean lapses = guessed != floor.hasGuessedDates();
    floor = lapses ? floor.afterLapse() : floor;
    boolean allGroups = reach.regrouped == null;
    boolean orphans = reach.reshapes && published.anomalies().anySuspect();
    if (!allGroups && !orphans && !lapses) {
      return floor;
    }
    long seconds = Math.min(changes.nowSeconds, published.nowSeconds());
    long displacedUsn = reach.displaced.length > 0 ? usn : 0;
    floor = allGroups ? floor.max(new SyncFloor(0, 0, usn, seconds, 0, 0, displacedUsn, 0)) : floor;
    floor = orphans ? floor.max(new SyncFloor(0, 0, 0, 0, usn, seconds, 0, 0)) : floor;
    floor.save(batch);
    return floor;
  }

  private boolean touchesConfiguration(EncodedChanges changes, long[] ids) {
    for (boolean grew = true; grew; ) {
      grew = false;
      long outside = -1;
      for (EncodedChanges.Claim claim : changes.claims) {
        if (claim.parent() != outside && configuration.contains(claim.parent())) {
          grew |= configuration.add(claim.id());
        } else {
          outside = claim.parent();
        }
      }
    }
    for (long id : configuration) {
      // The change log edits cn=config itself, which configures nothing. A mount touches it for a
      // new child.
      if (Ids.contains(ids, id) && !(id == EntryId.CONFIG && changes.edits(id))) {
        return true;
      }
    }
    return false;
  }
}
