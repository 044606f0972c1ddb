package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Layers that bring a server up to a point of another's journal. An offer is good for any server
 * whose heads it continues, so it can be passed on.
 *
 * @param heads every origin's at that point, the least recent first
 * @param layers in the journal's order; but they may overlap, so one may have a cause of an earlier
 *     one
 */
public record LayerOffer(Position end, List<CountedHead> heads, List<Layer> layers) {
  /** A file, and what it holds. */
  public record Layer(LayerRef file, LayerHead head) {
    private void write(ByteWriter out) {
      file.write(out);
      head.write(out);
    }
  }

  public static LayerOffer read(ByteReader in) {
    return new LayerOffer(
        Position.read(in),
        in.list(CountedHead::read),
        in.list(each -> new Layer(LayerRef.read(each), LayerHead.read(each))));
  }

  public void write(ByteWriter out) {
    end.write(out);
    out.list(heads, CountedHead::write).list(layers, Layer::write);
  }

  /**
   * Whether a server with those heads would, with the layers, hold all that came before the end.
   */
  public boolean continues(ToLongFunction<RunId> held) {
    // Safety rule: mount-whole-prefix.
    Map<RunId, Long> reached = new HashMap<>();
    for (Layer layer : layers) {
      for (LayerHead.Span span : layer.head.spans()) {
        long head = reached.computeIfAbsent(span.origin(), held::applyAsLong);
        if (span.previousUsn() <= head) {
          reached.put(span.origin(), Math.max(head, span.lastUsn()));
        }
      }
    }
    return heads.stream()
        .allMatch(head ->
            reached.getOrDefault(head.origin(), held.applyAsLong(head.origin())) >= head.usn());
  }

  /**
   * What a journal with those heads would gain, which may be nothing. Null if the offer does not
   * continue it, or if the new changes cannot be counted.
   */
  public @Nullable Mount mountOn(Function<RunId, CountedHead> journal) {
    ToLongFunction<RunId> held = origin -> journal.apply(origin).usn();
    List<Mount.Range> ranges = new ArrayList<>();
    for (CountedHead head : heads) {
      CountedHead own = journal.apply(head.origin());
      if (head.usn() > own.usn()) {
        // Safety rule: usn-is-a-count.
        if (own.count() == CountedHead.UNKNOWN || head.count() <= own.count()) {
          return null;
        }
        ranges.add(new Mount.Range(own.usn(), head.count() - own.count(), head));
      }
    }
    if (!continues(held)
        || ranges.stream().mapToLong(Mount.Range::changes).sum() > Integer.MAX_VALUE) {
      return null;
    }
    List<Layer> lacking = lacking(held);
    LayerHead.Builder all = new LayerHead.Builder();
    lacking.forEach(layer -> all.add(layer.head));
    return new Mount(
        lacking.stream().map(Layer::file).toList(),
        ranges,
        Mount.causesFirst(all.build().controls()).stream()
            .filter(control -> control.originUsn() > held.applyAsLong(control.origin()))
            .toList());
  }

  /** Whether its point lies past all that came before the other's. */
  public boolean follows(LayerOffer earlier) {
    // Safety rule: top-up-follows.
    HighestUsns reached = new HighestUsns();
    heads.forEach(head -> reached.raise(head.origin(), head.usn()));
    return earlier.heads.stream().allMatch(head -> head.usn() <= reached.of(head.origin()));
  }

  /** As one offer with a later one, which {@link #follows} it. */
  public LayerOffer then(LayerOffer later) {
    return new LayerOffer(
        later.end, later.heads, Stream.concat(layers.stream(), later.layers.stream()).toList());
  }

  public List<LayerRef> files() {
    return layers.stream().map(Layer::file).toList();
  }

  public long bytes() {
    return layers.stream().mapToLong(layer -> layer.file.bytes()).sum();
  }

  /** About how many writes the layers have. */
  public long writes() {
    return layers.stream()
        .flatMap(layer -> layer.head.spans().stream())
        .mapToLong(LayerHead.Span::writes)
        .sum();
  }

  /** Without the layers that those heads cover. */
  public LayerOffer beyond(ToLongFunction<RunId> held) {
    return new LayerOffer(end, heads, lacking(held));
  }

  private List<Layer> lacking(ToLongFunction<RunId> held) {
    return layers.stream().filter(layer -> !layer.head.isCoveredBy(held)).toList();
  }

  @Override
  public String toString() {
    return layers.size() + " layers up to " + end;
  }
}
