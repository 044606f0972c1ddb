package dev.ratchet.directory.entry;

import org.jspecify.annotations.Nullable;

/**
 * What a stored value that names an entry amounts to now.
 *
 * @param entry null while the value names no entry
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record Referent(byte[] stored, byte[] shown, @Nullable Entry entry) {
  /** A value that stands only for itself. */
  static Referent literal(byte[] value) {
    return new Referent(value, value, null);
  }
}
