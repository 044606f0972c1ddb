package dev.ratchet.directory.load;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.store.Database;
import dev.ratchet.store.KeyOrder;
import dev.ratchet.store.SortedRun;
import java.util.Arrays;

/**
 * Sorted pairs in a temporary file, and the one at which their reading stands. A key is stored
 * without the bytes that it shares with the one before.
 */
@SuppressWarnings("BadInstanceof")
final class SpooledRun extends SortedRun {
  private final Spool spool;

  byte[] key = Database.NONE;
  byte[] value = Database.NONE;

  private SpooledRun(Spool spool) {
    this.spool = spool;
  }

  /** Pairs in any order, end to end, so that they are no work for the collector. Reusable. */
  static final class Builder {
    private final ByteWriter pairs = new ByteWriter();
    private int[] starts = new int[16];
    private int[] keyEnds = new int[16];
    private int count;

    void add(byte[] key, byte[] value) {
      if (count + 1 == starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        keyEnds = Arrays.copyOf(keyEnds, starts.length);
      }
      keyEnds[count] = pairs.raw(key).size();
      starts[++count] = value.length == 0 ? pairs.size() : pairs.raw(value).size();
    }

    int count() {
      return count;
    }

    int bytes() {
      return pairs.size();
    }

    /** Leaves this empty. */
    SpooledRun sortInto(Spool spool) {
      byte[] bytes = pairs.array();
      int before = -1;
      for (int pair : KeyOrder.of(bytes, starts, keyEnds, count)) {
        int start = starts[pair];
        int keyEnd = keyEnds[pair];
        int differing =
            before < 0
                ? 0
                : Arrays.mismatch(bytes, start, keyEnd, bytes, starts[before], keyEnds[before]);
        int shared = differing < 0 ? keyEnd - start : differing;
        spool
            .record()
            .varLong(shared)
            .varLong(keyEnd - start - shared)
            .varLong(starts[pair + 1] - keyEnd)
            .raw(bytes, start + shared, starts[pair + 1] - start - shared);
        before = pair;
      }
      spool.seal();
      pairs.clear();
      count = 0;
      return new SpooledRun(spool);
    }
  }

  @Override
  protected boolean advance() {
    if (!(spool.next() instanceof ByteReader in)) {
      return false;
    }
    int shared = in.varInt();
    int own = in.varInt();
    int valueLength = in.varInt();
    key = Arrays.copyOf(key, shared + own);
    System.arraycopy(spool.block(), in.skip(own), key, shared, own);
    value = valueLength == 0 ? Database.NONE : in.raw(valueLength);
    standAt(key, 0, key.length);
    return true;
  }
}
