package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.store.Family;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.Layer;
import dev.ratchet.store.LayerStack;
import dev.ratchet.store.Levels;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.store.Strip;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * Merges, strips, folds and drops layers. Several threads call it, and no two rewrite one layer. A
 * fold reads the files that it began with, so it holds up no merge.
 */
final class LayerUpkeep {
  private static final Duration KEPT_FOR = Duration.ofDays(14);

  /** Folded layers may take as much as the base, or else this. More is slower than a new copy. */
  private static final long LEAST_KEPT_BYTES = 256 << 20;

  /**
   * A server with little memory keeps keys for polls of fewer entries: a million at 512 MB of heap.
   */
  private static final int PORTION_BYTES_A_POLLED_ENTRY = 64;

  /** Every read suffers from more layers, so merging them goes before stripping single ones. */
  private static final int MANY_LAYERS = 32;

  private final PublishedState published;
  private final LayerStack stack;
  private final StoreSettings settings;
  private final BaseWriter writer;

  /** The runs of layers that are being rewritten or dropped. None is empty. */
  private final Set<List<Layer>> claims = new HashSet<>();

  /** Held by whoever rewrites records of the base. */
  private final Object folding = new Object();

  private volatile long foldingUsn;

  LayerUpkeep(PublishedState published, StoreSettings settings) {
    this.published = published;
    this.settings = settings;
    stack = published.layers();
    writer = new BaseWriter(published);
  }

  boolean areMany() {
    return stack.depth() > MANY_LAYERS;
  }

  /** How many of the layers were sealed or replayed here, and not fetched. */
  long madeHere() {
    return published.store().database().above(Levels::datedLayers);
  }

  synchronized boolean areBeingMerged() {
    return !claims.isEmpty() || isMergeDue(_ -> true);
  }

  boolean isMergeDue(LongPredicate wantedBytes) {
    long room = roomToRewrite();
    synchronized (this) {
      try (HeldLayers run = stack.hold(all -> dueRun(all, wantedBytes, room))) {
        return !run.layers().isEmpty();
      }
    }
  }

  /** Merges the longest run that is due and has a wanted size. Returns its bytes, or 0. */
  long merge(LongPredicate wantedBytes, Runnable rest) {
    long room = roomToRewrite();
    HeldLayers run = claim(all -> dueRun(all, wantedBytes, room));
    work(run, layers -> rewrite(layers, rest));
    return run.layers().stream().mapToLong(Layer::bytes).sum();
  }

  private List<Layer> dueRun(List<Layer> all, LongPredicate wantedBytes, long room) {
    long left = Math.min(room, 2 * room - claimedBytes());
    return Tiers.due(all.stream().map(this::sizeOf).toList()).stream()
        .filter(due -> due.bytes() <= left && wantedBytes.test(due.bytes()))
        .max(Comparator.comparingInt(due -> due.to() - due.from()))
        .map(due -> all.subList(due.from(), due.to()))
        .orElse(List.of());
  }

  /**
   * Strips each layer of at least that size for which it is worthwhile. The oldest gain the most,
   * and come first. Returns false if merges kept it from any.
   *
   * @param gainedLittle hears how many nanoseconds a layer took that lost under an eighth
   */
  boolean strip(long leastBytes, Runnable rest, LongConsumer gainedLittle) {
    boolean complete = true;
    List<Layer> large;
    try (HeldLayers held = stack.hold(all -> all)) {
      large =
          held.layers().stream()
              .filter(layer -> layer.bytes() >= leastBytes && layer.bytes() <= roomToRewrite())
              .toList();
    }
    for (Layer layer : large) {
      HeldLayers claimed =
          claim(all ->
              all.contains(layer) && sizeOf(layer).kind() != Tiers.Kind.BUSY
                  ? List.of(layer)
                  : List.of());
      complete &= !areMany() && !claimed.layers().isEmpty();
      long began = System.nanoTime();
      long[] left = {layer.bytes()};
      work(claimed, run -> left[0] = rewrite(run, rest));
      if (layer.bytes() - left[0] < layer.bytes() / 8) {
        gainedLittle.accept(System.nanoTime() - began);
      }
    }
    return complete;
  }

  /**
   * The old files stay until the new ones are whole, and must not take the journal's last room. All
   * merges together may take twice this.
   */
  private long roomToRewrite() {
    return stack.folder().freeBytes() / 4;
  }

  /** Returns the bytes that are left of the run. */
  private long rewrite(List<Layer> run, Runnable rest) {
    long commonUsn = published.commonUsn.getAsLong();
    long[] bytes = {run.getFirst().bytes()};
    // By their order, since the layers of one mount all end at one USN.
    try (HeldLayers newer =
        stack.hold(all ->
            all.stream()
                .dropWhile(layer -> !layer.equals(run.getLast()))
                .skip(1)
                .filter(layer -> layer.lastUsn() <= commonUsn && !layer.standsForOldLog())
                .toList())) {
      suspecting(
          newer.layers(),
          () -> {
            Strip strip = Strip.of(run, newer.layers());
            if ((run.size() > 1 || !areMany()) && strip.isWorthwhileFor(run)) {
              bytes[0] = stack.merge(run, commonUsn, strip, rest);
            } else if (run.size() > 1) {
              bytes[0] = stack.merge(run, commonUsn, Strip.NONE, rest);
            }
          });
    }
    return bytes[0];
  }

