package dev.ratchet.ldap.feed;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.wire.BerWriter;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** What one search has told an OpenLDAP consumer, as far as later passes depend on it. */
final class OpenLdapCopy {
  /** What is forgotten is sent again. */
  private static final int MAX_PLACED = 50_000;

  private static final int BYTES_EACH = 80;

  private final Map<Long, Long> placed = new HashMap<>();
  private final boolean empty;
  private boolean begun;

  OpenLdapCopy(String cookie) {
    empty = FeedCookie.timeOf(cookie).equals(Instant.EPOCH);
  }

  /** Whether it came without a cookie. */
  boolean wasEmpty() {
    return empty;
  }

  /** Has it store a cookie before the search's first change. See {@link ChangeNumbers}. */
  void begin(FeedWriter writer, FeedCookie held, BerWriter out) {
    if (!begun) {
      writer.newCookie(held, out);
      begun = true;
    }
  }

  boolean hasBegun() {
    return begun;
  }

  /** {@code path} is a hash of the names at and above the entry, and of their stamps. */
  boolean has(Entry entry, long path) {
    return placed.get(entry.id()) instanceof Long sent && sent == path;
  }

  void note(Entry entry, long path) {
    if (placed.size() == MAX_PLACED) {
      placed.clear();
    }
    placed.put(entry.id(), path);
  }

  long heldBytes() {
    return (long) BYTES_EACH * placed.size();
  }
}
