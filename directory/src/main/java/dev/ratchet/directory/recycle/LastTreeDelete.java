package dev.ratchet.directory.recycle;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.util.StaticUtils;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Tells the entries of one tree delete from those that were deleted by other requests.
 *
 * <p>The entries of one change share a stamp. A <em>root</em> of a change is one of them whose
 * parent that change left. A change that completes a delete has one root. One with several is a
 * <em>step</em> of a large tree delete, which the nearest completing change above it finished.
 */
final class LastTreeDelete {
  /** The steps of one request follow each other sooner than this, or the request has failed. */
  private static final long LONGEST_STEP_MILLIS = 60_000;

  private static final Comparator<Stamp> BY_TIME =
      Comparator.comparingLong(Stamp::timeMillis).thenComparingLong(Stamp::originUsn);

  /** An entry, with the deletes that are in force, or else with the last one that was undone. */
  private record Deleted(long id, long parent, List<Stamp> stamps) {}

  private final Directory directory;
  private final long top;
  private final List<Item> inBin;
  private final List<Deleted> deleted = new ArrayList<>();
  private final Map<Long, Deleted> parents = new HashMap<>();
  private final Map<Stamp, Integer> rootCounts = new HashMap<>();

  /** {@code inBin} has the deleted entries at and below {@code top}, newest first, and not none. */
  LastTreeDelete(Directory directory, long top, List<Item> inBin) {
    this.directory = directory;
    this.top = top;
    this.inBin = inBin;
    inBin.forEach(item -> deleted.add(read(item.id())));
    deleted.addAll(undoneSince(inBin.getFirst().deletedMillis() - LONGEST_STEP_MILLIS));
    countRoots();
  }

  /**
   * What the bin still has of the tree delete that took {@code top}, or if that is live, of the
   * last delete below it. Empty if that was no tree delete, or if its entries are not certain.
   */
  Optional<List<Item>> items() {
    List<Deleted> roots = directory.get(top) == null ? List.of(read(top)) : rootsOfLastChange();
    if (roots.size() != 1) {
      return Optional.empty();
    }
    Deleted root = roots.getFirst();
    Set<Long> taken = new HashSet<>();
    TreeSet<Stamp> steps = new TreeSet<>(BY_TIME);
    for (Deleted entry : deleted) {
      List<Stamp> others = entry.stamps.stream().filter(s -> !root.stamps.contains(s)).toList();
      if (others.isEmpty() || (others.stream().allMatch(this::isStep) && leadsTo(entry, root))) {
        taken.add(entry.id);
        steps.addAll(others);
      }
    }
    boolean isTree = taken.size() > 1 || (root.id == top && deleted.size() == 1);
    return isTree && areOfOneRequest(steps, root.stamps.getLast())
        ? Optional.of(inBin.stream().filter(item -> taken.contains(item.id())).toList())
        : Optional.empty();
  }

  private List<Deleted> rootsOfLastChange() {
    Stamp last = deleted.stream().flatMap(e -> e.stamps.stream()).max(BY_TIME).orElseThrow();
    return deleted.stream()
        .filter(entry -> entry.stamps.contains(last) && (entry.id == top || isRoot(entry, last)))
        .toList();
  }

  /** Whether only steps lie between the entry and the change that took the root. */
  private boolean leadsTo(Deleted entry, Deleted root) {
    for (Deleted at = parentOf(entry); !at.stamps.isEmpty(); at = parentOf(at)) {
      if (at.stamps.stream().anyMatch(root.stamps::contains)) {
        return true;
      } else if (at.id == top || !at.stamps.stream().allMatch(this::isStep)) {
        return false;
      }
    }
    return false;
  }

  private static boolean areOfOneRequest(NavigableSet<Stamp> steps, Stamp last) {
    Stamp next = last;
    for (Stamp step : steps.descendingSet()) {
      if (!step.origin().equals(next.origin())
          || Math.abs(next.timeMillis() - step.timeMillis()) > LONGEST_STEP_MILLIS) {
        return false;
      }
      next = step;
    }
    return true;
  }

  private boolean isStep(Stamp change) {
    return rootCounts.getOrDefault(change, 0) > 1;
  }

  /** A step of a delete above {@code top} may have all but one of its roots elsewhere. */
  private void countRoots() {
    Set<Long> ids = new HashSet<>();
    for (Deleted entry : deleted) {
      ids.add(entry.id);
      entry.stamps.forEach(stamp -> rootCounts.put(stamp, 0));
    }
    Stream<Deleted> elsewhere =
        new RecycleBin(directory)
                .newest(
                    item ->
                        !ids.contains(item.id()) && rootCounts.containsKey(item.deletion().stamp()),
                    Integer.MAX_VALUE)
                .items()
                .stream()
                .map(item -> read(item.id()));
    Stream.concat(deleted.stream(), elsewhere)
        .flatMap(entry -> entry.stamps.stream().filter(stamp -> isRoot(entry, stamp)))
        .forEach(stamp -> rootCounts.merge(stamp, 1, Integer::sum));
  }

  private boolean isRoot(Deleted entry, Stamp change) {
    return !parentOf(entry).stamps.contains(change);
  }

  private Deleted parentOf(Deleted entry) {
    return parents.computeIfAbsent(entry.parent, this::read);
  }

  private Deleted read(long id) {
    if (directory.get(id) instanceof Entry live) {
      List<Deletion> undone = live.state().deletions();
      return new Deleted(
          id, live.parentId(), undone.isEmpty() ? List.of() : List.of(undone.getLast().stamp()));
    }
    return Tombstone.of(directory, id) instanceof Tombstone kept
        ? new Deleted(
            id, kept.name().parent(), kept.deletions().stream().map(Deletion::stamp).toList())
        : new Deleted(id, EntryId.NONE, List.of());
  }

  /** An entry's modifyTimestamp is never before a delete that it has had, whatever the clocks. */
  private List<Deleted> undoneSince(long millis) {
    List<Deleted> undone = new ArrayList<>();
    if (directory.get(top) instanceof Entry live) {
      Filter changed =
          Filter.createGreaterOrEqualFilter(
              Types.MODIFY_TIMESTAMP.name(),
              StaticUtils.encodeGeneralizedTime(Math.max(0, millis) / 1000 * 1000));
      Cursor cursor =
          directory.search(
              live,
              Scope.SUBTREE,
              dev.ratchet.schema.Filter.compile(changed, directory.schema()),
              Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry && entry.state().undeleted()) {
          undone.add(read(entry.id()));
        }
      }
    }
    return undone;
  }
}
