package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The runs that have written a journal: the present one, and where it left each earlier one. */
public final class Lineage {
  /** A puller that knows none of these starts from the trim point, and skips what it holds. */
  private static final int RUNS_KEPT = 256;

  private record Span(RunId run, long leftAtUsn, long leftAtMillis) {}

  private final Deque<Span> earlier = new ArrayDeque<>();
  private @Nullable RunId current;

  public @Nullable RunId current() {
    return current;
  }

  public List<Position> earlier() {
    List<Position> positions = new ArrayList<>();
    for (Span span : earlier) {
      positions.add(new Position(span.run, span.leftAtUsn));
    }
    return positions;
  }

  /**
   * The journal's end under the name of the run that took it there, unless the journal is empty.
   */
  public List<Position> end(long lastUsn) {
    RunId writer = current;
    for (Span span : earlier.reversed()) {
      if (span.leftAtUsn < lastUsn) {
        break;
      }
      writer = span.run;
    }
    return writer == null || lastUsn == 0 ? List.of() : List.of(new Position(writer, lastUsn));
  }

  public int runsEndedSince(long timeMillis) {
    int count = 0;
    for (Span span : earlier) {
      count += span.leftAtMillis >= timeMillis ? 1 : 0;
    }
    return count;
  }

  /** Ignores a run that it knows, because a replay passes again over the summary's last USN. */
  void begin(RunId run, long atUsn, long timeMillis) {
    for (Span span : earlier) {
      if (span.run.equals(run)) {
        return;
      }
    }
    if (current != null && !current.equals(run)) {
      earlier.add(new Span(current, atUsn, timeMillis));
      if (earlier.size() > RUNS_KEPT) {
        earlier.remove();
      }
    }
    current = run;
  }

  void write(ByteWriter out) {
    out.varLong(earlier.size());
    for (Span span : earlier) {
      span.run.write(out);
      out.varLong(span.leftAtUsn).varLong(span.leftAtMillis);
    }
    Objects.requireNonNull(current).write(out);
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      earlier.add(new Span(RunId.read(in), in.varLong(), in.varLong()));
    }
    current = RunId.read(in);
  }
}
