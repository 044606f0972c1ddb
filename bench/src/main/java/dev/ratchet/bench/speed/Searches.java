package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Times searches of many shapes among the hospital's users. */
final class Searches {
  private static final int FIRST_FEW = 50;

  /** Repeats of a filter take turns among this many values, chosen afresh for each run. */
  private static final int VARIANTS = 24;

  /** The filter must find the users that pass {@code test}. */
  private record Query(Filter filter, Predicate<User> test) {}

  private final Searcher searcher;
  private final Hospital hospital;
  private final Entries entries;
  private final Stopwatch stopwatch;
  private final Random random = new Random();
  private final Map<String, List<Query>> queries = new LinkedHashMap<>();
  private final Map<Predicate<User>, int[]> passing = new HashMap<>();
  private List<SearchResultEntry> found = List.of();

  Searches(LDAPConnection connection, Hospital hospital, Stopwatch stopwatch) {
    searcher = new Searcher(connection);
    this.hospital = hospital;
    this.stopwatch = stopwatch;
    entries = new Entries(hospital);
  }

  void run(int size) throws LDAPException {
    defineSubstrings();
    defineCombinations(size);
    String someone = anyUser().dn();
    String site = someone.substring(someone.indexOf(',') + 1);
    List<Predicate<User>> tests = new ArrayList<>();
    queries.values().forEach(variants -> variants.forEach(query -> tests.add(query.test)));
    tests.add(user -> user.dn().endsWith(site));
    List<int[]> numbers = User.passing(hospital, tests);
    for (int i = 0; i < tests.size(); i++) {
      passing.put(tests.get(i), numbers.get(i));
    }
    int staff = numbers.getLast().length;
    queries.forEach((name, variants) -> time(name, variants, () -> true));
    sorted();
    site(site, staff);
    Filter nobody = Filter.equals("roomNumber", "none");
    stopwatch.median(
        "unindexed_in_a_site", () -> search(request(site, SearchScope.SUB, nobody)).isEmpty());
    stopwatch.median(
        "unindexed_everywhere",
        () -> search(request(Hospital.BASE, SearchScope.SUB, nobody)).isEmpty());
  }

  private void defineSubstrings() {
    define(
        "substring_prefix",
        like -> {
          String prefix = like.mail().substring(0, like.mail().indexOf('@') - 2);
          return new Query(
              Filter.subInitial("mail", prefix), user -> user.mail().startsWith(prefix));
        });
    define(
        "substring_anywhere",
        like -> {
          String infix = like.mail().substring(1, Math.max(2, like.mail().indexOf('@') - 2));
          return new Query(Filter.subAny("mail", infix), user -> user.mail().contains(infix));
        });
    define(
        "substring_suffix",
        like -> {
          String suffix = like.mail().substring(2);
          return new Query(Filter.subFinal("mail", suffix), user -> user.mail().endsWith(suffix));
        });
  }

  private void defineCombinations(int size) {
    define(
        "wide_or",
        _ -> {
          int[] many = random.ints(size, 0, hospital.users()).sorted().toArray();
          List<Filter> terms = new ArrayList<>();
          for (int number : many) {
            terms.add(Filter.equals("uid", entries.uid(number).toString()));
          }
          return new Query(Filter.or(terms), user -> Arrays.binarySearch(many, user.number()) >= 0);
        });
    define(
        "range",
        like ->
            new Query(
                range(like.number(), size),
                user -> user.number() >= like.number() && user.number() < like.number() + size));
    define(
        "and_of_common_values",
        like ->
            new Query(
                Filter.and(
                    Filter.equals("objectClass", "posixAccount"),
                    Filter.equals("sn", like.sn()),
                    Filter.equals("givenName", like.given())),
                user -> user.sn().equals(like.sn()) && user.given().equals(like.given())));
    define(
        "and_not",
        like ->
            new Query(
                Filter.and(
                    Filter.equals("sn", like.sn()),
                    Filter.not(Filter.equals("title", like.title()))),
                user -> user.sn().equals(like.sn()) && !user.title().equals(like.title())));
  }

  private void define(String name, Function<User, Query> variant) {
    queries.put(name, Stream.generate(this::anyUser).limit(VARIANTS).map(variant).toList());
  }

  private void time(String name, List<Query> variants, Stopwatch.Step check, Control... controls) {
    int[] turn = {0};
    stopwatch.median(
        name,
        () -> {
          Filter filter = variants.get(turn[0] % VARIANTS).filter;
          SearchRequest request = request(Entries.PEOPLE, SearchScope.SUB, filter);
          request.setControls(controls);
          search(request);
          return true;
        },
        () -> foundAll(variants.get(turn[0]++ % VARIANTS)) && check.run());
  }

  private boolean foundAll(Query query) {
    int[] numbers = found.stream().mapToInt(this::userNumber).sorted().toArray();
    return Arrays.equals(numbers, passing.get(query.test));
  }

  /** -1 unless the entry has a user's name. */
  private int userNumber(Entry entry) {
    int number = (int) Entries.numberIn(entry.getDN());
    return number >= 0 && entries.userDn(number).toString().equals(entry.getDN()) ? number : -1;
  }

  private void sorted() throws LDAPException {
    if (!searcher.sorts()) {
      stopwatch.report().remark("sorted", "not offered");
      return;
    }
    List<Query> variants = Objects.requireNonNull(queries.get("and_not"));
    time("sorted", variants, () -> Searcher.inUidOrder(found), Searcher.BY_UID);
  }

  private void site(String site, int staff) {
    stopwatch.median("paged_read_of_a_site", () -> countInPages(site) == staff);
    Filter any = Filter.present("objectClass");
    stopwatch.median(
        "list_a_site", () -> search(request(site, SearchScope.ONE, any)).size() == staff);
    firstFew("list_the_first_few", request(site, SearchScope.ONE, any), staff);
    SearchRequest users = request(Entries.PEOPLE, SearchScope.SUB, Filter.present("uid"));
    firstFew("first_few_by_presence", users, hospital.users());
  }

  private void firstFew(String name, SearchRequest request, int matches) {
    request.setSizeLimit(FIRST_FEW);
    stopwatch.median(name, () -> search(request).size() == Math.min(matches, FIRST_FEW));
  }

  private long countInPages(String base) throws LDAPException {
    Filter people = Filter.equals("objectClass", "posixAccount");
    long[] count = {0};
    searcher.inPages(
        new SearchRequest(base, SearchScope.SUB, people, "uid", "cn", "mail"), _ -> count[0]++);
    return count[0];
  }

  private List<SearchResultEntry> search(SearchRequest request) throws LDAPSearchException {
    found = searcher.search(request);
    return found;
  }

  private static SearchRequest request(String base, SearchScope scope, Filter filter) {
    return new SearchRequest(base, scope, filter, "uid");
  }

  private static Filter range(int firstUser, int count) {
    int first = Entries.FIRST_UID_NUMBER + firstUser;
    return Filter.and(
        Filter.greaterOrEqual("uidNumber", Integer.toString(first)),
        Filter.lessOrEqual("uidNumber", Integer.toString(first + count - 1)));
  }

  private User anyUser() {
    return User.of(entries, random.nextInt(hospital.users()));
  }
}
