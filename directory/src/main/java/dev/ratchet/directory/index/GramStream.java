package dev.ratchet.directory.index;

import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.schema.Filter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The entries that are in the lists of all of a substring assertion's rarest pieces. */
public final class GramStream implements IdStream {
  private static final int MAX_LISTS = 4;
  private static final int SAMPLED_RANGES = 2;
  private static final int CHUNK_IDS = 2048;
  private static final int MAX_RANGES_A_READ = 64;

  private record Sized(byte[] prefix, long bytes) {}

  private final Database database;
  private final List<byte[]> prefixes;
  private Chunk chunk = new Chunk(new long[0], 0);
  private long end;
  private int ranges;

  /** The assertion must be {@linkplain Grams#usable usable}. */
  public GramStream(Database database, Index index, Filter.Substring term) {
    this.database = database;
    prefixes =
        Arrays.stream(Grams.pieces(term))
            .mapToObj(gram -> Grams.prefix(index.number(), (int) gram))
            .map(prefix -> new Sized(prefix, sampleBytes(database, prefix)))
            .sorted(Comparator.comparingLong(Sized::bytes))
            .limit(MAX_LISTS)
            .map(Sized::prefix)
            .toList();
  }

  /** The size on disk would mislead, since the lists that hold everyone compress to nothing. */
  private static long sampleBytes(Database database, byte[] prefix) {
    Ids lengths = new Ids();
    database.scan(
        Family.INDEX,
        prefix,
        Keys.after(prefix),
        at -> lengths.add(at.value(new byte[1])).size() < SAMPLED_RANGES);
    return Arrays.stream(lengths.toArray()).sum();
  }

  @Override
  public Chunk read(long from) {
    if (from >= chunk.end()) {
      Ids ids = new Ids();
      byte[] rarest = prefixes.getFirst();
      end = END;
      ranges = 0;
      database.scan(
          Family.INDEX,
          Keys.posting(rarest, from >>> Grams.RANGE_BITS),
          Keys.after(rarest),
          at -> {
            long range = Keys.lastNumber(at.key());
            if (ids.size() >= CHUNK_IDS || ++ranges > MAX_RANGES_A_READ) {
              end = range << Grams.RANGE_BITS;
              return false;
            }
            ids.addAll(narrow(Ids.decode(at.value()), range));
            return true;
          });
      chunk = new Chunk(ids.toArray(), end);
    }
    return new Chunk(IdStream.between(chunk.ids(), from, END), chunk.end());
  }

  private long[] narrow(long[] candidates, long range) {
    long[] ids = candidates;
    for (int i = 1; i < prefixes.size() && ids.length > 1; i++) {
      ids =
          Ids.intersect(
              ids, Ids.decode(database.get(Family.INDEX, Keys.posting(prefixes.get(i), range))));
    }
    return ids;
  }
}
