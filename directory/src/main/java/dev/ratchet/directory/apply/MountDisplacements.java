package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Finds the entries that a mount may show otherwise, though it has no row for them. It does for
 * layers what {@link DisplacedEntries} does for a batch, but knows no single changes, and so takes
 * more. It reads the tree as it is before the mount.
 */
final class MountDisplacements {
  private final PublishedState published;
  private final Database coming;
  private final MountSurvey survey;
  private final EncodedChanges notes;
  private final IdSet found = new IdSet();

  private MountDisplacements(PublishedState published, MountSurvey survey, EncodedChanges notes) {
    this.published = published;
    coming = survey.coming();
    this.survey = survey;
    this.notes = notes;
  }

  /** With {@code replayed}, clients may have seen the changes one by one before a crash. */
  static long[] of(
      PublishedState published, MountSurvey survey, EncodedChanges notes, boolean replayed) {
    var displaced = new MountDisplacements(published, survey, notes);
    displaced.addRivals();
    displaced.addOrphans(replayed);
    displaced.addUnhidden(replayed);
    return displaced.mayLiveAmong(displaced.found.from(0, Integer.MAX_VALUE));
  }

  private void addRivals() {
    survey.rivals.forEach(found::add);
    long[] marked = notes.marked.sorted();
    List<long[]> contests =
        published.anomalies().contested().stream()
            .map(name -> Ids.decode(published.store().name(name)))
            .toList();
    long[] leaving =
        survey.leavingAmong(contests.stream().flatMapToLong(Arrays::stream).sorted().toArray());
    for (long[] claimants : contests) {
      if (Arrays.stream(claimants)
          .anyMatch(id -> Ids.contains(leaving, id) || Ids.contains(marked, id))) {
        Arrays.stream(claimants).forEach(found::add);
      }
    }
  }

  private void addOrphans(boolean replayed) {
    Arrays.stream(published.tree().derivedChildren(EntryId.LOST_AND_FOUND)).forEach(found::add);
    for (long parent : replayed ? notes.undeleted : Set.<Long>of()) {
      Arrays.stream(children(parent)).forEach(found::add);
    }
  }

  private void addUnhidden(boolean replayed) {
    HiddenTrees trees = published.anomalies().hidden();
    boolean partlyHeld =
        trees.anyBeforeOpening() && published.appliedUsn() < published.reachedUsn();
    if (trees.unended().isEmpty() && notes.hidden.isEmpty() && !partlyHeld) {
      return;
    }
    Ids parents = new Ids();
    long[] suspects = survey.suspects.stream().mapToLong(Long::longValue).sorted().toArray();
    for (long suspect : survey.leavingAmong(suspects)) {
      if (replayed || !published.tree().shows(suspect)) {
        parents.add(suspect);
      }
    }
    IdSet listed = new IdSet();
    for (int i = 0; i < parents.size(); i++) {
      if (listed.add(parents.get(i))) {
        long[] children = children(parents.get(i));
        Arrays.stream(children).forEach(found::add);
        parents.addAll(coming.parentsAmong(children));
      }
    }
  }

  private long[] children(long parent) {
    Ids children = new Ids();
    coming.scanNames(
        Keys.number(parent),
        at -> {
          children.addAll(Ids.decode(at.value()));
          return true;
        });
    return mayLiveAmong(children.sorted());
  }

  private long[] mayLiveAmong(long[] ids) {
    long[] deleted = survey.incoming().among(ids, EntryEvent.DELETED);
    return Arrays.stream(ids)
        .filter(id -> !Ids.contains(deleted, id) || notes.undeleted.contains(id))
        .toArray();
  }
}
