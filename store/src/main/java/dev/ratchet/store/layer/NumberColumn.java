package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers. A form is a range, which for a frequent number holds only that. */
final class NumberColumn implements Column {
  private static final int IDS_WORTH_A_FORM = 3;

  private long[] values = new long[8];
  private int count;
  private int next;
  private int[] forms = {};
  private long[] lowest = {};
  private int[] widths = {};
  private @Nullable PrefixCode code;

  void add(long value) {
    if (count == values.length) {
      values = Arrays.copyOf(values, 4 * count);
    }
    values[count++] = value;
  }

  @Override
  public void writeModel(ByteWriter out) {
    Grouping grouping = new Grouping(count);
    grouping.groupFrequent(token -> values[token]);
    // The IDs of the entries that one run created share their upper half.
    grouping.groupFrequent(
        token -> (values[token] >> 32) << 8 | magnitude(values[token]), IDS_WORTH_A_FORM);
    grouping.groupRest(token -> magnitude(values[token]));
    forms = grouping.forms;
    code = new PrefixCode(grouping.tokensByForm());
    lowest = new long[code.order.length];
    long[] highest = new long[lowest.length];
    Arrays.fill(lowest, Long.MAX_VALUE);
    Arrays.fill(highest, Long.MIN_VALUE);
    for (int token = 0; token < count; token++) {
      lowest[forms[token]] = Math.min(lowest[forms[token]], values[token]);
      highest[forms[token]] = Math.max(highest[forms[token]], values[token]);
    }
    widths = new int[lowest.length];
    code.writeTable(out);
    out.varLong(lowest.length);
    for (int form : code.order) {
      widths[form] = BitWriter.width(highest[form] - lowest[form]);
      out.signedVarLong(lowest[form]).unsignedByte(widths[form]);
    }
  }

  private static int magnitude(long value) {
    return value < 0 ? Long.SIZE + BitWriter.width(~value) : BitWriter.width(value);
  }

  @Override
  public void encodeNext(BitWriter out) {
    int form = forms[next];
    Objects.requireNonNull(code).encode(form, out);
    out.write(values[next++] - lowest[form], widths[form]);
  }

  /** What a reader keeps of such a column. */
  static final class Model {
    private final int[] code;
    private final long[] lowest;
    private final byte[] widths;

    Model(ByteReader in) {
      code = PrefixCode.readTable(in);
      lowest = new long[in.count()];
      widths = new byte[lowest.length];
      for (int form = 0; form < lowest.length; form++) {
        lowest[form] = in.signedVarLong();
        widths[form] = (byte) in.unsignedByte();
      }
    }

    long decode(BitReader in) {
      int form = PrefixCode.decode(code, in);
      return lowest[form] + in.read(widths[form]);
    }
  }
}
