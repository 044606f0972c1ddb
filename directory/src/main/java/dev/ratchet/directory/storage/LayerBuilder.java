package dev.ratchet.directory.storage;

import dev.ratchet.model.LayerHead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes one layer of any size, beside the store and with little heap. For one thread. */
public final class LayerBuilder implements AutoCloseable {
  private static final Progress NOWHERE = new Progress(0, 0);

  /** Writes are gathered up to this part of a table, which takes them far sooner in order. */
  private static final int SORTS_A_TABLE = 4;

  private final LayerFolder folder;
  private final Sections layout;
  private final long tableBytes;
  private final List<Layer> spilled = new ArrayList<>();
  private final KeyValueBatch unsorted = new KeyValueBatch();
  private MemoryTable table;

  LayerBuilder(LayerFolder folder, Sections layout, long tableBytes) {
    this.folder = folder;
    this.layout = layout;
    this.tableBytes = tableBytes;
    table = new MemoryTable(layout, NOWHERE);
  }

  public void add(KeyValueBatch writes, List<IndexedValue> values) {
    if (table.bytes() >= tableBytes) {
      spilled.add(write(endTable(), LayerHead.EMPTY));
      table = new MemoryTable(layout, NOWHERE);
    }
    unsorted.addAll(writes);
    table.add(new KeyValueBatch(), values);
    if (unsorted.bytes() >= tableBytes / SORTS_A_TABLE) {
      sortIntoTable();
    }
  }

  private void sortIntoTable() {
    table.add(unsorted.sorted(), List.of());
    unsorted.clear();
  }

  private List<Level> endTable() {
    sortIntoTable();
    return table.withPieces();
  }

  /** The caller must {@linkplain Layer#place place} it, and release it in the end. */
  public Layer finish(LayerHead head) {
    return write(levels(), head);
  }

  /** The same for rows of no change, each of which a poll must take for a candidate. */
  public Layer finishUndated() {
    return folder.writeUndated(levels());
  }

  private List<Level> levels() {
    return Stream.<Level>concat(spilled.stream(), endTable().stream()).toList();
  }

  private Layer write(List<Level> levels, LayerHead head) {
    return folder.write(levels, head, LayerList.Place.NONE);
  }

  @Override
  public void close() {
    spilled.forEach(Layer::release);
  }
}
