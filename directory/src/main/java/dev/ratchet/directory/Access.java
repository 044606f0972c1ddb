package dev.ratchet.directory;

import dev.ratchet.schema.Filter;

/** Decides whether a caller's search returns an entry. It may be stricter than the filter only. */
public interface Access {
  Access ALL = (entry, filter) -> filter.matches(entry);

  boolean test(Entry entry, Filter filter);
}
