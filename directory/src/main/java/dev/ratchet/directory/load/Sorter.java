package dev.ratchet.directory.load;

import dev.ratchet.directory.storage.Batch;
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

/**
 * An external sort of keys, in parts whose ranges do not overlap, so that they merge in parallel.
 */
@SuppressWarnings("BadInstanceof")
final class Sorter {
  /** The part of {@link Family#NAMES}. Any other part is an index's number. */
  static final int NAMES = 0;

  private static final int MAX_BUFFERED_KEYS = 150_000;

  private final Supplier<Spool> newSpool;
  private final Map<Integer, List<Spool>> runs = new TreeMap<>();
  private final Map<Integer, Long> sizes = new HashMap<>();

  private record Item(byte[] key, byte[] value) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  private record Head(Item item, Spool run) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return item.compareTo(other.item);
    }
  }

  Sorter(Supplier<Spool> newSpool) {
    this.newSpool = newSpool;
  }

  /** One thread's keys, which become a sorted run in each part. */
  final class Buffer implements AutoCloseable {
    private Batch keys = new Batch();

    void name(byte[] key, byte[] value) {
      add(Family.NAMES, key, value);
    }

    void index(byte[] key, byte[] value) {
      add(Family.INDEX, key, value);
    }

    private void add(Family family, byte[] key, byte[] value) {
      keys.put(family, key, value);
      if (keys.size() >= MAX_BUFFERED_KEYS) {
        close();
      }
    }

    @Override
    public void close() {
      int[] order = keys.order();
      for (int from = 0, to = 0; from < order.length; from = to) {
        int part = part(order[from]);
        Spool run = newSpool.get();
        while (to < order.length && part(order[to]) == part) {
          keys.copyPair(order[to++], run.record());
        }
        run.seal();
        addRun(part, run, to - from);
      }
      keys = new Batch();
    }

    private int part(int write) {
      return keys.family(write) == Family.NAMES ? NAMES : Keys.indexOf(keys.key(write));
    }
  }

  private synchronized void addRun(int part, Spool run, long keys) {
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
    PriorityQueue<Head> heads = new PriorityQueue<>();
    for (Spool run : runs.getOrDefault(part, List.of())) {
      if (run.next() instanceof ByteReader in) {
        heads.add(new Head(read(in), run));
      }
    }
    Item pending = null;
    while (heads.poll() instanceof Head head) {
      // A run often has many keys in a row that come before every other run's.
      for (Item item = head.item; item != null; ) {
        if (pending != null && pending.compareTo(item) == 0) {
          pending =
              part == NAMES ? pending : new Item(item.key, Keys.join(pending.value, item.value));
        } else {
          if (pending != null) {
            out.accept(pending.key, pending.value);
          }
          pending = item;
        }
        item = head.run.next() instanceof ByteReader in ? read(in) : null;
        if (item != null && heads.peek() instanceof Head other && item.compareTo(other.item) > 0) {
          heads.add(new Head(item, head.run));
          item = null;
        }
      }
    }
    if (pending != null) {
      out.accept(pending.key, pending.value);
    }
  }

  private static Item read(ByteReader in) {
    return new Item(in.bytes(), in.bytes());
  }
}
