package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Filter;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The entries that are in the lists of a substring assertion's most telling pieces. */
public final class GramStream implements IdStream {
  private static final int MAX_PIECES = 24;
  private static final int CHUNK_IDS = 2048;

  /** Those of 67M entries, so that a rare piece takes one fetch. */
  private static final int MAX_RANGES_A_FETCH = 1024;

  private static final int MAX_BYTES_A_FETCH = 32 << 10;

  /** Reading so much of a layer's lists takes about as long as finding their start. */
  private static final int BYTES_A_SEEK = 1024;

  // What checking a candidate and fetching a list cost, in bytes of a list that could be searched.
  private static final int CANDIDATE_COST = 1500;
  private static final int FETCH_COST = 2000;

  /** The same for a fetch of many ranges. */
  private static final int STRETCH_COST = 48_000;

  /** Lists that are so short fill no fetch before its ranges run out. */
  private static final int THIN_BYTES = MAX_BYTES_A_FETCH / MAX_RANGES_A_FETCH;

  private final CachedStore store;
  private final Database database;

  private final long costARead;
  private final RangeSet candidates = new RangeSet();
  private final List<Piece> pieces;
  private Chunk chunk = new Chunk(new long[0], 0);
  private long spent;

  /** A piece's list, and what it has shown so far. */
  private static final class Piece {
    final byte[] prefix;
    final int bytesARange;
    long offered = 1;
    long removed = 1;

    /** What the layers had for the ranges in [from, end), while the lists had this version. */
    final Map<Long, byte[]> inLayers = new HashMap<>();

    long from;
    long end;
    long version = -1;

    Stretch stretch = new Stretch(Long.MAX_VALUE, Database.NONE);

    /** What a stretch would have saved since the last one was read. */
    long forgone;

    Piece(byte[] prefix, int bytesARange) {
      this.prefix = prefix;
      this.bytesARange = bytesARange;
    }

    /** Neighbouring pieces often come from one word, and then the second removes nothing. */
    boolean paysFor(int candidates) {
      return saving(candidates) > FETCH_COST + bytesARange;
    }

    long saving(int candidates) {
      return removed * candidates * CANDIDATE_COST / offered;
    }
  }

  /** A piece's lists in consecutive ranges, as {@link #lists} gives them. It only moves forward. */
  private static final class Stretch {
    private final ByteReader lists;
    private long from;
    private long next = -1;
    private byte[] nextList = Database.NONE;

    Stretch(long from, byte[] lists) {
      this.from = from;
      this.lists = new ByteReader(lists);
    }

    /** Null if the range lies outside. */
    byte @Nullable [] list(long range) {
      if (range < from) {
        return null;
      }
      from = range;
      while (next < range && lists.hasMore()) {
        next = lists.varLong();
        nextList = lists.bytes();
      }
      boolean cutOff = next >= 0 && next <= range && nextList.length == 0;
      return cutOff ? null : next == range ? nextList : Database.NONE;
    }
  }

  /**
   * The assertion must be {@linkplain Grams#usable usable}.
   *
   * @param quick whether a read may take only a fraction of a millisecond
   */
  public GramStream(
      CachedStore store, Catalog catalog, Index index, Filter.Substring term, boolean quick) {
    this.store = store;
    database = store.database();
    costARead = quick ? 250_000 : 2_000_000;
    pieces = rarestFirst(catalog.pieceSizes(), index, term);
  }

  /** Whether the rarest piece's list seems short enough for one read, among so many entries. */
  public boolean mayEndAtOnce(long entries) {
    return pieces.getFirst().bytesARange * (entries >>> Grams.RANGE_BITS) <= 2L * MAX_BYTES_A_FETCH;
  }

  @Override
  public Chunk read(long from) {
    while (from >= chunk.end()) {
      chunk = fetch(from);
    }
    return chunk.from(from);
  }

  private Chunk fetch(long from) {
    Ids ids = new Ids();
    spent = 0;
    ByteReader lists = new ByteReader(lists(pieces.getFirst().prefix, from >>> Grams.RANGE_BITS));
    while (lists.hasMore()) {
      long range = lists.varLong();
      byte[] list = lists.bytes();
      if (list.length == 0 || ids.size() >= CHUNK_IDS || spent > costARead) {
        return new Chunk(ids.toArray(), range << Grams.RANGE_BITS);
      }
      spent += list.length;
      candidates.fill(list);
      narrow(range);
      candidates.addTo(ids, range);
    }
    return new Chunk(ids.toArray(), END);
  }

