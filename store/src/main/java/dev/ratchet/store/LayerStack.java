package dev.ratchet.store;

import dev.ratchet.model.Invariant;
import dev.ratchet.model.LayerHead;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * All that lies above the base, in the journal's order: the layers that the base lists, and then
 * the memory tables and mounts that a crash would lose. Folded layers come first, and no read looks
 * into them.
 *
 * <p>Its own monitor guards the lists and is never held across a file operation, so the writer does
 * not wait for the disk.
 */
public final class LayerStack {
  /** With so many full tables waiting, the writer seals them itself. */
  private static final int MAX_UNSEALED = 3;

  /** A memory table, and the layers that were mounted just before it. They are saved together. */
  private record Unsaved(List<Layer> mounted, MemoryTable table) {}

  private final BaseTables base;
  private final Consumer<KeyValueBatch> saver;
  private final LayerFolder folder;
  private final long tableBytes;
  private final InstantSource clock;

  /** Held while the list in the base changes. It comes before the monitor. */
  private final Object saving = new Object();

  private final List<Layer> listed = new ArrayList<>();
  private final List<Unsaved> unsaved = new ArrayList<>();

  /** Their files stay until the list without them is durable. */
  private final List<Layer> replaced = new ArrayList<>();

  /** What sealed tables have for the base. It outlasts a write that fails, as on a full disk. */
  private final KeyValueBatch unsavedMeta = new KeyValueBatch();

  private Sections layout = Sections.FIXED;
  private long folds;
  private long pieceVersion;
  private final long reachedUsn;
  private Progress saved;
  private boolean saveFailed;
  private volatile long baseUsn;
  private volatile long durableUsn;
  private volatile long keptAfterUsn;
  private volatile View view = new View(new Levels(List.of(), Sections.FIXED), 0, 0);

  /** {@code saver} writes the list to the base. */
  LayerStack(BaseTables base, Consumer<KeyValueBatch> saver, StoreSettings settings) {
    this.saver = saver;
    this.base = base;
    tableBytes = settings.tableBytes();
    clock = settings.clock();
    folder = new LayerFolder(base);
    LayerList list = LayerList.decode(meta(Keys.Meta.PROGRESS), meta(Keys.Meta.LAYERS));
    byte[] reached = meta(Keys.Meta.REACHED);
    reachedUsn = reached.length == 0 ? 0 : Keys.lastNumber(reached);
    saved = list.progress();
    baseUsn = list.baseUsn();
    durableUsn = saved.usn();
    folder.keepOnly(list.layers());
    list.presentIn(base.directory()).forEach(item -> listed.add(new Layer(folder, item)));
    unsaved.add(new Unsaved(List.of(), new MemoryTable(layout, saved)));
    show();
  }

  private byte[] meta(Keys.Meta kind) {
    return base.get(Family.META, kind.key());
  }

  public LayerFolder folder() {
    return folder;
  }

  /** The caller must close it. */
  View enter() {
    while (true) {
      View current = view;
      base.requireOpen();
      if (current.enter()) {
        return current;
      }
    }
  }

  /** How many levels a read may look into. */
  public int depth() {
    return view.levels.all.size();
  }

  long folds() {
    return view.folds;
  }

  /** Changes whenever the lists of a substring index do. */
  public long pieceVersion() {
    return view.pieceVersion;
  }

  /** For the writer, after it has added to a substring index in the base. */
  public synchronized void piecesChanged() {
    pieceVersion++;
    show();
  }

  private synchronized void show() {
    List<Level> levels = new ArrayList<>();
    if (!base.isClosed()) {
      listed.stream().filter(layer -> !layer.isFolded()).forEach(levels::add);
      for (Unsaved each : unsaved) {
        levels.addAll(each.mounted);
        levels.add(each.table);
      }
    }
    View old = view;
    view = new View(new Levels(levels, layout), folds, pieceVersion);
    old.close();
  }

  private synchronized MemoryTable table() {
    return unsaved.getLast().table;
  }

  public Progress progress() {
    return table().progress;
  }

  /** The least that the applied USN can be after a crash. */
  public long durableUsn() {
    return durableUsn;
  }

  /** The base has every change up to here. */
  public long baseUsn() {
    return baseUsn;
  }

  /** Layers that end after this USN stand in for the journal, and must be kept. */
  public long keptAfterUsn() {
    return keptAfterUsn;
  }

