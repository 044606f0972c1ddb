package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.Ber;
import dev.ratchet.state.Row;

/**
 * Where among an entry's attributes each type last satisfied an equality filter. The entries that
 * an index gives are alike and nearly always match, so a look there first saves most of the walk.
 * It is only a guess, so threads and stores share it without a lock.
 */
final class UsualPositions {
  private static final byte[] POSITIONS = new byte[512];

  private UsualPositions() {}

  static boolean holds(Row row, Catalog catalog, Filter.Equal term) {
    int slot = term.attr().type().id() & (POSITIONS.length - 1);
    int usual = POSITIONS[slot];
    byte[] bytes = row.bytes();
    int end = row.attributesEnd();
    int at = row.attributesOffset();
    for (int position = 0; position < usual && at < end; position++) {
      at = Ber.end(bytes, at);
    }
    if (at < end && holdsAt(bytes, at, catalog, term)) {
      return true;
    }
    at = row.attributesOffset();
    for (int position = 0; at < end; position++, at = Ber.end(bytes, at)) {
      if (position != usual && holdsAt(bytes, at, catalog, term)) {
        POSITIONS[slot] = (byte) Math.min(position, Byte.MAX_VALUE);
        return true;
      }
    }
    return false;
  }

  private static boolean holdsAt(byte[] bytes, int at, Catalog catalog, Filter.Equal term) {
    return term.attr().includes(catalog.attr(bytes, at)) && Ber.anyValue(bytes, at, term);
  }
}
