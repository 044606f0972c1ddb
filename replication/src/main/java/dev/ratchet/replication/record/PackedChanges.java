package dev.ratchet.replication.record;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes in one compressed piece, which is stored and sent as it is. Its head has all
 * that the core needs of them: each origin's first and last change, and the control records.
 *
 * <p>A change's predecessor is not stored, but is its origin's change before it. So a block cannot
 * have a gap inside, and the gap check needs only the head. It needs format 2.
 */
public final class PackedChanges implements ChangeBlock {
  /** About 2,000 ordinary changes. See journal/packed-journal.md. */
  public static final int TARGET_WEIGHT = 256 << 10;

  /**
   * One origin's changes in a block.
   *
   * @param previousUsn the origin's change before the first of them
   * @param writes how many are not control records
   */
  public record Span(RunId origin, long previousUsn, long lastUsn, int writes) {
    private static Span read(ByteReader in) {
      RunId origin = RunId.read(in);
      long previousUsn = in.varLong();
      return new Span(origin, previousUsn, previousUsn + in.varLong(), in.varInt());
    }

    private void write(ByteWriter out) {
      origin.write(out);
      out.varLong(previousUsn).varLong(lastUsn - previousUsn).varLong(writes);
    }
  }

  private final int count;
  private final int weight;
  private final List<Span> spans;
  private final List<Change> controls;
  private final byte[] body;

  private PackedChanges(
      int count, int weight, List<Span> spans, List<Change> controls, byte[] body) {
    this.count = count;
    this.weight = weight;
    this.spans = spans;
    this.controls = controls;
    this.body = body;
  }

  /** Packs a stretch of a journal. Like values go together, because they then compress better. */
  public static PackedChanges of(List<Change> changes) {
    List<Span> spans = spansOf(changes);
    Map<RunId, Integer> numbers = new HashMap<>();
    spans.forEach(span -> numbers.put(span.origin, numbers.size()));
    ByteWriter origins = new ByteWriter();
    ByteWriter usns = new ByteWriter();
    ByteWriter times = new ByteWriter();
    ByteWriter versions = new ByteWriter();
    int weight = new PlainChanges(changes).weight();

    long timeMillis = 0;
    for (Change change : changes) {
      Stamp stamp = change.stamp();
      int origin = Objects.requireNonNull(numbers.get(stamp.origin()));
      origins.varLong((long) origin << 1 | (change.control() ? 1 : 0));
      usns.varLong(stamp.originUsn() - change.previousUsn());
      times.signedVarLong(stamp.timeMillis() - timeMillis);
      versions.signedVarLong(stamp.version() - stamp.timeMillis());

      timeMillis = stamp.timeMillis();
    }
    ByteWriter stamps = new ByteWriter();
    for (ByteWriter column : List.of(origins, usns, times, versions)) {
      stamps.bytes(column.toArray());
    }
    ByteWriter body = new ByteWriter();
    PayloadColumns.compress(stamps.toArray(), body);
    PayloadColumns.write(changes.stream().map(Change::payload).toList(), body);
    List<Change> controls = changes.stream().filter(Change::control).toList();
    return new PackedChanges(changes.size(), weight, spans, controls, body.toArray());
  }

  private static List<Span> spansOf(List<Change> changes) {
    LinkedHashMap<RunId, Span> spans = new LinkedHashMap<>();
    for (Change change : changes) {
      RunId origin = change.origin();
      Span before = spans.get(origin);
      before =
          before != null ? before : new Span(origin, change.previousUsn(), change.previousUsn(), 0);
      Invariant.check(before.lastUsn == change.previousUsn(), "a packed block has no gap");
      int writes = before.writes + (change.control() ? 0 : 1);
      spans.putLast(origin, new Span(origin, before.previousUsn, change.originUsn(), writes));
    }
    return List.copyOf(spans.values());
  }

  public static PackedChanges read(ByteReader in) {
    PackedChanges block =
        new PackedChanges(
            in.varInt(), in.varInt(), in.list(Span::read), ChangeCodec.read(in), in.bytes());
    long counted = block.spans.stream().mapToLong(Span::writes).sum() + block.controls.size();
    if (block.spans.isEmpty() || counted != block.count) {
      throw new MalformedException("a block's head miscounts its changes");
    }
    return block;
  }

  public void write(ByteWriter out) {
    ChangeCodec.write(controls, out.varLong(count).varLong(weight).list(spans, Span::write));
    out.bytes(body);
  }

  @Override
  public List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    forEach((stamp, previousUsn, control, bytes, start, end) ->
        changes.add(
            new Change(stamp, previousUsn, control, Arrays.copyOfRange(bytes, start, end))));
    return changes;
  }

  @Override
  public void forEach(Visitor visitor) {
    ByteReader parts = new ByteReader(body);
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      // A stamp's four numbers take at most 35 bytes, and every change weighs 16 or more.
      ByteReader stamps = new ByteReader(PayloadColumns.decompress(parts, 3L * weight, zstd));
      forEach(stamps, PayloadColumns.read(parts, count, weight, zstd), visitor);
    }
  }

  private void forEach(ByteReader stamps, PayloadColumns payloads, Visitor visitor) {
    ByteReader origins = new ByteReader(stamps.bytes());
    ByteReader usns = new ByteReader(stamps.bytes());
    ByteReader times = new ByteReader(stamps.bytes());
    ByteReader versions = new ByteReader(stamps.bytes());
    long[] heads = spans.stream().mapToLong(Span::previousUsn).toArray();
    RunId[] runs = spans.stream().map(Span::origin).toArray(RunId[]::new);
    long timeMillis = 0;
    for (int i = 0; i < count; i++) {
      int tag = origins.varInt();
      int origin = tag >>> 1;
      if (origin >= heads.length) {
        throw new MalformedException("a change names an origin that its block lacks");
      }
      long previousUsn = heads[origin];
      heads[origin] += usns.varLong();
      timeMillis += times.signedVarLong();
      long version = timeMillis + versions.signedVarLong();
      Stamp stamp = new Stamp(version, timeMillis, runs[origin], heads[origin]);
      int start = payloads.starts[i];
      visitor.visit(
          stamp, previousUsn, (tag & 1) != 0, payloads.bytes, start, start + payloads.lengths[i]);
    }
    if (!Arrays.equals(heads, spans.stream().mapToLong(Span::lastUsn).toArray())) {
      throw new MalformedException("a block's changes do not match its head");
    }
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public int weight() {
    return weight;
  }

  /** The changes that lie beyond those heads, or null if none does. */
  public @Nullable PackedChanges beyond(ToLongFunction<RunId> heads) {
    if (spans.stream().allMatch(span -> span.previousUsn >= heads.applyAsLong(span.origin))) {
      return this;
    }
    if (spans.stream().allMatch(span -> span.lastUsn <= heads.applyAsLong(span.origin))) {
      return null;
    }
    return of(
        changes().stream()
            .filter(change -> change.originUsn() > heads.applyAsLong(change.origin()))
            .toList());
  }

  public int packedBytes() {
    return body.length;
  }

  /** In the order of their last changes. */
  public List<Span> spans() {
    return spans;
  }

  /** Each origin's last change. */
  public List<Position> heads() {
    return spans.stream().map(span -> new Position(span.origin, span.lastUsn)).toList();
  }

  public List<Change> controls() {
    return controls;
  }

  @Override
  public String toString() {
    return "Packed" + spans;
  }
}
