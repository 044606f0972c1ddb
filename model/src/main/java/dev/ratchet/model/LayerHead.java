package dev.ratchet.model;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the replication core needs of the changes in a layer of the store.
 *
 * @param spans one for each origin, in the order of their last changes
 * @param controls the control records, in the journal's order
 */
public record LayerHead(List<Span> spans, List<Change> controls) {
  /**
   * The first byte of a control record that a run repeats every few seconds. Its last one will do.
   */
  public static final int PRESENCE = 10;

  /**
   * The first byte of a control record that announces a change, whose stamp follows. The change
   * makes it needless.
   */
  public static final int INTENT = 183;

  /** The first byte of a control record that replaces the last such one of its run. */
  public static final int NOTICES = 184;

  public static final LayerHead EMPTY = new LayerHead(List.of(), List.of());

  /**
   * One origin's changes after {@code previousUsn}, up to {@code lastUsn}.
   *
   * @param writes how many are not control records; an upper bound where layers overlapped
   */
  public record Span(RunId origin, long previousUsn, long lastUsn, long writes) {
    private static Span read(ByteReader in) {
      return new Span(RunId.read(in), in.varLong(), in.varLong(), in.varLong());
    }

    private void write(ByteWriter out) {
      origin.write(out);
      out.varLong(previousUsn).varLong(lastUsn).varLong(writes);
    }

    /**
     * Of two ranges with a gap between them only the later is claimed, since a span has no holes.
     */
    private Span join(Span other) {
      long laterStart = Math.max(previousUsn, other.previousUsn);
      boolean touch = laterStart <= Math.min(lastUsn, other.lastUsn);
      return new Span(
          origin,
          touch ? Math.min(previousUsn, other.previousUsn) : laterStart,
          Math.max(lastUsn, other.lastUsn),
          writes + other.writes);
    }
  }

  /** Takes changes and heads in the journal's order. */
  public static final class Builder {
    private final LinkedHashMap<RunId, Span> spans = new LinkedHashMap<>();
    private final Map<Stamp, Change> controls = new LinkedHashMap<>();
    private final Map<RunId, Stamp> presences = new HashMap<>();
    private final Map<RunId, Stamp> notices = new HashMap<>();

    /** By the origin of the changes that they announce, which have their intents' USNs. */
    private final Map<RunId, Deque<Stamp>> intents = new HashMap<>();

    public void add(Change change) {
      add(
          new Span(
              change.origin(), change.previousUsn(), change.originUsn(), change.control() ? 0 : 1));
      if (change.control()) {
        addControl(change);
      }
    }

    public void add(LayerHead later) {
      later.spans.forEach(this::add);
      later.controls.forEach(this::addControl);
    }

    private void addControl(Change control) {
      controls.putIfAbsent(control.stamp(), control);
      ByteReader record = new ByteReader(control.payload());
      switch (record.hasMore() ? record.unsignedByte() : 0) {
        case INTENT -> {
          RunId origin = Stamp.read(record).origin();
          intents.computeIfAbsent(origin, _ -> new ArrayDeque<>()).add(control.stamp());
          dropEnactedIntents(origin);
        }
        case PRESENCE -> keepLast(presences, control.stamp());
        case NOTICES -> keepLast(notices, control.stamp());
        default -> {}
      }
    }

    private void keepLast(Map<RunId, Stamp> last, Stamp stamp) {
      Stamp other = last.put(stamp.origin(), stamp);
      if (other != null && other.originUsn() > stamp.originUsn()) {
        last.put(stamp.origin(), other);
        controls.remove(stamp);
      } else if (other != null && !other.equals(stamp)) {
        controls.remove(other);
      }
    }

    private void add(Span later) {
      Span earlier = spans.get(later.origin);
      if (earlier != null && earlier.lastUsn >= later.lastUsn) {
        spans.put(later.origin, earlier.join(later));
      } else {
        spans.putLast(later.origin, earlier == null ? later : earlier.join(later));
      }
      dropEnactedIntents(later.origin);
    }

    private void dropEnactedIntents(RunId origin) {
      if (intents.get(origin) instanceof Deque<Stamp> open
          && spans.get(origin) instanceof Span made) {
        while (!open.isEmpty() && open.element().originUsn() <= made.lastUsn) {
          controls.remove(open.remove());
        }
      }
    }

    public LayerHead build() {
      return new LayerHead(List.copyOf(spans.values()), List.copyOf(controls.values()));
    }
  }

  public static LayerHead of(List<Change> changes) {
    Builder head = new Builder();
    changes.forEach(head::add);
    return head.build();
  }

  /** Of this layer merged with the next. */
  public LayerHead then(LayerHead later) {
    Builder head = new Builder();
    head.add(this);
    head.add(later);
    return head.build();
  }

  /** Whether a server with these heads holds every change of the layer. */
  public boolean isCoveredBy(ToLongFunction<RunId> heads) {
    return spans.stream().allMatch(span -> span.lastUsn <= heads.applyAsLong(span.origin));
  }

  public static LayerHead read(ByteReader in) {
    return new LayerHead(
        in.list(Span::read),
        in.list(each -> new Change(Stamp.read(each), each.varLong(), true, each.bytes())));
  }

  public void write(ByteWriter out) {
    out.list(spans, Span::write)
        .list(
            controls,
            (control, to) -> {
              control.stamp().write(to);
              to.varLong(control.previousUsn()).bytes(control.payload());
            });
  }
}
