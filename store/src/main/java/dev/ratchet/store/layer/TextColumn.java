package dev.ratchet.store.layer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Short strings of bytes, grouped into {@link TextForm}s. */
final class TextColumn implements Column {
  static final int MAX_BYTES = 255;

  private final ByteWriter texts = new ByteWriter();
  private final BitSet lengths = new BitSet();
  private int[] starts = new int[8];
  private int count;
  private int next;
  private int[] formOfToken = {};
  private TextForm[] forms = {};
  private @Nullable PrefixCode code;

  /** Returns whether it is the first of its length, and so needs another form. */
  boolean add(byte[] bytes, int from, int to) {
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 4 * starts.length);
    }
    starts[++count] = texts.raw(bytes, from, to - from).size();
    if (lengths.get(to - from)) {
      return false;
    }
    lengths.set(to - from);
    return true;
  }

  @Override
  public void writeModel(ByteWriter out) {
    byte[] bytes = texts.array();
    Grouping grouping = new Grouping(count);
    grouping.groupFrequent(i -> Hashes.of(bytes, starts[i], starts[i + 1]) << 8 | length(i));
    grouping.groupFrequent(
        i -> Hashes.ignoringDigits(bytes, starts[i], starts[i + 1]) << 8 | length(i));
    grouping.groupRest(this::length);
    formOfToken = grouping.forms;
    int[] counts = grouping.tokensByForm();
    code = new PrefixCode(counts);
    forms = new TextForm[counts.length];
    for (int token = 0; token < count; token++) {
      int form = formOfToken[token];
      if (forms[form] == null) {
        forms[form] = new TextForm(Arrays.copyOfRange(bytes, starts[token], starts[token + 1]));
      } else {
        forms[form].admit(bytes, starts[token]);
      }
    }
    code.writeTable(out);
    out.varLong(forms.length);
    for (int form : code.order) {
      out.bytes(forms[form].finish(counts[form]));
    }
  }

  private int length(int token) {
    return starts[token + 1] - starts[token];
  }

  @Override
  public void encodeNext(BitWriter out) {
    int form = formOfToken[next];
    Objects.requireNonNull(code).encode(form, out);
    forms[form].encode(texts.array(), starts[next++], out);
  }

  /** What a reader keeps of such a column. The forms are used as they lie in the part's model. */
  static final class Model {
    private final int[] code;
    private final byte[] model;
    private final int[] starts;

    Model(ByteReader in) {
      code = PrefixCode.readTable(in);
      model = in.array();
      starts = new int[in.count()];
      for (int form = 0; form < starts.length; form++) {
        starts[form] = in.skip(in.varInt());
      }
    }

    void decode(BitReader in, ByteWriter out) {
      TextForm.decode(model, starts[PrefixCode.decode(code, in)], in, out);
    }

    void skip(BitReader in) {
      in.skip(TextForm.bits(model, starts[PrefixCode.decode(code, in)]));
    }
  }
}
