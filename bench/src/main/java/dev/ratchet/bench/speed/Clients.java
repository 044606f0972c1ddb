package dev.ratchet.bench.speed;

import static com.unboundid.ldap.sdk.SearchScope.ONE;
import static com.unboundid.ldap.sdk.SearchScope.SUB;

import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the searches that sssd, nslcd, Keycloak, address books and directory browsers send. */
final class Clients {
  private static final int FIRST_FEW = 20;
  private static final int BROWSED = 1_000;
  private static final int CHANGED_USERS = 100;
  private static final String[] ACCOUNT =
      ("objectClass uid userPassword uidNumber gidNumber gecos homeDirectory loginShell cn mail"
              + " modifyTimestamp shadowLastChange shadowMax shadowExpire host sshPublicKey")
          .split(" ", -1);

  /** A search that is made up for a user, and the test of its answer. */
  private record Case(SearchRequest request, Predicate<List<SearchResultEntry>> right) {}

  private interface Maker {
    Case like(int number, Entry user) throws LDAPException;
  }

  private final LDAPConnection connection;
  private final Searcher searcher;
  private final Hospital hospital;
  private final Entries entries;
  private final Stopwatch stopwatch;
  private final Random random = new Random();
  private List<SearchResultEntry> found = List.of();

  Clients(LDAPConnection connection, Hospital hospital, Stopwatch stopwatch) {
    this.connection = connection;
    this.hospital = hospital;
    this.stopwatch = stopwatch;
    searcher = new Searcher(connection);
    entries = new Entries(hospital);
  }

  void run() throws LDAPException {
    nameService();
    typeAhead();
    browser();
    changes();
  }

  private void nameService() throws LDAPException {
    time(
        "user_by_number",
        (_, user) ->
            new Case(
                everywhere(
                    "(&(uidNumber=%s)(objectClass=posixAccount)(uid=*)(&(uidNumber=*)(!(uidNumber=0))))"
                        .formatted(value(user, "uidNumber")),
                    ACCOUNT),
                answer -> dns(answer).equals(Set.of(user.getDN()))));
    time(
        "groups_of_a_user",
        (number, user) ->
            new Case(
                everywhere(
                    "(&(objectClass=groupOfNames)(cn=*)(|(memberUid=%s)(member=%s)))"
                        .formatted(value(user, "uid"), user.getDN()),
                    "cn",
                    "gidNumber"),
                answer ->
                    dns(answer).contains(entries.groupDn(hospital.roleOf(number)).toString())
                        && dns(answer)
                            .contains(entries.groupDn(hospital.teamOf(number)).toString())));
    // A fourteenth of the users have the number, and no group does.
    time(
        "group_by_number",
        (_, user) ->
            new Case(
                everywhere(
                    "(&(gidNumber=%s)(objectClass=posixGroup)(cn=*)(&(gidNumber=*)(!(gidNumber=0))))"
                        .formatted(value(user, "gidNumber"))),
                List::isEmpty));
  }

  private void typeAhead() throws LDAPException {
    time("type_one_letter", (_, user) -> users(Filter.subInitial("cn", start(user, "cn", 1))));
    time(
        "type_part_of_any_name",
        (_, user) -> {
          List<Filter> terms = new ArrayList<>();
          for (String attribute : List.of("uid", "mail", "givenName", "sn")) {
            terms.add(Filter.subInitial(attribute, start(user, "sn", 3)));
          }
          return users(Filter.or(terms));
        });
    time(
        "type_into_an_address_book",
        (_, user) ->
            users(
                Filter.or(
                    Filter.subAny("cn", start(user, "uid", 5).substring(1)),
                    Filter.subAny("mail", start(user, "uid", 5).substring(1)))));
    Filter device = Filter.present("serialNumber");
    Case devices = firstFew(device, hospital.devices(), n -> entry(hospital.users() + n));
    time("first_few_devices", (_, _) -> devices);
  }