  private Tiers.Size sizeOf(Layer layer) {
    Tiers.Kind kind =
        isClaimed(layer) || layer.standsForOldLog() || layer.endsAnOffer()
            ? Tiers.Kind.BUSY
            : layer.isFolded()
                ? Tiers.Kind.FOLDED
                : layer.isFolding() ? Tiers.Kind.FOLDING : Tiers.Kind.UNFOLDED;
    return new Tiers.Size(layer.bytes(), layer.firstSeconds(), kind);
  }

  /**
   * Folds the sealed layers that the whole site shows. Later ones still lead reads to what they
   * took away.
   */
  void fold(Fold.Rest rest) {
    synchronized (folding) {
      long maxPolled =
          Math.min(
              Cursor.maxCandidates(published),
              settings.portionBytes() / PORTION_BYTES_A_POLLED_ENTRY);
      try (HeldLayers held = beginFold()) {
        if (!held.layers().isEmpty()) {
          long afterUsn = held.layers().getFirst().afterUsn();
          Fold.Rest counting =
              (bytes, changes) -> {
                foldingUsn = afterUsn + changes;
                rest.after(bytes, changes);
              };
          suspecting(
              held.layers(),
              () -> new Fold(published, writer, held.layers()).run(maxPolled, counting));
          Janitor janitor = new Janitor(published);
          janitor.pruneAnomalies();
          janitor.write(writer.staleValues::save);
        }
      } finally {
        foldingUsn = 0;
        stack.endFold();
      }
    }
  }

  /** A fold goes by entries, and not in the changes' order, so during one this is an estimate. */
  long foldedUsn() {
    return Math.max(foldingUsn, stack.baseUsn());
  }

  private synchronized HeldLayers beginFold() {
    long commonUsn = published.commonUsn.getAsLong();
    try {
      while (mayMergeAcross(commonUsn)) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreClosedException();
    }
    return stack.beginFold(commonUsn);
  }

  private boolean mayMergeAcross(long usn) {
    return claims.stream()
        .anyMatch(run -> run.getFirst().lastUsn() <= usn && run.getLast().lastUsn() > usn);
  }

  private long claimedBytes() {
    return claims.stream().flatMap(List::stream).mapToLong(Layer::bytes).sum();
  }

  private boolean isClaimed(Layer layer) {
    return claims.stream().anyMatch(run -> run.contains(layer));
  }

  /** Takes links to deleted groups out of the records that readers found long. */
  void shortenRecords() {
    for (long id : published.store().longRecords()) {
      synchronized (folding) {
        published.store().longRecords().remove(id);
        new Fold(published, writer, List.of()).shorten(id);
      }
    }
  }

  void purgeTombstones() {
    synchronized (folding) {
      new Janitor(published).purgeTombstones(settings);
    }
  }

  /** Drops the oldest folded layers once no server is likely to ask for them. */
  void dropOldLayers() {
    long room =
        Math.max(
            LEAST_KEPT_BYTES,
            published
                .store()
                .database()
                .base()
                .property(Family.ENTRIES, "rocksdb.live-sst-files-size"));
    long free = stack.folder().freeBytes();
    long oldest = published.nowSeconds() - KEPT_FOR.toSeconds();
    work(
        claim(all -> {
          long bytes = all.stream().filter(Layer::isFolded).mapToLong(Layer::bytes).sum();
          List<Layer> old = new ArrayList<>();
          for (Layer layer : all) {
            if (!layer.isFolded()
                || isClaimed(layer)
                || layer.lastUsn() > stack.keptAfterUsn()
                || (bytes <= Math.min(room, free) && layer.lastSeconds() >= oldest)) {
              break;
            }
            old.add(layer);
            bytes -= layer.bytes();
          }
          return old;
        }),
        layers -> stack.dropThrough(layers.getLast()));
  }

  private synchronized HeldLayers claim(UnaryOperator<List<Layer>> pick) {
    HeldLayers held = stack.hold(pick);
    if (!held.layers().isEmpty()) {
      claims.add(held.layers());
    }
    return held;
  }

  private void work(HeldLayers claimed, Consumer<List<Layer>> job) {
    try {
      if (!claimed.layers().isEmpty()) {
        suspecting(claimed.layers(), () -> job.accept(claimed.layers()));
      }
    } finally {
      release(claimed);
    }
  }

  private void suspecting(List<Layer> read, Runnable job) {
    try {
      job.run();
    } catch (UncheckedIOException e) {
      if (StoreCheck.isDamage(e)) {
        new StoreCheck(published.store().database()).suspect(read);
      }
      throw e;
    }
  }

  private synchronized void release(HeldLayers claimed) {
    claims.remove(claimed.layers());
    claimed.close();
    notifyAll();
  }
}
