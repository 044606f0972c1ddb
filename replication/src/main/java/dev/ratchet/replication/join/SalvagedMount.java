package dev.ratchet.replication.join;

import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.CountedHead;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Mount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a damaged store's layers add to a copy that continues its journal. The store's own
 * list of them may be what is damaged, so this goes by their heads and by the journal.
 */
final class SalvagedMount {
  private final Vector copy;

  /** How far the copy and the layers hold each origin's changes, with no gap. */
  private final Map<RunId, Long> reached = new HashMap<>();

  private final Map<RunId, CountedHead> heads = new LinkedHashMap<>();
  private final List<Change> controls = new ArrayList<>();
  private boolean passed;

  private SalvagedMount(Vector copy, List<LayerOffer.Layer> layers) {
    this.copy = copy;
    layers.stream()
        .flatMap(layer -> layer.head().spans().stream())
        .sorted(Comparator.comparingLong(LayerHead.Span::previousUsn))
        .forEachOrdered(span -> {
          if (holds(span.origin(), span.previousUsn()) && !holds(span.origin(), span.lastUsn())) {
            reached.put(span.origin(), span.lastUsn());
          }
        });
  }

  /** Null unless the layers bring the copy up to exactly one point of the journal. */
  static @Nullable Mount of(Vector copy, List<LayerOffer.Layer> layers, Remains remains) {
    // Safety rules: mount-whole-prefix, usn-is-a-count.
    SalvagedMount gain = new SalvagedMount(copy, layers);
    remains.replay(copy::head, gain::add);
    List<Mount.Range> ranges = new ArrayList<>();
    for (CountedHead head : gain.heads.values()) {
      CountedHead own = copy.countedHead(head.origin());
      if (own.count() == CountedHead.UNKNOWN || head.count() <= own.count()) {
        return null;
      }
      ranges.add(new Mount.Range(own.usn(), head.count() - own.count(), head));
    }
    boolean exact =
        layers.stream()
            .allMatch(layer -> layer.head().isCoveredBy(origin -> gain.head(origin).usn()));
    List<LayerRef> files = layers.stream().map(LayerOffer.Layer::file).toList();
    LayerHead thinned = LayerHead.EMPTY.then(new Mount(files, ranges, gain.controls).head());
    return exact && !ranges.isEmpty()
        ? new Mount(files, ranges, Mount.causesFirst(thinned.controls()))
        : null;
  }

  private void add(Batch batch) {
    if (!(batch.block() instanceof Mount mount)) {
      batch.changes().forEach(this::add);
      return;
    }
    passed |= !mount.ranges().stream().allMatch(range -> holds(range.origin(), range.head().usn()));
    if (!passed) {
      mount.controls().stream().filter(this::isNew).forEach(controls::add);
      for (Mount.Range range : mount.ranges()) {
        if (range.head().usn() > head(range.origin()).usn()) {
          heads.put(range.origin(), range.head());
        }
      }
    }
  }

  private void add(Change change) {
    RunId origin = change.origin();
    passed |= !holds(origin, change.originUsn());
    if (!passed && isNew(change)) {
      heads.put(origin, new CountedHead(origin, change.originUsn(), head(origin).count() + 1));
      if (change.control()) {
        controls.add(change);
      }
    }
  }

  private boolean isNew(Change change) {
    return change.originUsn() > head(change.origin()).usn();
  }

  private CountedHead head(RunId origin) {
    return heads.getOrDefault(origin, copy.countedHead(origin));
  }

  private boolean holds(RunId origin, long usn) {
    return usn <= reached.getOrDefault(origin, copy.head(origin));
  }
}
