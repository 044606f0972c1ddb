package dev.ratchet.ldap.changelog;

import dev.ratchet.changelog.LogSource;
import dev.ratchet.ldap.results.BuiltInEntry;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Truth;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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

  /** How many numbers are tried from each end, since each try walks the whole filter. */
  private static final int MOST_TRIES = 1000;

  private static final Set<String> ORDERED_RULES =
      Set.of("integermatch", "2.5.13.14", "integerorderingmatch", "2.5.13.15");

  /**
   * A term on the number changes its answer only next to the number that it names. So trying those
   * finds the bounds, however the filter is written.
   */
  static NumberRange of(com.unboundid.ldap.sdk.Filter given, Filter compiled, Schema schema) {
    long[] tries =
        LongStream.concat(
                LongStream.of(Long.MIN_VALUE, ALL.to),
                terms(given)
                    .flatMap(term -> Stream.ofNullable(term.getAssertionValue()))
                    .flatMap(text -> Stream.ofNullable(only(text.strip())))
                    .flatMapToLong(one -> LongStream.of(one.from - 1, one.from, one.from + 1)))
            .sorted()
            .distinct()
            .toArray();
    boolean isOrdered =
        terms(given)
            .flatMap(term -> Stream.ofNullable(term.getMatchingRuleID()))
            .allMatch(rule -> ORDERED_RULES.contains(rule.toLowerCase(Locale.ROOT)));
    IntPredicate isOut =
        at -> !mayGive(Truth.TRUE, compiled, LogEntries.numbered(tries[at], schema), isOrdered);
    int low = 0;
    while (low < Math.min(tries.length, MOST_TRIES) && isOut.test(low)) {
      low++;
    }
    int high = tries.length - 1;
    while (high > Math.max(low, tries.length - MOST_TRIES) && isOut.test(high)) {
      high--;
    }
    return low == tries.length
        ? new NumberRange(1, 0)
        : new NumberRange(low == 0 ? ALL.from : Math.max(0, tries[low]), tries[high]);
  }

  private static Stream<com.unboundid.ldap.sdk.Filter> terms(com.unboundid.ldap.sdk.Filter filter) {
    return Stream.concat(
        Stream.of(filter),
        Stream.concat(
                Stream.of(filter.getComponents()), Stream.ofNullable(filter.getNOTComponent()))
            .flatMap(NumberRange::terms));
  }

  /** Whether the filter may give that for a record of which only these attributes are known. */
  private static boolean mayGive(
      Truth wanted, Filter filter, BuiltInEntry known, boolean isOrdered) {
    Predicate<Filter> may = term -> mayGive(wanted, term, known, isOrdered);
    return switch (filter) {
      case Filter.Constant(Truth truth) -> truth == wanted;
      case Filter.Not(Filter term) -> mayGive(wanted.negate(), term, known, isOrdered);
      case Filter.And(List<Filter> terms) ->
          wanted == Truth.TRUE ? terms.stream().allMatch(may) : terms.stream().anyMatch(may);
      case Filter.Or(List<Filter> terms, _) ->
          wanted == Truth.TRUE ? terms.stream().anyMatch(may) : terms.stream().allMatch(may);
      case Filter.Substring _ -> true;
      case Filter.Extensible _ when !isOrdered -> true;
      case Filter.Leaf leaf ->
          !known.attributes().containsKey(leaf.attr()) || Truth.of(leaf.holds(known)) == wanted;
    };
  }

  /** Null unless the text is an integer. */
  static @Nullable NumberRange only(String text) {
    if (!text.matches("-?[0-9]{1,40}")) {
      return null;
    }
    long number = new BigInteger(text).max(BigInteger.ZERO).min(HIGHEST).longValue();
    return new NumberRange(number, number);
  }
}
