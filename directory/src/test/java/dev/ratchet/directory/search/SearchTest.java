package dev.ratchet.directory.search;

import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.model.Change;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory that is large enough for every plan, and larger than its cache. */
class SearchTest {
  private static final int USERS = 40_000;

  @TempDir static Path temp;
  private static Fixture store;
  private static List<Entry> all;

  @BeforeAll
  static void load() throws IOException {
    try (Loader loader = Loader.create(temp, Dn.of("dc=x"), Schema.standard(), 2)) {
      String members =
          IntStream.range(0, USERS / 4)
              .mapToObj(i -> "|member=" + dn(4 * i))
              .collect(Collectors.joining());
      for (String entry :
          List.of(
              "dc=x",
              "ou=big,dc=x",
              "ou=mid,dc=x",
              "ou=tiny,dc=x",
              "cn=outer,dc=x|member=cn=quarter,dc=x|member=" + dn(1),
              "cn=quarter,dc=x" + members)) {
        Fixture.add(loader, entry, 0);
      }
      IntStream.range(0, USERS)
          .parallel()
          .forEach(i ->
              Fixture.add(
                  loader,
                  dn(i)
                      + "|objectClass="
                      + (i % 3 == 0 ? "inetOrgPerson" : "device")
                      + "|sn=Name"
                      + i % 100
                      + "|uidNumber="
                      + i
                      + "|mail=u"
                      + i
                      + "@example.org|title=t"
                      + i % 7,
                  i));
      assertThat(loader.finish(Schema.standard()).problems()).isEmpty();
    }
    store = new Fixture(temp, Fixture.SETTINGS);
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 9000; i++) {
      changes.add(change(i + 1, modify(store.id(dn(i % 5000)), set("sn", "Changed" + i % 7))));
    }
    store.apply(changes);
    all = store.all();
  }

  private static String dn(int i) {
    return "uid=u" + i + ",ou=" + (i % 1000 == 0 ? "tiny" : i % 40 == 1 ? "mid" : "big") + ",dc=x";
  }

  @AfterAll
  static void close() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          dc=x; SUBTREE; (&(objectClass=person)(uid=U33)); 1
          dc=x; SUBTREE; (objectClass=person); 13400
          dc=x; SUBTREE; (&(objectClass=device)(sn=name7)); 400
          dc=x; SUBTREE; (sn=changed3); 1400
          dc=x; SUBTREE; (uid=u123*); 111
          dc=x; SUBTREE; (mail=*2345@*); 16
          dc=x; SUBTREE; (mail=*2345@example.org); 16
          dc=x; SUBTREE; (mail=*example*); 40000
          dc=x; SUBTREE; (&(objectClass=person)(|(mail=*99@*)(sn=*nged3))); 1500
          dc=x; SUBTREE; (&(uidNumber>=20000)(uidNumber<=20009)); 10
          dc=x; SUBTREE; (&(uidNumber=*)(!(uidNumber=0))(uid=u5)); 1
          dc=x; SUBTREE; (uidNumber>=30000); 10000
          dc=x; SUBTREE; (memberOf=cn=quarter,dc=x); 10000
          dc=x; SUBTREE; (memberOf:1.2.840.113556.1.4.1941:=cn=outer,dc=x); 10010
          dc=x; SUBTREE; (member:1.2.840.113556.1.4.1941:=uid=u4,ou=big,dc=x); 2
          dc=x; SUBTREE; (uSNChanged>=8000); 5000
          dc=x; SUBTREE; (title=t3); 40020
          dc=x; ONE; (objectClass=*); 6
          ou=tiny,dc=x; SUBTREE; (objectClass=device); 41
          ou=mid,dc=x; ONE; (title=t3); 1001
          ou=mid,dc=x; SUBTREE; (mail=*example*); 1001
          ou=big,dc=x; CHILDREN; (title=t3); 40020
          """)
  void givesWhatAScanGivesAndReadsLittleElse(
      String base, Scope scope, String text, int maxExamined) {
    Filter filter = store.filter(text);
    long baseId = store.id(base);
    List<Long> expected =
        all.stream()
            .filter(entry -> scope.includes(baseId, entry.place()) && filter.matches(entry))
            .map(Entry::id)
            .sorted()
            .toList();
    Cursor cursor = store.cursor(base, scope, text);

    assertThat(Fixture.drain(cursor).stream().map(Entry::id).sorted().toList())
        .isNotEmpty()
        .isEqualTo(expected);
    assertThat(cursor.examined()).isLessThanOrEqualTo(maxExamined);
  }

  @Test
  void turnsFromACheapTermToADearOne(@TempDir Path folder) throws IOException {
    String[] names =
        IntStream.range(0, 200_000)
            .mapToObj(i ->
                "uid="
                    + (i % 4 == 0 ? "a" : "b")
                    + i
                    + ",dc=x|objectClass=device|title=t"
                    + i / 4 % 10)
            .toArray(String[]::new);
    try (Fixture large = Fixture.of(folder.resolve("store"), names)) {
      Cursor cursor =
          large.cursor("dc=x", Scope.SUBTREE, "(&(objectClass=device)(uid=a*)(title=t0))");

      assertThat(Fixture.drain(cursor).stream().map(Entry::id).toList())
          .hasSize(5000)
          .doesNotHaveDuplicates();
      assertThat(cursor.examined()).isLessThan(190_000);
    }
  }

  @Test
  void listsExpectedMembersAhead() {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(|(cn=quarter)(title=none))");
    Set<String> asked = ConcurrentHashMap.newKeySet();
    cursor.expect((group, _) -> asked.add(group.toString()));

    assertThat(Fixture.drain(cursor).getFirst().values(Types.MEMBER.attr())).hasSize(USERS / 4);
    assertThat(asked).contains("cn=quarter,dc=x");
  }

  @Test
  void aWideOrReadsOnlyItsMatches() {
    Cursor cursor =
        store.cursor(
            "dc=x",
            Scope.SUBTREE,
            IntStream.range(0, 5000)
                .mapToObj(i -> "(uid=u" + 3 * i + ")")
                .collect(Collectors.joining("", "(|", ")")));

    assertThat(cursor.quick()).isFalse();
    assertThat(Fixture.drain(cursor)).hasSize(5000);
    assertThat(cursor.examined()).isEqualTo(5000);
  }

  @Test
  void anExactMatchUsesTheIndexThatIgnoresCase() {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(uid:caseExactMatch:=u3)");
    assertThat(cursor.quick()).isTrue();
    assertThat(Fixture.drain(cursor)).hasSize(1);
    assertThat(store.search("(uid:caseExactMatch:=U3)")).isEmpty();
  }

  @Test
  void anUnindexedSearchPauses() {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(title=nobody)");

    assertThat(cursor.indexed()).isFalse();
    assertThat(cursor.next()).isNull();
    assertThat(cursor.done()).isFalse();
    assertThat(cursor.examined()).isLessThan(1000);
  }

  @Test
  void aParkedSearchReturnsNothingStale() {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(!(title=nobody))");
    for (int i = 0; i < 10; i++) {
      cursor.next();
    }
    long upcoming = all.get(12).id();
    store.write(modify(upcoming, set("description", "new")));

    assertThat(Fixture.drain(cursor))
        .filteredOn(entry -> entry.id() == upcoming)
        .singleElement()
        .matches(store.filter("(description=new)")::matches);
  }

  @Test
  void aParkedSearchKeepsAnEntryWhoseOldParentIsGone(@TempDir Path place) throws IOException {
    try (Fixture small = Fixture.of(place, "ou=all,dc=x", "ou=old,ou=all,dc=x")) {
      long top = small.id("ou=all,dc=x");
      long old = small.id("ou=old,ou=all,dc=x");
      List<Change> adds = new ArrayList<>();
      for (int i = 1; i <= 2000; i++) {
        adds.add(change(i, Fixture.add(Fixture.id(i), i == 10 ? old : top, "cn=n" + i)));
      }
      small.apply(adds);
      small.directory.flush();
      Cursor cursor = small.cursor("ou=all,dc=x", Scope.SUBTREE, "(!(title=nobody))");
      for (int i = 0; i < 4; i++) {
        cursor.next();
      }
      small.write(Fixture.rename(Fixture.id(10), top, "cn=n10"), new Op.Delete(old));

      assertThat(Fixture.drain(cursor)).extracting(Entry::id).contains(Fixture.id(10));
    }
  }

  @Test
  void readsAHugeGroup() {
    assertThat(store.values("cn=quarter,dc=x", "member"))
        .hasSize(USERS / 4)
        .contains(dn(0), dn(USERS - 4));
  }

  @Test
  void aFilterTooLargeToPlanIsStillAnswered() {
    String infixes =
        IntStream.range(100, 200)
            .mapToObj(i -> "(mail=*u" + i + "@*)")
            .collect(Collectors.joining("", "(|", ")"));

    assertThat(store.search(infixes)).hasSize(100);
  }
}
