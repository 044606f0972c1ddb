package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchScope;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;

/** Times the two ways in which clients find an entry's nested groups below {@code base}. */
record Nesting(LDAPConnection connection, String base) {
  private static final String IN_CHAIN = "1.2.840.113556.1.4.1941";

  /** Each of {@code members} must be in the group {@code top}. */
  void time(Stopwatch stopwatch, String name, Supplier<String> members, String top)
      throws LDAPException {
    stopwatch.median(name + "_by_walking", () -> walkUp(members.get()).contains(top));
    if (inChain(members.get()).isEmpty()) {
      stopwatch.report().remark(name + "_in_chain", "not offered");
    } else {
      stopwatch.median(name + "_in_chain", () -> inChain(members.get()).contains(top));
    }
  }

  private Set<String> walkUp(String dn) throws LDAPException {
    Set<String> groups = new HashSet<>();
    for (Queue<String> next = new ArrayDeque<>(List.of(dn)); !next.isEmpty(); ) {
      for (String group : find(Filter.createEqualityFilter("member", next.remove()))) {
        if (groups.add(group)) {
          next.add(group);
        }
      }
    }
    return groups;
  }

  private List<String> inChain(String dn) throws LDAPException {
    return find(Filter.createExtensibleMatchFilter("member", IN_CHAIN, false, dn));
  }

  private List<String> find(Filter filter) throws LDAPException {
    return connection.search(base, SearchScope.SUB, filter, "cn").getSearchEntries().stream()
        .map(Entry::getDN)
        .toList();
  }
}
