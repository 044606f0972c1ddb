package dev.ratchet.store;

import dev.ratchet.model.LayerHead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes one layer of any size, beside the store and with little heap. For one thread. */
public final class LayerBuilder implements AutoCloseable {
  /** What a write takes while it is sorted, and a value while it waits to be cut into pieces. */
  private static final int OVERHEAD_BYTES = 40;

  private final LayerFolder folder;
  private final Sections layout;
  private final long heapBytes;
  private final List<Layer> spilled = new ArrayList<>();
  private final KeyValueBatch gathered = new KeyValueBatch();
  private final List<IndexedValue> uncut = new ArrayList<>();
  private long bytes;

  LayerBuilder(LayerFolder folder, Sections layout, long heapBytes) {
    this.folder = folder;
    this.layout = layout;
    this.heapBytes = heapBytes;
  }

  public void add(KeyValueBatch writes, List<IndexedValue> values) {
    if (bytes >= heapBytes) {
      spilled.add(write(List.of(sorted()), LayerHead.EMPTY));
      gathered.clear();
      bytes = 0;
    }
    gathered.addAll(writes);
    uncut.addAll(values);
    bytes += writes.bytes() + (long) OVERHEAD_BYTES * writes.size();
    for (IndexedValue value : values) {
      bytes += OVERHEAD_BYTES + value.value().length;
    }
  }

  private MergeSource sorted() {
    gathered.addAll(layout.pieces.apply(uncut));
    uncut.clear();
    return new SortedWrites(gathered, layout);
  }

  /** The caller must {@linkplain Layer#place place} it, and release it in the end. */
  public Layer finish(LayerHead head) {
    return write(sources(), head);
  }

  /** The same for rows of no change, each of which a poll must take for a candidate. */
  public Layer finishUndated() {
    return folder.writeUndated(sources());
  }

  private List<MergeSource> sources() {
    return Stream.concat(spilled.stream(), Stream.of(sorted())).toList();
  }

  private Layer write(List<MergeSource> sources, LayerHead head) {
    return folder.write(sources, head, LayerList.Place.NONE);
  }

  @Override
  public void close() {
    spilled.forEach(Layer::release);
  }
}
