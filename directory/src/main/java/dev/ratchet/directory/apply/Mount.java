package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.CachedStore;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.EntryEvent;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Layer;
import dev.ratchet.directory.storage.Levels;
import dev.ratchet.directory.storage.OutdatedKeys;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.model.LayerHead;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Layers on their way into the store. They show at one instant, and a crash keeps all of them or
 * none. They may overlap with what the store holds, even with what it has purged.
 */
final class Mount implements AutoCloseable {
  /** With more rows, listing what they outdate costs more than the rest of the cache is worth. */
  private static final long MAX_ROWS_BARRED = 2_000_000;

  /** Up to so many added and deleted entries are read, to count the store's entries exactly. */
  private static final int MAX_COUNTED = 1024;

  private final PublishedState published;
  private final Committer committer;
  private final CachedStore store;
  private final List<Layer> layers;
  private final Levels incoming;
  private final Database coming;
  private final Overtaking overtaking = new Overtaking();
  private final boolean replayed;
  private @Nullable MountSurvey surveyed;
  private @Nullable OutdatedKeys barred;

  /**
   * It releases the layers as it closes.
   *
   * @param replayed whether they were made here, of changes that clients may have seen before
   */
  Mount(PublishedState published, Committer committer, List<Layer> layers, boolean replayed) {
    this.replayed = replayed;
    this.published = published;
    this.committer = committer;
    this.layers = layers;
    store = published.store();
    incoming = Levels.of(layers, published.catalog().sections());
    coming = store.database().with(layers);
  }

  /** Does beside the writer the reads that {@link #commit} would otherwise keep it waiting for. */
  void prepare() {
    committer.watchers.add(overtaking);
    surveyed = survey();
    if (committer.serving && layers.stream().mapToLong(Layer::rowCount).sum() <= MAX_ROWS_BARRED) {
      barred = store.bar(incoming);
    }
  }

  private MountSurvey survey() {
    return new MountSurvey(store.database(), coming, incoming, replayed);
  }

  /** For the writer. */
  void commit(long firstUsn, long lastUsn, long nowSeconds) {
    committer.requireNext(firstUsn);
    committer.watchers.remove(overtaking);

    layers.forEach(layer -> layer.place(firstUsn - 1, lastUsn, nowSeconds));
    MountSurvey survey = surveyed != null && overtaking.isComplete() ? surveyed : survey();
    published.publish(published.catalog(), coming);

    EncodedChanges notes = new EncodedChanges(published.catalog(), nowSeconds, 0);
    restore(survey, notes);
    notes.claims.forEach(claim -> overtaking.names.add(claim.nameKey()));
    // The survey may have taken these for live, though their purged deletes hold.
    notes.undeleted.forEach(overtaking.leaving::add);
    survey.check(overtaking.names, overtaking.leaving.sorted());
    published.lookForDanglingNames(coming);
    long[] configuration = committer.configurationIn(incoming);
    Arrays.stream(configuration).forEach(notes::touch);
    noteTreeDeletes(survey, notes);
    notes.marked.addAll(incoming.entries(EntryEvent.DISPLACED));
    notes.added = addedEntries(survey, notes, lastUsn - firstUsn + 1);
    notes.sort();

    long[] displaced = MountDisplacements.of(published, coming, survey, notes, replayed);
    survey.contested.forEach(name -> published.anomalies().contest(name, notes.writes));
    survey.suspects.forEach(id -> published.anomalies().suspect(id, notes.writes));
    var reach =
        new Committer.Reach(true, displaced, movesNames(survey, notes) ? null : new long[0]);
    published.noteDraining(lastUsn - firstUsn + 1);
    committer.commit(
        notes,
        LayerHead.EMPTY,
        lastUsn,
        reach,
        batch -> {
          published.history().noteMount(lastUsn, survey.renamed.length > 0);
          store.mount(layers, batch, barred);
        });
    committer.mounted(configuration.length > 0);
  }

  /**
   * Besides what the layers undelete, it takes the entries that they delete, and so have no keys
   * for, though this store has the undelete; and those that they add though it has purged them.
   */
  private void restore(MountSurvey survey, EncodedChanges notes) {
    Ids everUndeleted =
        new Ids()
            .addAll(store.postings(EntryEvent.UNDELETED.term(), 0, Integer.MAX_VALUE))
            .addAll(new FormerNames(store).returned());
    Ids doubtful =
        new Ids()
            .addAll(incoming.entries(EntryEvent.UNDELETED))
            .addAll(incoming.among(everUndeleted.sorted(), EntryEvent.DELETED, EntryEvent.KEYLESS))
            .addAll(PurgedEntries.among(coming, survey.born));
    for (long id : doubtful.sorted()) {
      notes.undeleted.add(id);
      notes.writes.put(Family.INDEX, EntryEvent.UNDELETED.key(id), Database.NONE);
    }
    Restoration.run(store, coming, notes);
  }

  private void noteTreeDeletes(MountSurvey survey, EncodedChanges notes) {
    HiddenTrees trees = published.anomalies().hidden();
    notes.hidden.addAll(trees.newIn(coming));
    notes.anyTreeStep = survey.deleted.length > 0;
    Stream.concat(trees.unended().stream(), notes.hidden.stream())
        .forEach(tree -> notes.touch(tree.op().id()));
  }

  /** Whether a member value, or another value that names an entry, may show otherwise. */
  private boolean movesNames(MountSurvey survey, EncodedChanges notes) {
    return survey.leaving.length + notes.marked.size() + notes.undeleted.size() > 0
        || (survey.born.length > 0
            && !(published.anomalies().none() && new FormerNames(store).isEmpty()));
  }

  private int addedEntries(MountSurvey survey, EncodedChanges notes, long newChanges) {
    if (survey.born.length + survey.deleted.length + notes.undeleted.size() <= MAX_COUNTED) {
      Ids all = new Ids().addAll(survey.born).addAll(survey.deleted);
      notes.undeleted.forEach(all::add);
      return (int)
          Arrays.stream(all.sorted())
              .map(id -> (survey.lives(id) ? 1 : 0) - (store.uncachedRow(id) == null ? 0 : 1))
              .sum();
    }
    long writes =
        layers.stream()
            .flatMap(layer -> layer.head().spans().stream())
            .mapToLong(LayerHead.Span::writes)
            .sum();
    long added = survey.born.length + (long) notes.created.size() - survey.deleted.length;
    return (int) (added * newChanges / Math.max(writes, newChanges));
  }

  @Override
  public void close() {
    committer.watchers.remove(overtaking);
    if (barred != null) {
      store.unbar(barred);
    }
    layers.forEach(Layer::release);
  }
}