  private Case users(Filter name) {
    Filter filter = Filter.and(name, Filter.equals("objectClass", "inetOrgPerson"));
    return firstFew(filter, hospital.users(), this::entry);
  }

  /** Any of the matches will do, among the first {@code count} entries that {@code all} gives. */
  private Case firstFew(Filter filter, int count, IntFunction<Entry> all) {
    SearchRequest request = new SearchRequest(Hospital.BASE, SUB, filter);
    request.setSizeLimit(FIRST_FEW);
    return new Case(
        request,
        answer ->
            answer.stream().allMatch(entry -> matches(filter, entry))
                && dns(answer).size() == answer.size()
                && (answer.size() == FIRST_FEW
                    || answer.size()
                        >= IntStream.range(0, count)
                            .filter(n -> matches(filter, all.apply(n)))
                            .count()));
  }

  private void browser() throws LDAPException {
    time("browse_the_sites", (_, _) -> browse(Entries.PEOPLE, "TRUE", Hospital.SITES));
    time(
        "browse_a_site",
        (_, user) -> {
          String site = Objects.requireNonNull(user.getParentDNString());
          return browse(site, "FALSE", (int) staff(site).limit(BROWSED).count());
        });
    countStaff();
    if (!searcher.sorts()) {
      stopwatch.report().remark("first_sorted_page_of_a_site", "not offered");
      return;
    }
    String site = Objects.requireNonNull(entry(anyUser()).getParentDNString());
    List<String> uids = staff(site).mapToObj(n -> entries.uid(n).toString()).sorted().toList();
    timeFirstPage(
        "first_sorted_page_of_a_site", site, "(objectClass=posixAccount)", Searcher.BY_UID, uids);
    var reversed = new ServerSideSortRequestControl(true, new SortKey("uid", "2.5.13.3", true));
    timeFirstPage("first_reversed_page_of_a_site", site, "(uid=*)", reversed, uids.reversed());
  }

  private void timeFirstPage(
      String name, String site, String filter, Control sort, List<String> uids)
      throws LDAPException {
    SearchRequest request = new SearchRequest(site, SUB, filter, "uid", "cn");
    request.addControl(sort);
    List<String> first = uids.stream().limit(FIRST_FEW).toList();
    stopwatch.median(
        name,
        () ->
            searcher.firstPage(request, FIRST_FEW).stream()
                .map(Searcher::uid)
                .toList()
                .equals(first));
  }

  /** A server may leave a count out. */
  private void countStaff() throws LDAPException {
    Map<String, Long> staff =
        IntStream.range(0, hospital.users())
            .mapToObj(user -> entries.userDn(user).toString())
            .collect(
                Collectors.groupingBy(
                    dn -> dn.substring(dn.indexOf(',') + 1), Collectors.counting()));
    Case count =
        new Case(
            new SearchRequest(Entries.PEOPLE, ONE, "(objectClass=*)", "numSubordinates"),
            sites ->
                sites.size() == Hospital.SITES
                    && sites.stream()
                        .allMatch(site ->
                            !(site.getAttributeValueAsLong("numSubordinates") instanceof Long shown)
                                || shown.equals(staff.getOrDefault(site.getDN(), 0L))));
    time("count_the_staff_of_all_sites", (_, _) -> count);
  }

  private static Case browse(String parent, String parents, int count) throws LDAPException {
    SearchRequest request =
        new SearchRequest(parent, ONE, "(objectClass=*)", "hasSubordinates", "objectClass");
    request.setSizeLimit(BROWSED);
    return new Case(
        request,
        answer ->
            dns(answer).size() == count
                && answer.stream()
                    .allMatch(child ->
                        child.getDN().endsWith(parent)
                            && child.hasAttributeValue("hasSubordinates", parents)));
  }

