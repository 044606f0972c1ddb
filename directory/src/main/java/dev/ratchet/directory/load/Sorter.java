package dev.ratchet.directory.load;

import dev.ratchet.directory.storage.Batch;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An external sort of keys, in parts whose ranges do not overlap, so that they merge in parallel.
 */
@SuppressWarnings("BadInstanceof")
final class Sorter {
  /** The part of {@link Family#NAMES}. Any other part is an index's number. */
  static final int NAMES = 0;

  private static final int MAX_BUFFERED_KEYS = 100_000;

  private final Supplier<Spool> newSpool;
  private final Map<Integer, List<Run>> runs = new TreeMap<>();
  private final Map<Integer, Long> sizes = new HashMap<>();

  Sorter(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
  }

  /** One thread's keys, which become a sorted run in each part. */
  final class Buffer implements AutoCloseable {
    private @Nullable Part[] parts = new Part[0];

    void name(byte[] key, byte[] value) {
      part(NAMES).add(key, value);
    }

    void index(byte[] key, byte[] value) {
      part(Keys.indexOf(key)).add(key, value);
    }

    /**
     * A key with no value that ends in {@code id}. IDs must not descend, and an index's keys come
     * either all through here or all through {@link #index}.
     */
    void posting(byte[] key, long id) {
      part(Keys.indexOf(key)).posting(key, id);
    }

    private Part part(int number) {
      if (number >= parts.length) {
        parts = Arrays.copyOf(parts, number + 1);
      }
      Part part = parts[number];
      if (part == null) {
        part = new Part(number);
        parts[number] = part;
      }
      return part;
    }

    @Override
    public void close() {
      for (Part part : parts) {
        if (part != null) {
          part.close();
        }
      }
      parts = new Part[0];
    }
  }

  /** What one buffer holds of one part. */
  private final class Part {
    private final int number;
    private Batch pairs = new Batch();
    private @Nullable Terms terms;
    private long keys;

    Part(int number) {
      this.number = number;
    }

    void add(byte[] key, byte[] value) {
      keys++;
      pairs.put(Family.INDEX, key, value);
      if (pairs.size() >= MAX_BUFFERED_KEYS) {
        spill();
      }
    }

    void posting(byte[] key, long id) {
      if (terms == null) {
        terms = new Terms(this::add);
      }
      keys++;
      terms.add(key, id);
    }

    void close() {
      if (terms != null) {
        terms.drain();
      }
      spill();
      count(number, keys);
    }

    private void spill() {
      int[] order = pairs.order();
      for (int next = 0; next < order.length; ) {
        Spool run = newSpool.get();
        do {
          pairs.copyPair(order[next++], run.record());
        } while (next < order.length && !(terms != null && within(order[next - 1], order[next])));
        run.seal();
        addRun(number, new Run(run, terms != null));
      }
      pairs = new Batch();
    }

    /** A value with a zero byte can sort among the IDs of another, and needs another run. */
    private boolean within(int list, int next) {
      if (pairs.value(list).length == 0) {
        return false;
      }
      byte[] first = pairs.key(list);
      byte[] key = pairs.key(next);
      return key.length != first.length && Arrays.mismatch(first, key) >= first.length - Long.BYTES;
    }
  }

  /** Sorted pairs, and the one at which their reading stands. */
  private static final class Run implements Comparable<Run> {
    private final Spool spool;

    /** Whether the pairs are the lists of {@link Terms}. */
    private final boolean folded;

    private ByteReader steps = new ByteReader(Database.NONE);
    private byte[] key = Database.NONE;
    private byte[] value = Database.NONE;

    Run(Spool spool, boolean folded) {
      this.spool = spool;
      this.folded = folded;
    }

    boolean advance() {
      if (steps.hasMore()) {
        key = Keys.posting(Keys.termOf(key), Keys.lastNumber(key) + steps.varLong());
        return true;
      }
      if (!(spool.next() instanceof ByteReader in)) {
        return false;
      }
      key = in.bytes();
      int length = in.varInt();
      if (folded && length > 0) {
        steps = new ByteReader(in.raw(length));
      } else {
        value = length == 0 ? Database.NONE : in.raw(length);
      }
      return true;
    }

    @Override
    public int compareTo(Run other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  private synchronized void addRun(int part, Run run) {
    runs.computeIfAbsent(part, _ -> new ArrayList<>()).add(run);
  }

  private synchronized void count(int part, long keys) {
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
    PriorityQueue<Run> waiting = new PriorityQueue<>();
    runs.getOrDefault(part, List.of()).stream().filter(Run::advance).forEach(waiting::add);
    for (Run run = waiting.poll(); run != null; ) {
      byte[] key = run.key;
      byte[] value = run.value;
      for (run = next(run, waiting); run != null && Arrays.equals(run.key, key); ) {
        value = part == NAMES ? value : Keys.join(value, run.value);
        run = next(run, waiting);
      }
      out.accept(key, value);
    }
  }

  /** A run often has many keys in a row that come before every other run's. */
  private static @Nullable Run next(Run run, PriorityQueue<Run> waiting) {
    if (!run.advance()) {
      return waiting.poll();
    }
    if (waiting.peek() instanceof Run other && run.compareTo(other) > 0) {
      waiting.poll();
      waiting.add(run);
      return other;
    }
    return run;
  }
}
