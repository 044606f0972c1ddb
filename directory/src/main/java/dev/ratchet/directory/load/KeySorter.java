package dev.ratchet.directory.load;

import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import dev.ratchet.store.MergedRuns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external sort of keys, in parts whose ranges do not overlap, so that they merge in parallel.
 */
final class KeySorter {
  /** The part of {@link Family#NAMES}. Any other part is an index's number. */
  static final int NAMES = 0;

  /** For each part and thread. A segment's usual keys fit. */
  private static final int RUN_BYTES = 4 << 20;

  private final Supplier<Spool> newSpool;
  private final Map<Integer, List<SpooledRun>> runs = new TreeMap<>();
  private final Map<Integer, Long> sizes = new HashMap<>();

  KeySorter(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
  }

  /** One thread's keys, which become a sorted run in each part. */
  final class Buffer {
    private SpooledRun.@Nullable Builder[] parts = new SpooledRun.Builder[0];

    void name(byte[] key, byte[] value) {
      add(NAMES, key, value);
    }

    void index(byte[] key, byte[] value) {
      add(Keys.indexOf(key), key, value);
    }

    private void add(int part, byte[] key, byte[] value) {
      if (part >= parts.length) {
        parts = Arrays.copyOf(parts, part + 1);
      }
      SpooledRun.Builder pairs = parts[part];
      if (pairs == null) {
        pairs = new SpooledRun.Builder();
        parts[part] = pairs;
      }
      if (pairs.bytes() + key.length + value.length > RUN_BYTES) {
        flush(part);
      }
      pairs.add(key, value);
    }

    /** Hands over the keys so far. */
    void flush() {
      for (int part = 0; part < parts.length; part++) {
        flush(part);
      }
    }

    private void flush(int part) {
      SpooledRun.Builder pairs = parts[part];
      if (pairs != null && pairs.count() > 0) {
        addRun(part, pairs.count(), pairs.sortInto(newSpool.get()));
      }
    }
  }

  private synchronized void addRun(int part, long keys, SpooledRun run) {
    runs.computeIfAbsent(part, _ -> new ArrayList<>()).add(run);
    sizes.merge(part, keys, Long::sum);
  }

  /** The largest first. */
  synchronized List<Integer> parts() {
    return runs.keySet().stream()
        .sorted((a, b) -> Long.compare(sizes.getOrDefault(b, 0L), sizes.getOrDefault(a, 0L)))
        .toList();
  }

  /** Gives a part's keys in order, each once, joining the values of equal index keys. */
  void merge(int part, BiConsumer<byte[], byte[]> out) {
    merge(part, out, (_, _) -> {});
  }

  /** The same, and {@code repeats} is given each further pair with an equal key. */
  void merge(int part, BiConsumer<byte[], byte[]> out, BiConsumer<byte[], byte[]> repeats) {
    MergedRuns<SpooledRun> pairs = new MergedRuns<>(runs.getOrDefault(part, List.of()));
    while (pairs.hasMore()) {
      byte[] key = pairs.lowest().key;
      byte[] value = pairs.lowest().value;
      while (pairs.advance()) {
        repeats.accept(key, pairs.lowest().value);
        value = part == NAMES ? value : Keys.join(value, pairs.lowest().value);
      }
      out.accept(key, value);
    }
  }
}
