package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Stands in a journal for changes that came as layers of the store. It takes one USN for each of
 * them, and has all that a ledger needs of them. It needs format 4.
 *
 * @param layers the files, which may also hold changes that came before
 */
public record Mount(List<LayerRef> layers, List<Range> ranges, List<Change> controls)
    implements ChangeBlock {
  /** One origin's changes: so many, after its change {@code previousUsn} and up to a new head. */
  public record Range(long previousUsn, long changes, CountedHead head) {
    public RunId origin() {
      return head.origin();
    }
  }

  /** A mount at its place in a journal. */
  public record Placed(long afterUsn, Mount mount) {
    public long lastUsn() {
      return afterUsn + mount.count();
    }
  }

  /** The order of a new mount's records. A USN is a count, so an effect's is above its cause's. */
  public static List<Change> causesFirst(List<Change> controls) {
    // Safety rule: journal-in-order.
    return controls.stream().sorted(Comparator.comparingLong(Change::originUsn)).toList();
  }

  static Mount read(ByteReader in) {
    return new Mount(
        in.list(LayerRef::read),
        in.list(each -> new Range(each.varLong(), each.varLong(), CountedHead.read(each))),
        ChangeCodec.read(in));
  }

  void write(ByteWriter out) {
    out.list(layers, LayerRef::write);
    out.list(
        ranges,
        (range, to) -> range.head.write(to.varLong(range.previousUsn).varLong(range.changes)));
    ChangeCodec.write(controls, out);
  }

  /** Each origin's last change. */
  public List<Position> heads() {
    return ranges.stream().map(range -> new Position(range.origin(), range.head.usn())).toList();
  }

  /** As if its new changes were one layer. */
  public LayerHead head() {
    return new LayerHead(
        ranges.stream()
            .map(range ->
                new LayerHead.Span(
                    range.origin(), range.previousUsn, range.head.usn(), range.changes))
            .toList(),
        controls);
  }

  public boolean isCoveredBy(ToLongFunction<RunId> heads) {
    return ranges.stream().allMatch(range -> range.head.usn() <= heads.applyAsLong(range.origin()));
  }

  public long bytes() {
    return layers.stream().mapToLong(LayerRef::bytes).sum();
  }

  @Override
  public int count() {
    long count = 0;
    for (Range range : ranges) {
      count += range.changes();
    }
    return Math.toIntExact(count);
  }

  @Override
  public int weight() {
    return new PlainChanges(controls).weight();
  }

  /** Always throws, so that no reader takes a mount for an empty stretch. */
  @Override
  public List<Change> changes() {
    throw new IllegalStateException("mounted changes are not in the journal");
  }
}
