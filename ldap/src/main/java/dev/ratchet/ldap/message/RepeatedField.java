package dev.ratchet.ldap.message;

import dev.ratchet.ldap.wire.BerReader;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what a field of a request means, by its bytes, because an application sends the same
 * one with every search. Threads share it without a lock, since a race only repeats work.
 */
public final class RepeatedField<T> {

  private static final int SLOTS = 1024;

  private record Known<T>(byte[] bytes, T meaning) {}

  private final AtomicReferenceArray<@Nullable Known<T>> slots = new AtomicReferenceArray<>(SLOTS);

  private final int maxBytes;

  /** Longer fields are not remembered. */
  public RepeatedField(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** What {@link #put} was given for the same remaining bytes, if that is still known. */
  public @Nullable T get(BerReader field) {
    Known<T> known = field.remaining() > maxBytes ? null : slots.get(slot(field));
    return known != null
            && Arrays.equals(
                known.bytes, 0, known.bytes.length, field.array(), field.position(), field.end())
        ? known.meaning
        : null;
  }

  public T put(BerReader field, T meaning) {
    if (field.remaining() <= maxBytes) {
      slots.setRelease(slot(field), new Known<>(field.rest(), meaning));
    }
    return meaning;
  }

  private static int slot(BerReader field) {
    CRC32C sum = new CRC32C();
    sum.update(field.array(), field.position(), field.remaining());
    return (int) sum.getValue() & (SLOTS - 1);
  }
}
