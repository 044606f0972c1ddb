package dev.ratchet.store;

import dev.ratchet.model.LayerHead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The changes since the last seal. One thread writes, and each batch shows at one instant. */
final class MemoryTable implements Level {
  private static final int NOTE_BYTES = 64;

  /** What polls and substring searches need of one batch. */
  private record Note(long usn, long seconds, long[] ids, List<IndexedValue> values) {}

  final Sections layout;

  /** The writes to {@link Family#META}, which reach the base together with this table's layer. */
  final KeyValueBatch meta = new KeyValueBatch();

  final LayerHead.Builder head = new LayerHead.Builder();
  final long afterUsn;
  volatile Progress progress;

  // A search passes many nodes and reads one value, so nodes lie close together.
  private final Chunks rowNodes = new Chunks();
  private final Chunks keyNodes = new Chunks();
  private final Chunks versions = new Chunks();

  private final SkipList rows = new SkipList(Family.ENTRIES, rowNodes, versions);
  private final Map<String, SkipList> keys = new ConcurrentHashMap<>();
  private final Deque<Note> newestFirst = new ConcurrentLinkedDeque<>();
  private final AtomicLong noteBytes = new AtomicLong();
  private volatile int batches;

  MemoryTable(Sections layout, Progress start) {
    this.layout = layout;
    afterUsn = start.usn();
    progress = start;
  }

  void add(AppliedBatch batch) {
    head.add(batch.head());
    add(
        batch.writes(),
        new Note(
            batch.progress().usn(), batch.seconds(), batch.ids(), List.copyOf(batch.values())));
    progress = batch.progress();
  }

  private void add(KeyValueBatch writes, Note note) {
    long bytes = NOTE_BYTES + (long) Long.BYTES * note.ids.length;
    for (IndexedValue value : note.values) {
      bytes += NOTE_BYTES + value.value().length;
    }
    noteBytes.addAndGet(bytes);
    newestFirst.addFirst(note);
    int batch = batches + 1;
    for (int i = 0; i < writes.size(); i++) {
      byte[] key = writes.key(i);
      switch (writes.family(i)) {
        case META -> meta.addAll(writes.slice(i, i + 1));
        case ENTRIES -> rows.add(key, writes.value(i), batch);
        case NAMES -> {
          list(Sections.NAMES).add(key, writes.value(i), batch);
          list(Sections.PARENTS).add(Arrays.copyOf(key, Long.BYTES), Database.NONE, batch);
        }
        case INDEX -> {
          if (layout.byNumber.get(Keys.indexOf(key)) instanceof String section) {
            list(section).add(Sections.withoutNumber(key), writes.value(i), batch);
          }
        }
      }
    }
    batches = batch;
  }

  private SkipList list(String section) {
    return keys.computeIfAbsent(
        section, _ -> new SkipList(Sections.familyOf(section), keyNodes, versions));
  }

  boolean isEmpty() {
    return batches == 0;
  }

  long bytes() {
    return rowNodes.bytes() + keyNodes.bytes() + versions.bytes() + noteBytes.get();
  }

  /**
   * They enter the substring indexes at the seal, since a few seconds' values share most pieces.
   */
  void forEachValue(Consumer<IndexedValue> action) {
    newestFirst.reversed().forEach(note -> note.values.forEach(action));
  }

  boolean hasValues() {
    return newestFirst.stream().anyMatch(note -> !note.values.isEmpty());
  }

  /** This table and the keys of its substring indexes. Nothing may be added afterwards. */
  List<MergeSource> withPieces() {
    List<IndexedValue> values = new ArrayList<>();
    forEachValue(values::add);
    return List.of(this, new SortedWrites(layout.pieces.apply(values), layout));
  }

  @Override
  public Set<String> sections() {
    return layout.names;
  }

  @Override
  public long lastUsn() {
    return progress.usn();
  }

  @Override
  public boolean holds(long id) {
    return rows.holds(Keys.number(id), batches);
  }

  @Override
  public byte[] row(long id) {
    return rows.get(Keys.number(id), batches);
  }

  @Override
  public KeyScan rows(long fromId) {
    return rows.from(Keys.number(fromId), batches);
  }

  @Override
  public boolean hasParent(long number) {
    return keys.get(Sections.PARENTS) instanceof SkipList parents
        && parents.holds(Keys.number(number), batches);
  }

  @Override
  public @Nullable KeyScan keys(String section, byte[] from, int filtered) {
    return keys.get(section) instanceof SkipList list ? list.from(from, batches) : null;
  }

  @Override
  public byte @Nullable [] lastBefore(String section, byte[] key) {
    return keys.get(section) instanceof SkipList list ? list.lastBefore(key, batches) : null;
  }

  @Override
  public boolean changedSince(long usn, long seconds, Ids ids, int max) {
    for (Note note : newestFirst) {
      if (note.usn < usn || (note.seconds >= seconds && ids.addAll(note.ids).size() > max)) {
        break;
      }
    }
    return ids.size() <= max;
  }
}
