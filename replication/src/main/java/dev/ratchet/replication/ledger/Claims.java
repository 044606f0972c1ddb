package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** Which ID pools have been claimed, and which more than once. */
public final class Claims {
  private final BitSet claimed = new BitSet();

  /** Not stored: it matters only to a claim of the present run, made when the pool was free. */
  private final Set<Integer> contested = new HashSet<>();

  private int count;

  /** The first unclaimed pool from {@code start} on, wrapping around, or -1 if there is none. */
  public int nextFree(int start, int poolCount) {
    int pool = claimed.nextClearBit(start);
    if (pool >= poolCount) {
      pool = claimed.nextClearBit(0);
    }
    return pool < poolCount ? pool : -1;
  }

  /** How many pools have ever been claimed. */
  public int count() {
    return count;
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

  void write(ByteWriter out) {
    out.varLong(count);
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
