package dev.ratchet.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Every read of entries, names and index keys: the base, joined with the levels above it. A reader
 * takes the levels first, so that what a fold moves meanwhile is at worst seen twice.
 */
public final class Database implements AutoCloseable {
  /** The value of a key that does not exist. */
  public static final byte[] NONE = {};

  private final BaseTables base;
  private final LayerStack layers;
  private final List<Layer> unmounted;
  private final UnaryOperator<Levels> consulted;
  private volatile LongConsumer scanListener = _ -> {};

  private Database(
      BaseTables base, LayerStack layers, List<Layer> unmounted, UnaryOperator<Levels> consulted) {
    this.consulted = consulted;
    this.base = base;
    this.layers = layers;
    this.unmounted = unmounted;
  }

  public static Database open(Path directory, StoreSettings settings) throws IOException {
    BaseTables base;
    try {
      base =
          new BaseTables(
              directory,
              false,
              settings.blockCacheBytes(),
              settings.writeBufferBytes(),
              BaseTables.estimateEntries(directory));
    } catch (RocksDBException e) {
      throw StoreCheck.explain(directory, e);
    }
    try {
      LayerStack layers = new LayerStack(base, base::write, settings);
      return new Database(base, layers, List.of(), UnaryOperator.identity());
    } catch (UncheckedIOException e) {
      base.close();
      throw e.getCause();
    }
  }

  public BaseTables base() {
    return base;
  }

  public LayerStack layers() {
    return layers;
  }

  /** The store as it will be once these are mounted. */
  public Database with(List<Layer> incoming) {
    return new Database(base, layers, incoming, consulted);
  }

  /** The base and the levels with a row of any of these entries, which is where their keys lie. */
  public Database around(long... ids) {
    return new Database(base, layers, unmounted, levels -> levels.holding(ids));
  }

  /**
   * Where to look for a key of these entries: the base alone, then {@link #around} them, then
   * everywhere. A level only adds keys, so the whole store has whatever a part has.
   */
  public List<Database> widening(long... ids) {
    return List.of(around(), around(ids), this);
  }

  /** Reads what lies above the base. The levels hold only during the call. */
  public <T extends @Nullable Object> T above(Function<Levels, T> read) {
    try (View view = layers.enter()) {
      return read.apply(consulted.apply(view.levels.and(unmounted)));
    } catch (UncheckedIOException e) {
      throw unmounted.isEmpty() ? base.reported(e) : e;
    }
  }

  /** Not for {@link Family#INDEX}, which is only scanned. */
  public byte[] get(Family family, byte[] key) {
    ReadLimit.requireDisk();
    while (family != Family.META) {
      long folds = layers.folds();
      byte[] value = above(levels -> levels.get(family, key, base.get(family, key)));
      // After a fold the base may have purged an entry that the old levels would bring back.
      if (folds == layers.folds()) {
        return value;
      }
    }
    return base.get(family, key);
  }

  /** About the length of a value, or 0. */
  public int length(Family family, byte[] key) {
    return above(levels -> base.length(family, key) + levels.get(family, key, NONE).length);
  }

  /** Several times quicker than {@link #get} for each name. */
  public List<byte[]> names(List<byte[]> keys) {
    return above(levels -> namesIn(keys, levels));
  }

  /** The same from the base and only some of the store's layers, which the caller holds. */
  public List<byte[]> names(List<byte[]> keys, Levels held) {
    return above(_ -> namesIn(keys, held));
  }

  private List<byte[]> namesIn(List<byte[]> keys, Levels levels) {
    List<byte[]> below = base.getAll(Family.NAMES, keys);
    return IntStream.range(0, keys.size())
        .mapToObj(i -> levels.get(Family.NAMES, keys.get(i), below.get(i)))
        .toList();
  }

  /** Visits the keys in [from, to). */
  public void scan(Family family, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    overlay(
        family,
        levels -> levels.keys(family, from, to),
        to,
        visitor,
        all -> base.scan(family, from, to, all));
  }

  /** Like {@link #scan}, for blocks that are not worth caching. */
  public void sweep(Family family, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    overlay(
        family,
        levels -> levels.keys(family, from, to),
        to,
        visitor,
        all -> base.sweep(family, from, to, all));
  }

  /** Visits a term's postings from an ID on, and perhaps longer keys that start with the term. */
  public void scanTerm(byte[] term, long fromId, KeyValue.Visitor visitor) {
    byte[] from = Keys.posting(term, fromId);
    byte[] to = Keys.after(term);
    overlay(
        Family.INDEX,
        levels -> levels.indexKeys(from, to, true),
        to,
        visitor,
        all -> base.scan(Family.INDEX, from, to, all));
  }

  /** Up to {@code max} of a term's postings, in order, starting at {@code fromId}. */
  public long[] postings(byte[] term, long fromId, int max) {
    Ids ids = new Ids();
    byte[] key = new byte[term.length + Long.BYTES];
    scanTerm(
        term,
        fromId,
        at -> {
          // A longer key belongs to a value that has a zero byte where this one ends.
          if (at.key(key) == key.length) {
            ids.add(Keys.lastNumber(key));
          }
          return ids.size() < max;
        });
    return ids.toArray();
  }

  /**
   * Visits the keys of {@link Family#NAMES}, from {@code from}, that share its first eight bytes.
   */
  public void scanNames(byte[] from, KeyValue.Visitor visitor) {
    overlay(
        Family.NAMES,
        levels -> levels.names(from),
        Keys.number(Keys.numberAt(from, 0) + 1),
        visitor,
        all -> base.scanNames(from, all));
  }

  private void overlay(
      Family family,
      Function<Levels, KeyScan> keysAbove,
      byte[] to,
      KeyValue.Visitor visitor,
      Consumer<KeyValue.Visitor> scanBase) {
    long passed =
        above(levels -> {
          OverlaidScan scan = new OverlaidScan(family, keysAbove.apply(levels), to, visitor);
          scanBase.accept(scan);
          scan.finish();
          return scan.passed();
        });
    scanListener.accept(passed + 1);
  }

  /** The listener hears how many keys each scan has passed, with one more for the scan. */
  public void onScan(LongConsumer listener) {
    scanListener = listener;
  }

  /** The highest index key that starts with a prefix, or {@link #NONE}. */
  public byte[] lastIndexKey(byte[] prefix) {
    byte[] to = Keys.after(prefix);
    byte[] last = above(levels -> levels.lastIndexKey(base.lastKey(Family.INDEX, prefix, to), to));
    return Arrays.compareUnsigned(last, prefix) >= 0 ? last : NONE;
  }

  /** Those of the IDs that some name has as its parent, in order. */
  public long[] parentsAmong(long... ids) {
    return above(levels ->
        new Ids().addAll(base.parentsAmong(ids)).addAll(levels.parentsAmong(ids)).sorted());
  }

  /** Writes nothing: what has not been flushed is lost. */
  @Override
  public void close() {
    base.close();
    layers.close();
  }
}
