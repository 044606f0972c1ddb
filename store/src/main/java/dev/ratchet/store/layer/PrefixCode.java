package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/** A canonical Huffman code for a column's forms. A lone form takes no bits. */
final class PrefixCode {
  /** The forms from the most to the least frequent. A reader knows each by its place here. */
  final int[] order;

  private final long[] codes;
  private final int[] lengths;
  private final int[] countsByLength;

  /** For at least one form. */
  PrefixCode(int[] counts) {
    long[] rising = new long[counts.length];
    for (int form = 0; form < counts.length; form++) {
      rising[form] = (long) counts[form] << 32 | form;
    }
    Arrays.sort(rising);
    int[] depths = depths(rising);
    order = new int[counts.length];
    codes = new long[counts.length];
    lengths = new int[counts.length];
    countsByLength = new int[depths[0] + 1];
    long code = 0;
    for (int rank = 0, length = 0; rank < order.length; rank++) {
      int leaf = order.length - 1 - rank;
      int form = (int) rising[leaf];
      code <<= depths[leaf] - length;
      length = depths[leaf];
      order[rank] = form;
      codes[form] = code++;
      lengths[form] = length;
      countsByLength[length]++;
    }
  }

  /** Huffman's method with two queues. The leaves come first, and their depths never rise. */
  private static int[] depths(long[] rising) {
    int leaves = rising.length;
    long[] weights = new long[2 * leaves - 1];
    int[] parents = new int[weights.length];
    for (int leaf = 0; leaf < leaves; leaf++) {
      weights[leaf] = rising[leaf] >>> 32;
    }
    for (int node = leaves, leaf = 0, inner = leaves; node < weights.length; node++) {
      for (int side = 0; side < 2; side++) {
        int child =
            leaf < leaves && (inner == node || weights[leaf] <= weights[inner]) ? leaf++ : inner++;
        weights[node] += weights[child];
        parents[child] = node;
      }
    }
    int[] depths = new int[weights.length];
    for (int node = weights.length - 2; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
    }
    return depths;
  }

  void encode(int form, BitWriter out) {
    out.write(codes[form], lengths[form]);
  }

  void writeTable(ByteWriter out) {
    out.varLong(countsByLength.length);
    for (int count : countsByLength) {
      out.varLong(count);
    }
  }

  static int[] readTable(ByteReader in) {
    int[] table = new int[in.count()];
    for (int length = 0; length < table.length; length++) {
      table[length] = in.varInt();
    }
    return table;
  }

  /** Returns the form's place in {@link #order}. */
  static int decode(int[] table, BitReader in) {
    long bits = in.peek();
    long first = 0;
    for (int length = 1, before = 0; length < table.length; length++) {
      long place = (bits >>> (Long.SIZE - length)) - first;
      if (place < table[length]) {
        in.skip(length);
        return before + (int) place;
      }
      before += table[length];
      first = (first + table[length]) << 1;
    }
    return 0;
  }
}
