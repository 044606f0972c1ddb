package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.Change;
import dev.ratchet.store.LayerBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Consecutive changes that fit the heap once encoded, or one that is heavier than that. */
record ChangeSlice(long firstUsn, List<Change> changes) {
  private static final int MAX_CHANGES = 2048;

  /** Edits of members take up to a hundred times their bytes while they are encoded. */
  private static final int MAX_WEIGHT = 384 << 10;

  static List<ChangeSlice> of(long firstUsn, List<Change> changes) {
    List<ChangeSlice> slices = new ArrayList<>(1);
    for (int from = 0, to; from < changes.size(); from = to) {
      long weight = changes.get(from).weight();
      for (to = from + 1; to < changes.size() && to - from < MAX_CHANGES; to++) {
        weight += changes.get(to).weight();
        if (weight > MAX_WEIGHT) {
          break;
        }
      }
      slices.add(new ChangeSlice(firstUsn + from, changes.subList(from, to)));
    }
    return slices;
  }

  boolean isOneHeavyChange() {
    return changes.getFirst().weight() >= MAX_WEIGHT;
  }

  /** Whether it cannot be a {@link LiveBatch}. */
  boolean isHuge() {
    return isOneHeavyChange() && SlicedChange.isNeededFor(changes.getFirst());
  }

  void encodeInto(LayerBuilder layer, Catalog catalog, long nowSeconds) {
    Consumer<EncodedChanges> out = encoded -> layer.add(encoded.writes, encoded.recentValues);
    if (isHuge()) {
      new SlicedChange(catalog, nowSeconds, out).encode(changes.getFirst(), firstUsn);
    } else {
      out.accept(new LiveBatch(catalog, firstUsn, changes, nowSeconds).encoded);
    }
  }
}
