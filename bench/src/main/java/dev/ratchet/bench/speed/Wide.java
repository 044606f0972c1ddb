package dev.ratchet.bench.speed;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.Target;
import dev.ratchet.bench.result.Report;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the less common requests on the hospital's own entries, one at a time. */
public final class Wide {
  private static final String IN_CHAIN = "1.2.840.113556.1.4.1941";
  private static final int PAGE = 1_000;

  private final LDAPConnection connection;
  private final Hospital hospital;
  private final Entries entries;
  private final Stopwatch stopwatch;
  private final Random random = new Random();

  private Wide(LDAPConnection connection, Hospital hospital, Stopwatch stopwatch) {
    this.connection = connection;
    this.hospital = hospital;
    this.stopwatch = stopwatch;
    entries = new Entries(hospital);
  }

  /** On the target's first server. {@code size} is the width of an OR and the size of a subtree. */
  public static Report run(Target target, int size, Duration budget) throws LDAPException {
    Stopwatch stopwatch = new Stopwatch(new Report(), budget);
    Dialer dialer = target.dialer().waiting(Duration.ofMinutes(5));
    LDAPURL url = target.servers().all().getFirst();
    try (LDAPConnection connection = dialer.connect(url)) {
      Wide wide = new Wide(connection, target.hospital(), stopwatch);
      wide.groups();
      wide.nesting();
      wide.searches(size);
      new Scratch(dialer, url, connection, stopwatch).run(size);
    }
    return stopwatch.report();
  }

  private void groups() {
    int lastTeam = hospital.roles() + hospital.teams() - 1;
    long members = hospital.members(0).count();
    stopwatch.report().figure("largest_group_members", (double) members);
    addMember("add_member_small_group", lastTeam);
    addMember("add_member_largest_group", 0);
    Set<String> expected = userDns(hospital.members(0));
    String dn = entries.groupDn(0).toString();
    Entry[] read = new Entry[1];
    stopwatch.median(
        "read_largest_group",
        () -> (read[0] = connection.getEntry(dn, "member")) != null,
        () -> new HashSet<>(List.of(read[0].getAttributeValues("member"))).containsAll(expected));
  }

  private void addMember(String name, int group) {
    String dn = entries.groupDn(group).toString();
    String[] member = new String[1];
    IntPredicate outside =
        user ->
            hospital.roleOf(user) != group
                && hospital.teamOf(user) != group
                && hospital.coverOf(user) != group;
    stopwatch.median(
        name,
        () -> {
          member[0] = entries.userDn(anyUser(outside)).toString();
          connection.modify(dn, new Modification(ModificationType.ADD, "member", member[0]));
          return true;
        },
        () -> {
          boolean added = connection.compare(dn, "member", member[0]).compareMatched();
          connection.modify(dn, new Modification(ModificationType.DELETE, "member", member[0]));
          return added;
        });
  }

  /** Every user is in the top department, by way of their team. */
  private void nesting() throws LDAPException {
    String top = entries.groupDn(hospital.groups() - 1).toString();
    stopwatch.median("nested_groups_by_walking", () -> walkUp(anyUserDn()).contains(top));
    if (inChain(anyUserDn()).isEmpty()) {
      stopwatch.report().remark("nested_groups_in_chain", "not offered");
    } else {
      stopwatch.median("nested_groups_in_chain", () -> inChain(anyUserDn()).contains(top));
    }
  }

  private void searches(int size) {
    String uid = entries.uid(anyUser(_ -> true)).toString();
    String prefix = uid.substring(0, uid.length() - 2);
    String infix = prefix.substring(1);
    expect(
        "substring_prefix",
        Filter.createSubInitialFilter("mail", prefix),
        allUsers().filter(user -> entries.mail(user).toString().startsWith(prefix)));
    expect(
        "substring_anywhere",
        Filter.createSubAnyFilter("mail", infix),
        allUsers().filter(user -> entries.mail(user).toString().contains(infix)));
    int[] many = random.ints(size, 0, hospital.users()).toArray();
    expect(
        "wide_or",
        Filter.createORFilter(
            IntStream.of(many)
                .mapToObj(user -> Filter.createEqualityFilter("uid", entries.uid(user).toString()))
                .toList()),
        IntStream.of(many));
    String someone = anyUserDn();
    String site = someone.substring(someone.indexOf(',') + 1);
    long staff = allUsers().filter(user -> entries.userDn(user).toString().endsWith(site)).count();
    stopwatch.median("paged_read_of_a_site", () -> countInPages(site) == staff);
  }

  private void expect(String name, Filter filter, IntStream users) {
    Set<String> expected = userDns(users);
    stopwatch.median(name, () -> find(Entries.PEOPLE, filter).equals(expected));
  }

  private long countInPages(String base) throws LDAPException {
    Filter people = Filter.createEqualityFilter("objectClass", "posixAccount");
    long count = 0;
    ASN1OctetString cookie = new ASN1OctetString();
    do {
      SearchRequest request = new SearchRequest(base, SearchScope.SUB, people, "uid", "cn", "mail");
      request.addControl(new SimplePagedResultsControl(PAGE, cookie, true));
      SearchResult page = connection.search(request);
      count += page.getEntryCount();
      cookie = SimplePagedResultsControl.get(page).getCookie();
    } while (cookie.getValueLength() > 0);
    return count;
  }

  private Set<String> walkUp(String dn) throws LDAPException {
    Set<String> groups = new HashSet<>();
    for (Queue<String> next = new ArrayDeque<>(List.of(dn)); !next.isEmpty(); ) {
      for (String group :
          find(Entries.GROUPS, Filter.createEqualityFilter("member", next.remove()))) {
        if (groups.add(group)) {
          next.add(group);
        }
      }
    }
    return groups;
  }

  private Set<String> inChain(String dn) throws LDAPException {
    return find(Entries.GROUPS, Filter.createExtensibleMatchFilter("member", IN_CHAIN, false, dn));
  }

  private Set<String> find(String base, Filter filter) throws LDAPException {
    return connection.search(base, SearchScope.SUB, filter, "cn").getSearchEntries().stream()
        .map(Entry::getDN)
        .collect(Collectors.toSet());
  }

  private Set<String> userDns(IntStream users) {
    return users.mapToObj(user -> entries.userDn(user).toString()).collect(Collectors.toSet());
  }

  private IntStream allUsers() {
    return IntStream.range(0, hospital.users());
  }

  private int anyUser(IntPredicate wanted) {
    return random.ints(0, hospital.users()).filter(wanted).findFirst().orElseThrow();
  }

  private String anyUserDn() {
    return entries.userDn(anyUser(_ -> true)).toString();
  }
}
