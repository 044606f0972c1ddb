package dev.ratchet.ldap.changelog;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.changelog.LogSource;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The numbers outside which a filter matches nothing.
 *
 * @param from {@link LogSource#OLDEST} if it sets no lower bound
 */
record NumberRange(long from, long to) {
  static final NumberRange ALL = new NumberRange(LogSource.OLDEST, Long.MAX_VALUE);

  /** Above every number, and safe to add to. */
  private static final BigInteger HIGHEST = BigInteger.ONE.shiftLeft(62);

  static NumberRange of(Filter filter) {
    return switch (filter.getFilterType()) {
      case Filter.FILTER_TYPE_AND ->
          Stream.of(filter.getComponents()).map(NumberRange::of).reduce(ALL, NumberRange::and);
      case Filter.FILTER_TYPE_OR ->
          Stream.of(filter.getComponents())
              .map(NumberRange::of)
              .reduce(NumberRange::or)
              .orElse(ALL);
      case Filter.FILTER_TYPE_EQUALITY -> bounded(filter, true, true);
      case Filter.FILTER_TYPE_GREATER_OR_EQUAL -> bounded(filter, true, false);
      case Filter.FILTER_TYPE_LESS_OR_EQUAL -> bounded(filter, false, true);
      case Filter.FILTER_TYPE_NOT -> opposite(filter.getNOTComponent());
      default -> ALL;
    };
  }

  /** LDAP has no "greater than", so clients write that as "not at most". */
  private static NumberRange opposite(Filter term) {
    NumberRange left = of(term);
    return term.getFilterType() == Filter.FILTER_TYPE_LESS_OR_EQUAL && !left.equals(ALL)
        ? new NumberRange(left.to + 1, ALL.to)
        : ALL;
  }

  private static NumberRange bounded(Filter term, boolean below, boolean above) {
    if (!term.getAttributeName().equalsIgnoreCase(LogEntries.NUMBER)
        || !(only(term.getAssertionValue()) instanceof NumberRange one)) {
      return ALL;
    }
    return new NumberRange(below ? one.from : ALL.from, above ? one.to : ALL.to);
  }

  /** Null unless the text is an integer. */
  static @Nullable NumberRange only(String text) {
    if (!text.matches("-?[0-9]{1,40}")) {
      return null;
    }
    long number = new BigInteger(text).max(BigInteger.ZERO).min(HIGHEST).longValue();
    return new NumberRange(number, number);
  }

  private NumberRange and(NumberRange other) {
    return new NumberRange(Math.max(from, other.from), Math.min(to, other.to));
  }

  private NumberRange or(NumberRange other) {
    return new NumberRange(Math.min(from, other.from), Math.max(to, other.to));
  }
}
