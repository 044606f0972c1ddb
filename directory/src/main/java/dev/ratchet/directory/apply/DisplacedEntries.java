package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the entries that a batch may show under other names without renaming them: rivals for a
 * name, and those that leave LostAndFound. The {@link SyncFloor} dates those that are in it. It
 * reads the store as it is before the batch.
 */
final class DisplacedEntries {
  /** For more departures than these, it reads the contested names in place of their entries. */
  private static final int MAX_ENTRIES_READ = 512;

  private final PublishedState published;
  private final CachedStore store;
  private final EncodedChanges changes;
  private final Ids found = new Ids();

  private DisplacedEntries(PublishedState published, EncodedChanges changes) {
    this.published = published;
    this.changes = changes;
    store = published.store();
  }

  /** In order. {@code reshapes} is whether the batch ends with a conflict that it has changed. */
  static long[] of(
      PublishedState published, EncodedChanges changes, boolean reshapes, boolean partlyHeld) {
    if (!reshapes && !changes.renamesOrDeletes()) {
      return new long[0];
    }
    DisplacedEntries displaced = new DisplacedEntries(published, changes);
    displaced.addPassingRivals();
    if (reshapes) {
      displaced.addRivals();
      displaced.addFormerOrphans();
    }
    displaced.addUnhidden(partlyHeld);
    long[] deleted = changes.deleted.sorted();
    return Arrays.stream(displaced.found.sorted())
        .filter(id -> !Ids.contains(deleted, id))
        .toArray();
  }

  /**
   * A conflict may begin and end within the batch. A client can have seen it all the same, if the
   * batch joins changes that were applied one by one before a crash.
   */
  private void addPassingRivals() {
    long[] deleted = changes.deleted.sorted();
    Map<Long, Name> last = new HashMap<>();
    Set<ByteBuffer> passing = new HashSet<>();
    for (EncodedChanges.Naming naming : changes.namings) {
      Name earlier = last.put(naming.id(), naming.name());
      if (Ids.contains(deleted, naming.id())) {
        passing.add(ByteBuffer.wrap(key(naming.name())));
      }
      if (earlier != null) {
        // Which of the two stands is for their stamps to say.
        passing.add(ByteBuffer.wrap(key(earlier)));
        passing.add(ByteBuffer.wrap(key(naming.name())));
      }
    }
    if (!passing.isEmpty()) {
      changes.claims.stream()
          .filter(claim -> passing.contains(ByteBuffer.wrap(claim.nameKey())))
          .forEach(claim -> found.add(claim.id()));
      passing.forEach(name -> addClaimants(bytes(name)));
    }
  }

  private void addRivals() {
    Anomalies anomalies = published.anomalies();
    if (!anomalies.anyContested()) {
      return;
    }
    changes.claims.stream()
        .map(EncodedChanges.Claim::nameKey)
        .filter(anomalies::isContested)
        .forEach(this::addClaimants);
    Ids departures = new Ids().addAll(changes.renamed.toArray()).addAll(changes.deleted.toArray());
    long[] leaving = departures.addAll(changes.marked.toArray()).sorted();
    if (leaving.length > MAX_ENTRIES_READ) {
      anomalies.contested().stream()
          .filter(name -> Ids.intersect(claimants(name), leaving).length > 0)
          .forEach(this::addClaimants);
      return;
    }
    for (long id : leaving) {
      if (changes.row(store, id) instanceof Row row && anomalies.isContested(key(row.name()))) {
        addClaimants(key(row.name()));
      }
    }
  }

  /** The children of a parent that comes or comes back, and the orphans that cut a cycle. */
  private void addFormerOrphans() {
    long[] created = changes.created.sorted();
    for (long suspect : published.anomalies().suspects()) {
      if (Ids.contains(created, suspect)) {
        published.tree().names().children(suspect, child -> found.add(child.id()).size() > 0);
      }
    }
    changes.claims.stream()
        .filter(claim -> changes.undeleted.contains(claim.parent()))
        .forEach(claim -> found.add(claim.id()));
    for (long orphan : published.tree().derivedChildren(EntryId.LOST_AND_FOUND)) {
      if (store.row(orphan) instanceof Row row && store.row(row.parent()) != null) {
        found.add(orphan);
      }
    }
  }

  /**
   * All that stays below a hidden entry which is moved or deleted. A client that read everything
   * meanwhile has none of it. After a crash one batch may join the hiding, a move into the tree,
   * and the end. A store that a crash left with part of the batch cannot tell what was hidden.
   */
  private void addUnhidden(boolean partlyHeld) {
    HiddenTrees trees = published.anomalies().hidden();
    if (trees.unended().isEmpty()
        && changes.hidden.isEmpty()
        && !(partlyHeld && trees.anyBeforeOpening())) {
      return;
    }
    // Only suspects have children.
    Set<Long> parents = Set.copyOf(published.anomalies().suspects());
    IdSet below = new IdSet();
    for (long id : changes.leaving()) {
      if (parents.contains(id) && (partlyHeld || isHiddenMeanwhile(id))) {
        addSubtree(id, below);
      }
    }
    // An entry may have moved below another before that one moved into the tree.
    for (long known = -1; known < below.size(); ) {
      known = below.size();
      for (EncodedChanges.Naming naming : changes.namings) {
        long parent = naming.name().parent();
        if (!below.contains(naming.id()) && (below.contains(parent) || isHiddenMeanwhile(parent))) {
          addSubtree(naming.id(), below);
        }
      }
    }
  }

  private boolean isHiddenMeanwhile(long id) {
    if (changes.hidden.stream().anyMatch(tree -> tree.op().names(id))) {
      return true;
    }
    return published.tree().find(id) instanceof Tree.Found entry
        && (entry.place().hidden()
            || (!changes.hidden.isEmpty() && isHiddenMeanwhile(entry.place().parent().id())));
  }

  private void addSubtree(long top, IdSet seen) {
    Ids below = new Ids().add(top);
    for (int i = 0; i < below.size(); i++) {
      if (seen.add(below.get(i))) {
        published.tree().names().children(below.get(i), child -> below.add(child.id()).size() > 0);
      }
    }
    found.addAll(below.toArray());
  }

  private void addClaimants(byte[] name) {
    for (long id : claimants(name)) {
      if (changes.row(store, id) instanceof Row row && Arrays.equals(key(row.name()), name)) {
        found.add(id);
      }
    }
  }

  private long[] claimants(byte[] name) {
    return Ids.decode(store.database().get(Family.NAMES, name));
  }

  private static byte[] key(Name name) {
    return Keys.name(name.parent(), name.normalizedRdn());
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  private static byte[] bytes(ByteBuffer name) {
    return name.array();
  }
}
