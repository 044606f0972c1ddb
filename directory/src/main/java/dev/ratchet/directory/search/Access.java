package dev.ratchet.directory.search;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Filter;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Decides whether a caller's search returns an entry. It may be stricter only than {@link
 * #forIndexes}. A long search calls it from several threads, each with entries of its own.
 */
public interface Access {
  Access ALL = (entry, filter) -> filter.matches(entry);

  boolean test(Entry entry, Filter filter);

  /**
   * A filter whose candidates in the indexes include all that this lets through now. Each plan asks
   * again, since the answer can have names that change.
   */
  default Filter forIndexes(Filter filter) {
    return filter;
  }

  static Access of(UnaryOperator<Filter> forIndexes, Predicate<Entry> test) {
    return new Access() {
      @Override
      public boolean test(Entry entry, Filter filter) {
        return test.test(entry);
      }

      @Override
      public Filter forIndexes(Filter filter) {
        return forIndexes.apply(filter);
      }
    };
  }
}
