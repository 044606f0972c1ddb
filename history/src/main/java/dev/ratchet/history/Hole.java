package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's changes with USNs above {@code afterUsn} and up to {@code lastUsn}, which a keeper
 * lacks.
 */
record Hole(RunId origin, long afterUsn, long lastUsn, Gap time) {
  /** What is left of it without the changes in (after, last]. */
  Stream<Hole> without(long after, long last) {
    return Stream.of(within(afterUsn, after), within(last, lastUsn)).flatMap(Stream::ofNullable);
  }

  /** Null if none of it lies in (after, last]. */
  @Nullable Hole within(long after, long last) {
    long from = Math.max(after, afterUsn);
    long to = Math.min(last, lastUsn);
    return from < to ? new Hole(origin, from, to, time) : null;
  }

  static Hole read(ByteReader in) {
    return new Hole(RunId.read(in), in.varLong(), in.varLong(), Gap.read(in));
  }

  void write(ByteWriter out) {
    origin.write(out);
    time.write(out.varLong(afterUsn).varLong(lastUsn));
  }

  /** The first of them that the change lies in. */
  static @Nullable Hole holding(Stamp stamp, List<Hole> holes) {
    for (Hole hole : holes) {
      if (hole.afterUsn < stamp.originUsn()
          && stamp.originUsn() <= hole.lastUsn
          && hole.origin.equals(stamp.origin())) {
        return hole;
      }
    }
    return null;
  }
}
