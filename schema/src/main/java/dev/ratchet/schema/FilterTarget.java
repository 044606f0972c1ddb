package dev.ratchet.schema;

/** An entry as a filter sees it. */
public interface FilterTarget {
  Dn dn();

  /** Whether a value of any stored attribute that {@code attr} includes passes the test. */
  boolean anyValue(Attr attr, ValueTest test);

  default boolean has(Attr attr) {
    return anyValue(attr, (buffer, offset, length) -> true);
  }

  /** Overridden where a look-up is cheaper than reading every value, as for a huge group. */
  default boolean hasValue(Filter.Equal term) {
    return anyValue(term.attr(), term);
  }

  /**
   * Whether its reader may not learn if the term holds, though they may read the attribute. For an
   * OR, whether that goes for any of its terms.
   */
  default boolean withholds(Filter term) {
    return false;
  }

  /** The entry as a term sees it that has one more NOT around it, and so gains by being false. */
  default FilterTarget negated() {
    return this;
  }

  /** Whether following {@code attr} from this entry, any number of times, reaches the name. */
  default boolean inChain(Attr attr, Dn dn) {
    return hasValue(Filter.Equal.of(attr, dn));
  }
}
