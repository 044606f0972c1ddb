package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.LatestChange;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No index has computed members, so each term on a membership or a date gains terms that find
 * those.
 */
final class CandidateTerms {
  private final Memberships memberships;

  /** A filter may name groups without end. Past this much of their URLs, its scope is scanned. */
  private long roomForUrls = MemberUrl.MAX_BYTES;

  CandidateTerms(Memberships memberships) {
    this.memberships = memberships;
  }

  /** A negated term narrows nothing, and stays as it is. */
  Filter widen(Filter filter) {
    return switch (filter) {
      case Filter.And and -> new Filter.And(and.terms().stream().map(this::widen).toList());
      case Filter.Or or -> new Filter.Or(or.terms().stream().map(this::widen).toList());
      case Filter.Equal term when named(term, term.dn()) instanceof Entry other ->
          either(
              term,
              term.attr().equals(Memberships.MEMBER_OF)
                  ? searchesOf(other)
                  : byName(memberships.dynamicGroupsOf(other)));
      case Filter.InChain term when named(term, term.dn()) instanceof Entry other ->
          !term.attr().equals(Memberships.MEMBER_OF)
              ? either(term, byName(groupsAbove(other).values()))
              : holdsDynamicGroup(other) ? Filter.Constant.TRUE : term;
      case Filter.Leaf term when LatestChange.dates(term.attr()) ->
          either(term, Stream.of(DynamicGroup.any(memberships.directory().schema())));
      default -> filter;
    };
  }

  private @Nullable Entry named(Filter.Leaf term, @Nullable Dn dn) {
    boolean ofMembership =
        term.attr().equals(Memberships.MEMBER_OF)
            || DerivedAttributes.memberKind(term.attr()) != null;
    return ofMembership && dn != null ? memberships.directory().get(dn) : null;
  }

  private Stream<Filter> searchesOf(Entry entry) {
    if (!(memberships.asGroup(entry) instanceof DynamicGroup group)) {
      return Stream.empty();
    }
    roomForUrls -= group.size();
    return roomForUrls < 0
        ? Stream.of(Filter.Constant.TRUE)
        : group.urls().stream().map(MemberUrl::filter);
  }

  /** Stored memberships alone lead from the highest dynamic group of any chain to its top. */
  private boolean holdsDynamicGroup(Entry top) {
    Set<Long> reached = new HashSet<>();
    memberships.groups().all().forEach(group -> reached.add(group.id()));
    ArrayDeque<Long> open = new ArrayDeque<>(reached);
    while (!open.isEmpty() && !reached.contains(top.id())) {
      if (memberships.directory().get(open.remove()) instanceof Entry entry) {
        LongStream.of(entry.groups()).filter(reached::add).forEach(open::add);
      }
    }
    return reached.contains(top.id());
  }

  private Map<Long, Entry> groupsAbove(Entry entry) {
    return memberships.nestedGroupsOf(entry, Types.MEMBER);
  }

  private static Stream<Filter> byName(Collection<Entry> entries) {
    return entries.stream().map(entry -> Filter.Equal.of(Types.ENTRY_DN.attr(), entry.dn()));
  }

  private static Filter either(Filter term, Stream<Filter> more) {
    List<Filter> terms = Stream.concat(Stream.of(term), more).toList();
    return terms.size() == 1 ? term : new Filter.Or(terms);
  }
}
