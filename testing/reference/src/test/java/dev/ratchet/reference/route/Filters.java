package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.CompareRequest;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.server.Mismatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Searches and compares for the values that have just come or gone, and for a few older ones. */
public final class Filters implements Route {
  private static final String IN_CHAIN = "1.2.840.113556.1.4.1941";
  private static final Set<String> TESTED =
      Set.of(
          "uid",
          "cn",
          "ou",
          "mail",
          "description",
          "displayName",
          "manager",
          "seeAlso",
          "member",
          "uniqueMember",
          "memberUid",
          "memberOf",
          "entryDN",
          "entryUUID");

  private record Term(String attribute, String value) {
    boolean matches(Entry entry) {
      return entry.getAttribute(attribute) instanceof Attribute held
          && Stream.of(held.getValues())
              .anyMatch(attribute.equals("memberUid") ? value::equals : value::equalsIgnoreCase);
    }
  }

  private record Held(String dn, Term term) {}

  private final Set<Term> everSeen = new LinkedHashSet<>();
  private final boolean negates;
  private Set<Held> last = Set.of();

  public Filters(boolean byAdministrator) {
    negates = byAdministrator;
  }

  /** Values that the client may not see must find nothing. */
  void learn(List<Entry> entries) {
    heldIn(entries).forEach(held -> everSeen.add(held.term));
  }

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    Set<Held> now = heldIn(sight.inBase());
    List<Term> changed =
        Stream.concat(now.stream(), last.stream())
            .filter(held -> !now.contains(held) || !last.contains(held))
            .map(Held::term)
            .distinct()
            .toList();
    last = now;
    learn(sight.inBase());
    for (Term term : changed.isEmpty() ? changed : dice.some(changed, 1 + changed.size() / 6)) {
      check(sight, term, dice);
    }
    check(sight, dice.pick(List.copyOf(everSeen)), dice);
  }

  private static Set<Held> heldIn(List<Entry> entries) {
    Set<Held> held = new LinkedHashSet<>();
    for (Entry entry : entries) {
      for (Attribute attribute : entry.getAttributes()) {
        if (TESTED.contains(attribute.getName())) {
          Stream.of(attribute.getValues())
              .forEach(it -> held.add(new Held(entry.getDN(), new Term(attribute.getName(), it))));
        }
      }
    }
    return held;
  }

  private void check(Sight sight, Term term, Dice dice) throws LDAPException {
    Filter equal = Filter.createEqualityFilter(term.attribute, term.value);
    search(sight, Tree.BASE_DN, SearchScope.SUB, equal, term::matches);
    Entry some = dice.pick(sight.inBase());
    SearchScope scope = dice.pick(List.of(SearchScope.values()));
    switch (dice.below(4)) {
      case 0 -> {
        // A negated term on what is hidden matches nothing.
        if (negates) {
          search(
              sight, some.getDN(), scope, Filter.createNOTFilter(equal), it -> !term.matches(it));
        }
      }
      case 1 ->
          search(
              sight,
              some.getDN(),
              scope,
              Filter.createPresenceFilter(term.attribute),
              it -> it.hasAttribute(term.attribute));
      case 2 -> compare(sight, some, term);
      default -> search(sight, some.getDN(), scope, equal, term::matches);
    }
    if (term.attribute.equals("memberOf") && negates) {
      Filter chain = Filter.createExtensibleMatchFilter("memberOf", IN_CHAIN, false, term.value);
      search(sight, Tree.BASE_DN, SearchScope.SUB, chain, it -> isWithin(sight, it, term));
    }
  }

  private static boolean isWithin(Sight sight, Entry member, Term group) {
    Set<Entry> reached = new HashSet<>(Set.of(member));
    for (boolean grew = true; grew; ) {
      grew =
          reached.addAll(
              sight.inBase().stream()
                  .filter(
                      it -> reached.stream().anyMatch(new Term("memberOf", it.getDN())::matches))
                  .toList());
    }
    return reached.stream().anyMatch(group::matches);
  }

  private static void search(
      Sight sight, String base, SearchScope scope, Filter filter, Predicate<Entry> matches)
      throws LDAPException {
    List<Entry> expected = new ArrayList<>();
    for (Entry entry : sight.inBase()) {
      if (entry.matchesBaseAndScope(new DN(base), scope) && matches.test(entry)) {
        expected.add(entry);
      }
    }
    var found =
        sight
            .client()
            .connection
            .search(base, scope, sight.narrow(filter), "1.1")
            .getSearchEntries();
    String prefix = "%s %s %s: ".formatted(base, scope.getName(), filter);
    Mismatch.requireEqual("filter", names(sight, prefix, expected), names(sight, prefix, found));
  }

  private static Set<String> names(Sight sight, String prefix, List<? extends Entry> entries) {
    return entries.stream()
        .map(entry -> sight.uuids().toModel(prefix + entry.getDN()))
        .collect(Collectors.toSet());
  }

  private static void compare(Sight sight, Entry entry, Term term) {
    var request = new CompareRequest(entry.getDN(), term.attribute, term.value);
    ResultCode code = sight.client().send(request).getResultCode();
    if (code.equals(ResultCode.COMPARE_TRUE) != term.matches(entry)) {
      throw new Mismatch("compare", sight.uuids().toModel(request + " got " + code));
    }
  }
}
