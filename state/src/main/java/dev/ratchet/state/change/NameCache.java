package dev.ratchet.state.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what the stored names of attributes stand for, so that reading one makes no string.
 * Safe for any thread: a race on a slot is harmless, as the elements are immutable.
 */
public final class NameCache<T> {
  public static final NameCache<String> TEXTS = new NameCache<>(name -> name);

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int SLOTS = 2048;
  private static final int LONGEST_BYTES = 256;

  private record Spelling<T>(long head, long tail, int length, byte[] name, T meaning) {}

  @SuppressWarnings("unchecked")
  private final @Nullable Spelling<T>[] spellings = (Spelling<T>[]) new Spelling<?>[SLOTS];

  private final Function<String, T> meaning;

  public NameCache(Function<String, T> meaning) {
    this.meaning = meaning;
  }

  /** As {@link ByteReader#text}, for an attribute's name. */
  public static String text(ByteReader in) {
    int length = in.varInt();
    int start = in.skip(length);
    return TEXTS.get(in.array(), start, start + length);
  }

  public T get(byte[] bytes, int start, int end) {
    int length = end - start;
    if (end < Long.BYTES || length == 0 || length > LONGEST_BYTES) {
      return meaning.apply(new String(bytes, start, length, UTF_8));
    }
    // The name's last eight bytes or, if it is shorter, all of it; and its first eight.
    long tail =
        (long) LONGS.get(bytes, end - Long.BYTES) >>> (8 * Math.max(0, Long.BYTES - length));
    long head = length > Long.BYTES ? (long) LONGS.get(bytes, start) : 0;
    int slot = (int) (((head * 31 + tail) * 0x9E3779B97F4A7C15L) >>> 40) & (SLOTS - 1);
    Spelling<T> known = spellings[slot];
    if (known == null
        || known.head != head
        || known.tail != tail
        || known.length != length
        || (length > 2 * Long.BYTES && !Arrays.equals(bytes, start, end, known.name, 0, length))) {
      byte[] text = Arrays.copyOfRange(bytes, start, end);
      known = new Spelling<>(head, tail, length, text, meaning.apply(new String(text, UTF_8)));
      spellings[slot] = known;
    }
    return known.meaning;
  }
}
