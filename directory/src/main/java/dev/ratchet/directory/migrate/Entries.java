package dev.ratchet.directory.migrate;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import org.jspecify.annotations.Nullable;

/** What a {@link Repair} reads. The open directory itself lies above this package. */
public interface Entries {
  PublishedState published();

  @Nullable Entry get(long id);

  /** Those at or below {@code top} that match, whatever the access rules say. */
  Cursor search(Entry top, Filter filter);

  /** The dynamic groups whose URLs are all usable, and whose classes allow no stored members. */
  long[] computedGroups();

  default Schema schema() {
    return published().catalog().schema();
  }
}
