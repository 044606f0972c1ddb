package dev.ratchet.directory.search;

import dev.ratchet.directory.index.IdStream;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * An import gives the entries below one base consecutive IDs. So an index can tell, with no entry
 * read, which of its candidates are likely to lie there. It is only a guess at a search's first
 * matches: later adds, moves and deletes make it worse, and the search's plan finds the rest.
 */
final class ImportedScope {
  private static final int FIRST_NAMES = 8;
  private static final int MAX_CANDIDATES = 256;

  /** Passing them takes about as long as reading the candidates from the files. */
  private static final int MAX_KEYS = 50_000;

  private static final int MAX_CHUNKS = 8;

  private final PublishedState published;
  private final long base;

  /** The guess is [first, end). */
  private final long first;

  private final long end;

  ImportedScope(PublishedState published, long base) {
    this.published = published;
    this.base = base;
    Ids children = new Ids();
    var _ = published.tree().names().claims(Keys.number(base), FIRST_NAMES, children);
    long[] imported = Arrays.stream(children.sorted()).filter(EntryId::isImported).toArray();
    // One that has been moved here lies apart from the others.
    long inside = imported.length == 0 ? 0 : imported[imported.length / 2];
    first = inside == 0 ? 0 : furthest(inside, -1);
    end = inside == 0 ? 0 : furthest(inside, 1) + 1;
  }

  private long furthest(long inside, int direction) {
    long id = inside;
    for (long step = Long.highestOneBit(published.identity().importedEntries());
        step > 0;
        step /= 2) {
      id += isInside(id + direction * step) ? direction * step : 0;
    }
    return id;
  }

  private boolean isInside(long id) {
    return id >= EntryId.FIRST_IMPORTED
        && published.tree().find(id) instanceof Tree.Found found
        && Scope.CHILDREN.includes(base, found.place());
  }

  /** Those that a plan gives. It uses the stream up. */
  long[] firstOf(IdStream plan) {
    Ids ids = new Ids();
    long from = first;
    for (int left = MAX_CHUNKS; left > 0 && from < end && ids.size() < MAX_CANDIDATES; left--) {
      IdStream.Chunk chunk = plan.read(from);
      ids.addAll(IdStream.between(chunk.ids(), from, end));
      from = chunk.end();
    }
    return Arrays.copyOf(ids.toArray(), Math.min(ids.size(), MAX_CANDIDATES));
  }

  /** In case most of the scope matches. */
  long[] firstEntries() {
    return LongStream.range(first, end).limit(MAX_CANDIDATES).toArray();
  }

  /** Those among a range's first keys. */
  long[] firstOf(Planner.Span span) {
    Ids ids = new Ids();
    int[] left = {first < end ? MAX_KEYS : 0};
    byte[] key = new byte[Keys.MAX_INDEX_KEY_BYTES];
    published
        .store()
        .database()
        .sweep(
            Family.INDEX,
            span.from(),
            span.to(),
            at -> {
              long id = Keys.numberAt(key, at.key(key) - Long.BYTES);
              if (id >= first && id < end) {
                ids.add(id);
              }
              return --left[0] > 0 && ids.size() < MAX_CANDIDATES;
            });
    return ids.toArray();
  }
}
