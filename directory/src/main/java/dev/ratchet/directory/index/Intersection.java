package dev.ratchet.directory.index;

import dev.ratchet.store.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The IDs that are in every part, and some that are not. The sparsest part proposes candidates, and
 * each other part is read only as far as that is cheaper than checking their entries.
 */
public final class Intersection implements IdStream {
  /** Checking an entry costs about as much as reading this many index keys. */
  private static final int KEYS_A_CANDIDATE = 8;

  /** A part that has removed none of this many is read no further for the chunk. */
  private static final int FAIR_TRIAL = 32;

  private final List<Part> parts = new ArrayList<>();
  private Chunk chunk = new Chunk(new long[0], 0);

  private static final class Part {
    final IdStream stream;

    /** IDs for each unit of the ID space, when it was last read. */
    double density;

    /** What the last read gave, so that using it again is free. */
    Chunk held = new Chunk(new long[0], 0);

    Part(IdStream stream) {
      this.stream = stream;
    }

    Chunk read(long from) {
      if (from >= held.end()) {
        held = stream.read(from);
        density = (held.ids().length + 1.0) / (held.end() - from);
      }
      return held.from(from);
    }
  }

  public Intersection(List<IdStream> streams) {
    streams.forEach(stream -> parts.add(new Part(stream)));
  }

  @Override
  public Chunk read(long from) {
    if (from >= chunk.end()) {
      if (chunk.end() == 0) {
        parts.forEach(part -> part.read(from));
      }
      parts.sort(Comparator.comparingDouble(part -> part.density));
      chunk = parts.getFirst().read(from);
      for (Part part : parts.subList(1, parts.size())) {
        chunk = narrow(chunk, part);
      }
    }
    return chunk.from(from);
  }

  private static Chunk narrow(Chunk candidates, Part part) {
    long[] rest = candidates.ids();
    long keysLeft = (long) KEYS_A_CANDIDATE * rest.length;
    long end = candidates.end();
    Ids kept = new Ids();
    while (rest.length > 0 && (rest[0] < part.held.end() || keysLeft >= Term.CHUNK_IDS)) {
      keysLeft -= rest[0] < part.held.end() ? 0 : Term.CHUNK_IDS;
      Chunk other = part.read(rest[0]);
      kept.addAll(Ids.intersect(rest, other.ids()));
      rest = IdStream.between(rest, other.end(), END);
      if (kept.size() >= FAIR_TRIAL && kept.size() + rest.length == candidates.ids().length) {
        keysLeft = 0;
      }
      // The part may show that there is nothing for a long way past the candidates.
      long[] beyond = IdStream.between(other.ids(), end, END);
      end = Math.max(end, beyond.length > 0 ? beyond[0] : other.end());
    }
    return new Chunk(kept.addAll(rest).toArray(), end);
  }
}