  public void keepAfter(long usn) {
    keptAfterUsn = usn;
  }

  public synchronized long fileBytes() {
    return listed.stream()
        .flatMap(layer -> layer.item.parts().stream())
        .mapToLong(LayerList.Part::bytes)
        .sum();
  }

  public synchronized long memoryBytes() {
    return unsaved.stream().mapToLong(each -> each.table.bytes()).sum();
  }

  /** For the writer. A table has one list of indexes, so that each of its sections is complete. */
  public synchronized void use(Sections next) {
    if (!next.byNumber.equals(layout.byNumber)) {
      layout = next;
      beginTable(List.of());
      show();
    }
  }

  private synchronized void beginTable(List<Layer> mounted) {
    Unsaved next = new Unsaved(mounted, new MemoryTable(layout, progress()));
    if (table().isEmpty()) {
      next.table.meta.addAll(unsaved.removeLast().table.meta);
    }
    unsaved.add(next);
  }

  /** For the writer. The layers and the batch show at one instant. */
  synchronized void add(List<Layer> mounted, AppliedBatch batch) {
    base.requireOpen();
    if (mounted.isEmpty()) {
      table().add(batch);
      return;
    }
    mounted.forEach(Layer::retain);
    beginTable(List.copyOf(mounted));
    table().add(batch);
    pieceVersion++;
    show();
  }

  /** For the writer. The writes are to {@link Family#META}. */
  public synchronized void saveWithNextSeal(KeyValueBatch meta) {
    table().meta.addAll(meta);
  }

  /** For the writer, between batches. */
  public void boundMemory() {
    boolean behind;
    synchronized (this) {
      if (table().bytes() >= tableBytes) {
        beginTable(List.of());
        show();
      }
      behind = unsaved.size() > 1 && memoryBytes() >= MAX_UNSEALED * tableBytes;
    }
    if (behind) {
      flush();
    }
  }

  /** Whether a full table or a mount waits for {@link #flush}. */
  public synchronized boolean needsFlush() {
    return unsaved.size() > 1;
  }

  /** Seals the memory tables, and makes all that was written before the call durable. */
  public void flush() {
    seal();
    flushBase();
  }

  /** Lists all that was written before the call as layers. A crash may still lose them. */
  public void seal() {
    synchronized (saving) {
      for (Unsaved each : endTables()) {
        sealOldest(each);
      }
    }
  }

  /** During a fold it takes a second or more, which an offer's seal must not wait for. */
  private void flushBase() {
    long usn;
    List<Layer> unlisted;
    synchronized (saving) {
      if (saveFailed) {
        save();
      }
      usn = saved.usn();
      synchronized (this) {
        unlisted = List.copyOf(replaced);
      }
    }
    base.flush();
    synchronized (this) {
      durableUsn = Math.max(durableUsn, usn);
      unlisted.stream().filter(replaced::remove).forEach(Layer::release);
    }
    folder.deleteUnused();
  }

  private synchronized List<Unsaved> endTables() {
    if (!table().isEmpty()) {
      beginTable(List.of());
      show();
    }
    return List.copyOf(unsaved.subList(0, unsaved.size() - 1));
  }

  private void sealOldest(Unsaved oldest) {
    MemoryTable table = oldest.table;
    long seconds = clock.millis() / 1000;
    long afterUsn = oldest.mounted.isEmpty() ? table.afterUsn : oldest.mounted.getLast().lastUsn();
    Layer layer =
        folder.write(
            table.withPieces(),
            table.head.build(),
            new LayerList.Place(afterUsn, table.lastUsn(), seconds, seconds));
    folder.sync();
    boolean anyValue = table.hasValues();
    synchronized (this) {
      listed.addAll(unsaved.removeFirst().mounted);
      listed.add(layer);
      pieceVersion += anyValue ? 1 : 0;
      show();
    }
    saved = table.progress;
    unsavedMeta.addAll(table.meta);
    save();
  }

  private void save() {
    saveFailed = true;
    KeyValueBatch batch = new KeyValueBatch();
    batch.addAll(unsavedMeta);
    synchronized (this) {
      base.requireOpen();
      new LayerList(saved, baseUsn, listed.stream().map(layer -> layer.item).toList()).save(batch);
    }
    // A fold may put any listed change into the base.
    batch.put(Family.META, Keys.Meta.REACHED.key(), Keys.number(Math.max(reachedUsn, saved.usn())));
    saver.accept(batch);
    unsavedMeta.clear();
    saveFailed = false;
  }