  /** A piece's next ranges, each with its list. An empty list marks the range to go on from. */
  private byte[] lists(byte[] prefix, long fromRange) {
    return store.piecePart(
        prefix,
        ~fromRange,
        () -> {
          ByteWriter out = new ByteWriter();
          int[] left = {MAX_RANGES_A_FETCH};
          database.scan(
              Family.INDEX,
              Keys.posting(prefix, fromRange),
              Keys.after(prefix),
              at -> {
                boolean room = left[0]-- > 0 && out.size() < MAX_BYTES_A_FETCH;
                out.varLong(Keys.lastNumber(at.key())).bytes(room ? at.value() : Database.NONE);
                return room;
              });
          return out.toArray();
        });
  }

  /**
   * Thousands of thin ranges may have a candidate or two each, which hardly pay for a fetch. Once
   * they have paid together, a piece is read for many ranges at once.
   */
  private void narrow(long range) {
    Piece best = null;
    for (Piece piece : pieces.subList(1, pieces.size())) {
      if (candidates.size() == 0) {
        return;
      } else if (piece.stretch.list(range) instanceof byte[] list) {
        retain(piece, list);
      } else if (piece.paysFor(candidates.size())) {
        spent += FETCH_COST;
        byte[] list = store.piecePart(piece.prefix, range, () -> list(piece, range));
        retain(piece, list);
        forgo(piece, list.length <= THIN_BYTES ? FETCH_COST : 0, range);
      } else if (best == null || piece.saving(1) > best.saving(1)) {
        best = piece;
      }
    }
    if (best != null) {
      forgo(best, best.saving(candidates.size()), range);
    }
  }

  private void forgo(Piece piece, long saving, long range) {
    piece.forgone += saving;
    if (piece.forgone > STRETCH_COST) {
      piece.forgone = 0;
      spent += STRETCH_COST;
      piece.stretch = new Stretch(range + 1, lists(piece.prefix, range + 1));
    }
  }

  private void retain(Piece piece, byte[] list) {
    int before = candidates.size();
    spent += list.length;
    candidates.retain(list);
    piece.offered += before;
    piece.removed += before - candidates.size();
  }

  private byte[] list(Piece piece, long range) {
    long version = database.layers().pieceVersion();
    if (version != piece.version || range < piece.from || range >= piece.end) {
      readLayers(piece, range);
      piece.version = version;
    }
    ByteWriter out = new ByteWriter().raw(piece.inLayers.getOrDefault(range, Database.NONE));
    database
        .base()
        .scan(
            Family.INDEX,
            Keys.posting(piece.prefix, range),
            Keys.posting(piece.prefix, range + 1),
            at -> out.raw(at.value()).size() == 0);
    return out.toArray();
  }

  /** Each server's new entries have ranges of their own, too many to seek each in every layer. */
  private void readLayers(Piece piece, long fromRange) {
    piece.version = -1;
    piece.inLayers.clear();
    piece.from = fromRange;
    piece.end = Long.MAX_VALUE;
    long[] room = {(long) BYTES_A_SEEK * database.layers().depth()};
    var _ =
        database.above(levels -> {
          levels.scan(
              Family.INDEX,
              Keys.posting(piece.prefix, fromRange),
              Keys.after(piece.prefix),
              at -> {
                long range = Keys.lastNumber(at.key());
                if (room[0] < 0) {
                  piece.end = range;
                  return false;
                }
                byte[] list = at.value();
                piece.inLayers.put(range, list);
                room[0] -= Long.BYTES + list.length;
                return true;
              });
          return true;
        });
  }

  private List<Piece> rarestFirst(PieceSizes sizes, Index index, Filter.Substring term) {
    long[] grams = Grams.pieces(term);
    List<Piece> found = new ArrayList<>();
    for (long gram : Arrays.copyOf(grams, Math.min(grams.length, MAX_PIECES))) {
      byte[] prefix = Grams.prefix(index.number(), (int) gram);
      found.add(new Piece(prefix, sizes.bytesARange(database, prefix)));
    }
    found.sort(Comparator.comparingInt(piece -> piece.bytesARange));
    return found;
  }
}
