package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/**
 * How a part's USNs rise with time. Every server counts all changes, so one slope fits all origins,
 * and a stamp stores only what its USN has beyond that. A bad fit costs only space.
 *
 * @param slope USNs a millisecond, with {@link #FRACTION_BITS}
 */
record UsnTrend(long fromMillis, long slope) {
  static final UsnTrend FLAT = new UsnTrend(0, 0);

  private static final int FRACTION_BITS = 16;

  /** A model from before format 6 ends without one. */
  static UsnTrend read(ByteReader in) {
    return in.hasMore() ? new UsnTrend(in.signedVarLong(), in.signedVarLong()) : FLAT;
  }

  void write(ByteWriter out) {
    if (slope != 0) {
      out.signedVarLong(fromMillis).signedVarLong(slope);
    }
  }

  long at(long millis) {
    return (slope * (millis - fromMillis)) >> FRACTION_BITS;
  }

  /** The stamps of a part, in their order. */
  static final class Samples {
    static final int HEAP_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private int[] origins = new int[8];
    private long[] times = new long[8];
    private long[] usns = new long[8];
    private int count;

    void add(int origin, long millis, long usn) {
      if (count == origins.length) {
        origins = Arrays.copyOf(origins, 2 * count);
        times = Arrays.copyOf(times, 2 * count);
        usns = Arrays.copyOf(usns, 2 * count);
      }
      origins[count] = origin;
      times[count] = millis;
      usns[count++] = usn;
    }

    /** Least squares over the steps from each stamp to the next of its origin. */
    UsnTrend fit(int originCount) {
      int[] last = new int[originCount];
      Arrays.fill(last, -1);
      double products = 0;
      double squares = 0;
      long fromMillis = 0;
      for (int i = 0; i < count; i++) {
        int before = last[origins[i]];
        last[origins[i]] = i;
        if (before >= 0 && times[i] != times[before]) {
          double millis = (double) times[i] - times[before];
          products += millis * ((double) usns[i] - usns[before]);
          squares += millis * millis;
          fromMillis = times[i];
        }
      }
      return squares == 0
          ? FLAT
          : new UsnTrend(fromMillis, Math.round(Math.scalb(products / squares, FRACTION_BITS)));
    }

    /** Fills the places that were reserved for the USNs. */
    void fill(PartEncoder part, UsnTrend trend) {
      for (int i = 0; i < count; i++) {
        part.fillNumber(Shape.FIRST_USNS + origins[i], usns[i] - trend.at(times[i]));
      }
    }
  }
}
