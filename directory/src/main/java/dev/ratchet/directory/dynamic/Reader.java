package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.FilterTarget;
import java.util.function.Predicate;

/**
 * Whoever asks about a dynamic group. Its members must tell them nothing that they may not read.
 */
public interface Reader {
  Reader UNLIMITED = without(_ -> false);

  /** One who reads all but some attributes. */
  static Reader without(Predicate<AttributeType> hidden) {
    return new Reader() {
      @Override
      public boolean entry(Entry entry) {
        return true;
      }

      @Override
      public boolean attribute(Entry entry, AttributeType type) {
        return !hidden.test(type);
      }

      @Override
      public FilterTarget asStored(Entry entry) {
        return entry;
      }
    };
  }

  boolean entry(Entry entry);

  boolean attribute(Entry entry, AttributeType type);

  /** Whether the entry's memberOf may show them the group. */
  default boolean membership(Entry member, Entry group) {
    return true;
  }

  /** The entry with the stored values that they see. */
  FilterTarget asStored(Entry entry);
}