  /** Those of the listed layers that the caller picks. */
  public synchronized HeldLayers hold(UnaryOperator<List<Layer>> pick) {
    base.requireOpen();
    List<Layer> picked = List.copyOf(pick.apply(List.copyOf(listed)));
    picked.forEach(Layer::retain);
    return new HeldLayers(picked);
  }

  /**
   * Replaces neighbours with one layer, and returns its bytes. A fold must take all of them or
   * none.
   *
   * @param rest runs after every few milliseconds of work, with no lock held
   */
  public long merge(List<Layer> run, long commonUsn, Strip strip, Runnable rest) {
    LayerHead.Builder head = new LayerHead.Builder();
    run.forEach(layer -> head.add(layer.head()));
    Layer first = run.getFirst();
    var place =
        new LayerList.Place(
            first.afterUsn(),
            run.getLast().lastUsn(),
            first.firstSeconds(),
            run.getLast().lastSeconds());
    Layer merged = folder.merge(run, commonUsn, strip, head.build(), place, rest);
    replace(run, List.of(merged));
    return merged.bytes();
  }

  /**
   * Gives up a folded layer and all before it, which may lack rows that it beats. A server that
   * needs their changes must get them elsewhere.
   */
  public void dropThrough(Layer layer) {
    Invariant.check(layer.isFolded(), "the base has a dropped layer's changes");
    synchronized (saving) {
      try (HeldLayers oldest = hold(all -> all.subList(0, all.indexOf(layer) + 1))) {
        replace(oldest.layers(), List.of());
      }
    }
  }

  private void replace(List<Layer> old, List<Layer> next) {
    folder.sync();
    synchronized (saving) {
      synchronized (this) {
        int at = Collections.indexOfSubList(listed, old);
        if (at < 0) {
          next.forEach(Layer::release);
          return;
        }
        for (Layer layer : next) {
          layer.folding = old.getFirst().folding;
          if (old.getFirst().isFolded()) {
            layer.markFolded();
          }
        }
        listed.removeAll(old);
        listed.addAll(at, next);
        replaced.addAll(old);
        show();
      }
      save();
    }
    flushBase();
  }

  /** Holds the oldest unfolded layers for a fold. The listed ones may still be merged meanwhile. */
  public synchronized HeldLayers beginFold(long throughUsn) {
    HeldLayers held =
        hold(all ->
            all.stream()
                .filter(layer -> !layer.isFolded() && layer.lastUsn() <= throughUsn)
                .toList());
    held.layers().forEach(layer -> layer.folding = true);
    return held;
  }

  /** Follows each {@link #beginFold}, whether or not that fold was completed. */
  public synchronized void endFold() {
    listed.forEach(layer -> layer.folding = false);
  }

  /** Takes the folding layers out of every read, once the base has all their changes. */
  public void markFolded(long lastUsn) {
    synchronized (saving) {
      synchronized (this) {
        listed.stream().filter(Layer::isFolding).forEach(Layer::markFolded);
        baseUsn = Math.max(baseUsn, lastUsn);
        folds++;
        pieceVersion++;
        show();
      }
      save();
    }
  }

  /** Flushes, and links the files into a new directory. */
  public void checkpoint(Path target) {
    synchronized (saving) {
      flush();
      base.checkpoint(target);
      try (HeldLayers needed =
          hold(all ->
              all.stream()
                  .filter(layer -> !layer.isFolded() || layer.lastUsn() > keptAfterUsn)
                  .toList())) {
        folder.linkInto(target, needed.layers());
      }
    }
  }

  /** Deletes an incoming layer's file, though not under a checkpoint that lacks its mount. */
  public void deleteIncoming(String name) {
    synchronized (saving) {
      folder.deleteIncoming(name);
    }
  }

  public LayerBuilder newBuilder(Sections sections) {
    return folder.newBuilder(sections, tableBytes);
  }

  /** Once the base is closed. It deletes nothing. */
  synchronized void close() {
    show();
    unsaved.forEach(each -> listed.addAll(each.mounted));
    unsaved.replaceAll(
        each -> new Unsaved(List.of(), new MemoryTable(layout, each.table.progress)));
    for (List<Layer> layers : List.of(listed, replaced)) {
      layers.forEach(Layer::release);
      layers.clear();
    }
    folder.deleteUnused();
  }
}
