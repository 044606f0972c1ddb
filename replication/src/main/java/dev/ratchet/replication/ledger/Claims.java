package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which ID pools have been claimed, and which more than once. New claims come from a window: the
 * next free pools in order. So whoever holds a backup knows where the claims after it lie.
 */
public final class Claims {
  /** Wide enough that 320 servers can claim at once, and seldom meet. */
  public static final int WINDOW_POOLS = 8192;

  /** How far ahead of the claims a host's note of the pools in use reaches. */
  public static final int NOTED_POOLS = 2 * WINDOW_POOLS;

  private final BitSet claimed = new BitSet();

  /** Not stored: it matters only to a claim of the present run, made when the pool was free. */
  private final Set<Integer> contested = new HashSet<>();

  private int count;
  private int windowStart;

  /** The pools that a claim may draw from: the first free ones of a range. */
  public int[] window(PoolRange range) {
    return free(range).limit(WINDOW_POOLS).toArray();
  }

  /**
   * Free pools at least half of the range beyond the window, which no forgotten claim can have
   * reached. Empty if the window spans the range.
   */
  public int[] farWindow(PoolRange range, RandomGenerator random) {
    int[] window = window(range);
    if (window.length < WINDOW_POOLS) {
      return new int[0];
    }
    int half = range.size() / 2;
    int offset =
        Math.floorMod(window[0] - range.from() + half + random.nextInt(half / 2), range.size());
    return free(range, range.from() + offset)
        .limit(WINDOW_POOLS)
        .filter(pool -> Math.floorMod(pool - window[0], range.size()) >= half)
        .toArray();
  }

  /** The free pools in the order in which windows will reach them. Fewer if no more are left. */
  public int[] firstFree(int most, List<PoolRange> ranges) {
    return ranges.stream().flatMapToInt(this::free).limit(most).toArray();
  }

  private IntStream free(PoolRange range) {
    return free(range, range.from() + windowStart % range.size());
  }

  private IntStream free(PoolRange range, int start) {
    return IntStream.concat(free(start, range.until()), free(range.from(), start));
  }

  private IntStream free(int from, int until) {
    return IntStream.iterate(
        claimed.nextClearBit(from), pool -> pool < until, pool -> claimed.nextClearBit(pool + 1));
  }

  /** Those that are claimed or skipped, and the next so many free ones. */
  public BitSet takenAndNext(int next, List<PoolRange> ranges) {
    BitSet pools = (BitSet) claimed.clone();
    IntStream.of(firstFree(next, ranges)).forEach(pools::set);
    return pools;
  }

  /** Those of some pools that are neither taken nor among the next so many free ones. */
  public List<Integer> lacking(BitSet pools, int next, int poolCount) {
    BitSet known = takenAndNext(next, PoolRange.all(poolCount));
    return pools.stream().filter(pool -> !known.get(pool)).boxed().toList();
  }

  /** How many pools have ever been claimed, apart from those that a restore skipped. */
  public int count() {
    return count;
  }

  public int windowStart() {
    return windowStart;
  }

  public boolean isContested(int pool) {
    return contested.contains(pool);
  }

  void add(int pool) {
    if (claimed.get(pool)) {
      contested.add(pool);
    } else {
      claimed.set(pool);
      count++;
    }
  }

  /**
   * Gives up pools that may have been claimed after a backup or a snapshot, and moves the window.
   */
  void skip(List<Integer> pools, int newWindowStart) {
    // Safety rule: going-back-skips-pools.
    pools.forEach(claimed::set);
    windowStart = newWindowStart;
  }

  void writeWindow(ByteWriter out) {
    out.varLong(windowStart).varLong(count);
  }

  void readWindow(ByteReader in) {
    windowStart = in.varInt();
    count = in.varInt();
  }

  void write(ByteWriter out) {
    out.varLong(claimed.cardinality());
    int previous = 0;
    for (int pool = claimed.nextSetBit(0); pool >= 0; pool = claimed.nextSetBit(pool + 1)) {
      out.varLong(pool - previous);
      previous = pool;
    }
  }

  void read(ByteReader in) {
    int pool = 0;
    for (int left = in.count(); left > 0; left--) {
      pool += in.varInt();
      add(pool);
    }
  }
}