  /** It takes its times from the server, and needs a server that nobody else is writing to. */
  private void changes() throws LDAPException {
    LockSupport.parkNanos(Duration.ofMillis(1_100).toNanos());
    Set<String> changed = new HashSet<>();
    List<String> times = new ArrayList<>();
    for (int i = 0; i < CHANGED_USERS; i++) {
      String dn = entries.userDn(anyUser()).toString();
      connection.modify(dn, new Modification(ModificationType.REPLACE, "gecos", "set"));
      connection.modify(dn, new Modification(ModificationType.DELETE, "gecos"));
      changed.add(dn);
      times.add(value(connection.getEntry(dn, "modifyTimestamp"), "modifyTimestamp"));
    }
    String since = "(|(createTimestamp>=%1$s)(modifyTimestamp>=%1$s))".formatted(times.getFirst());
    String between =
        "(modifyTimestamp>=%s)(modifyTimestamp<=%s)".formatted(times.getFirst(), times.getLast());
    timeChanges("changed_since", since, changed);
    timeChanges("changed_between", between, changed);
  }

  private void timeChanges(String name, String times, Set<String> changed) throws LDAPException {
    SearchRequest request = everywhere("(&" + times + "(objectClass=inetOrgPerson))", ACCOUNT);
    stopwatch.median(
        name,
        () -> {
          found = new ArrayList<>();
          searcher.inPages(request, found::add);
          return true;
        },
        () -> found.size() == changed.size() && dns(found).equals(changed));
  }

  void listings() throws LDAPException {
    String people = "(&(objectClass=posixAccount)(uid=*)(uidNumber=*)(gidNumber=*))";
    list(
        "list_all_users",
        new SearchRequest(Entries.PEOPLE, SUB, people, ACCOUNT),
        hospital.users());
    String groups = "(objectClass=groupOfNames)";
    list(
        "list_all_groups", new SearchRequest(Entries.GROUPS, SUB, groups, "cn"), hospital.groups());
    list(
        "list_all_groups_with_members",
        new SearchRequest(Entries.GROUPS, SUB, groups, "cn", "member"),
        hospital.groups());
  }

  /** Entries are numbered from 0, and each must come once. */
  private void list(String name, SearchRequest request, int count) {
    stopwatch.once(
        name,
        () -> {
          BitSet seen = new BitSet();
          searcher.inPages(request, entry -> seen.flip((int) Entries.numberIn(entry.getDN())));
          return seen.cardinality() == count && seen.length() == count;
        });
  }

  private void time(String name, Maker maker) throws LDAPException {
    Case[] next = {make(maker)};
    stopwatch.median(
        name,
        () -> (found = searcher.search(next[0].request)) != null,
        () -> {
          boolean right = next[0].right.test(found);
          next[0] = make(maker);
          return right;
        });
  }

  private Case make(Maker maker) throws LDAPException {
    int number = anyUser();
    return maker.like(number, entry(number));
  }

  private int anyUser() {
    return random.nextInt(hospital.users());
  }

  private IntStream staff(String site) {
    return IntStream.range(0, hospital.users())
        .filter(user -> entries.userDn(user).toString().endsWith(site));
  }

  /** Users, then devices. */
  private Entry entry(int number) {
    return Entries.collect(out -> {
      if (number < hospital.users()) {
        entries.user(number, 0, out);
      } else {
        entries.device(number - hospital.users(), out);
      }
    });
  }

  private static SearchRequest everywhere(String filter, String... attributes)
      throws LDAPException {
    return new SearchRequest(Hospital.BASE, SUB, filter, attributes);
  }

  private static boolean matches(Filter filter, Entry entry) {
    try {
      return filter.matchesEntry(entry);
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static Set<String> dns(List<SearchResultEntry> answer) {
    return answer.stream().map(Entry::getDN).collect(Collectors.toSet());
  }

  private static String start(Entry user, String attribute, int letters) {
    String value = value(user, attribute);
    return value.substring(0, Math.min(letters, value.length()));
  }

  private static String value(Entry entry, String attribute) {
    return Objects.requireNonNull(entry.getAttributeValue(attribute));
  }
}
