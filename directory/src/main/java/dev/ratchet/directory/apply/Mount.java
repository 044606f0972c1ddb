package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.model.LayerHead;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Layer;
import dev.ratchet.store.Levels;
import dev.ratchet.store.OutdatedKeys;
import java.util.ArrayList;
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
  private final List<Layer> layers = new ArrayList<>();
  private final long bytes;
  private final boolean replayed;
  private Overtaking overtaking = new Overtaking();
  private MountSurvey survey;
  private @Nullable OutdatedKeys barred;

  /** Only the terms of these are among the barred keys. */
  private List<Index> barredIndexes = List.of();

  /**
   * @param bytes of all its layers
   * @param replayed whether they were made here, of changes that clients may have seen before
   */
  Mount(PublishedState published, Committer committer, long bytes, boolean replayed) {
    this.replayed = replayed;
    this.published = published;
    this.committer = committer;
    this.bytes = bytes;
    store = published.store();
    committer.watchers.add(overtaking);
    survey = new MountSurvey(published, bytes, replayed);
  }

  /** Begins to check the next layer, which it releases as it closes. */
  void add(Layer layer) {
    layers.add(layer);
    survey.add(layer);
    overtaking.handOverAgain();
  }

  /** Does beside the writer the reads that {@link #commit} would otherwise keep it waiting for. */
  void prepare() {
    completeSurvey();
    unbar();
    if (committer.serving && layers.stream().mapToLong(Layer::rowCount).sum() <= MAX_ROWS_BARRED) {
      barredIndexes = published.catalog().indexes();
      barred = store.bar(survey.incoming());
    }
  }

  private void completeSurvey() {
    if (!overtaking.isComplete()) {
      endSurvey();
      overtaking = new Overtaking();
      committer.watchers.add(overtaking);
      survey = new MountSurvey(published, bytes, replayed);
      layers.forEach(survey::add);
    }
    survey.await();
    overtaking.handTo(survey);
  }

  private void endSurvey() {
    committer.watchers.remove(overtaking);
    survey.close();
  }

  /** For the writer. */
  void commit(long firstUsn, long lastUsn, long nowSeconds) {
    committer.requireNext(firstUsn);
    completeSurvey();
    committer.watchers.remove(overtaking);
    layers.forEach(layer -> layer.place(firstUsn - 1, lastUsn, nowSeconds));
    Levels incoming = survey.incoming();
    Database coming = survey.coming();
    published.publish(published.catalog(), coming);

    EncodedChanges notes = new EncodedChanges(published.catalog(), nowSeconds, 0);
    restore(notes);
    // The survey may have taken the undeleted for live, though their purged deletes hold.
    survey.check(
        notes.claims.stream().map(EncodedChanges.Claim::nameKey).toList(),
        notes.undeleted.stream().mapToLong(Long::longValue).sorted().toArray());
    published.lookForDanglingNames(coming);
    long[] configuration = committer.configurationIn(incoming);
    Arrays.stream(configuration).forEach(notes::touch);
    noteTreeDeletes(notes);
    notes.marked.addAll(incoming.entries(EntryEvent.DISPLACED));
    notes.added = addedEntries(notes, lastUsn - firstUsn + 1);
    notes.sort();

    long[] displaced = MountDisplacements.of(published, survey, notes, replayed);
    survey.contested.forEach(name -> published.anomalies().contest(name, notes.writes));
    survey.suspects.forEach(id -> published.anomalies().suspect(id, notes.writes));
    // Another server's layer may edit a group's members and have no row for it: see Strip.
    boolean anyGroup = !replayed || movesNames(notes);
    var reach = new Committer.Reach(true, displaced, anyGroup ? null : new long[0]);
    published.noteDraining(lastUsn - firstUsn + 1);
    committer.commit(
        notes,
        LayerHead.EMPTY,
        lastUsn,
        reach,
        batch -> {
          published.history().noteMount(lastUsn, survey.renamed.sum() > 0);
          store.mount(
              layers, batch, barredIndexes.equals(published.catalog().indexes()) ? barred : null);
        });
    committer.mounted(configuration.length > 0);
  }

  /**
   * Besides what the layers undelete, it takes the entries that they delete, and so have no keys
   * for, though this store has the undelete; and those that they add though it has purged them.
   */
  private void restore(EncodedChanges notes) {
    Levels incoming = survey.incoming();
    Ids everUndeleted =
        new Ids()
            .addAll(store.postings(EntryEvent.UNDELETED.term(), 0, Integer.MAX_VALUE))
            .addAll(new FormerNames(store).returned());
    Ids doubtful =
        new Ids()
            .addAll(incoming.entries(EntryEvent.UNDELETED))
            .addAll(incoming.among(everUndeleted.sorted(), EntryEvent.DELETED, EntryEvent.KEYLESS));
    survey.purged().forEach(doubtful::add);
    for (long id : doubtful.sorted()) {
      notes.undeleted.add(id);
      notes.writes.put(Family.INDEX, EntryEvent.UNDELETED.key(id), Database.NONE);
    }
    Restoration.run(store, survey.coming(), notes);
  }

  private void noteTreeDeletes(EncodedChanges notes) {
    HiddenTrees trees = published.anomalies().hidden();
    notes.hidden.addAll(trees.newIn(survey.coming()));
    notes.anyTreeStep = survey.deleted.sum() > 0;
    Stream.concat(trees.unended().stream(), notes.hidden.stream())
        .forEach(tree -> notes.touch(tree.op().id()));
  }

  /** Whether a member value, or another value that names an entry, may show otherwise. */
  private boolean movesNames(EncodedChanges notes) {
    return survey.deleted.sum()
                + survey.renamed.sum()
                + notes.marked.size()
                + notes.undeleted.size()
            > 0
        || (survey.born.sum() > 0
            && !(published.anomalies().none() && new FormerNames(store).isEmpty()));
  }

  private int addedEntries(EncodedChanges notes, long newChanges) {
    if (survey.born.sum() + survey.deleted.sum() + notes.undeleted.size() <= MAX_COUNTED) {
      Levels incoming = survey.incoming();
      Ids all =
          new Ids()
              .addAll(incoming.entries(EntryEvent.BORN))
              .addAll(incoming.entries(EntryEvent.DELETED));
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
    long added = survey.born.sum() + notes.created.size() - survey.deleted.sum();
    return (int) (added * newChanges / Math.max(writes, newChanges));
  }

  @Override
  public void close() {
    endSurvey();
    unbar();
    layers.forEach(Layer::release);
  }

  private void unbar() {
    if (barred != null) {
      store.unbar(barred);
      barred = null;
    }
  }
}
