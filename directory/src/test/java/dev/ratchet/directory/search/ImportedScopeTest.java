package dev.ratchet.directory.search;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.drain;
import static dev.ratchet.directory.fixture.Fixture.id;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five sites have the same names, and the search is of the fourth. */
class ImportedScopeTest {
  private static final int PEOPLE = 6_400;
  private static final String SITE = "ou=3,dc=x";

  @TempDir static Path temp;
  private static Fixture store;

  /** Afterwards one person joins that site, one moves in, and one moves out. */
  @BeforeAll
  static void load() throws IOException {
    store =
        Fixture.of(
            temp.resolve("store"),
            IntStream.range(0, 5).boxed().flatMap(ImportedScopeTest::site).toArray(String[]::new));
    long site = store.id(SITE);
    store.write(add(id(1), site, "uid=new", set("sn", "ash"), set("givenName", "ann")));
    store.write(rename(store.id("uid=u0,ou=0,dc=x"), site, "uid=moved"));
    store.write(rename(store.id("uid=u0," + SITE), store.id("ou=4,dc=x"), "uid=moved"));
  }

  private static Stream<String> site(int number) {
    String dn = "ou=" + number + ",dc=x";
    return Stream.concat(
        Stream.of(dn),
        IntStream.range(0, PEOPLE)
            .mapToObj(i ->
                "uid=u%d,%s|sn=%s|givenName=%s"
                    .formatted(i, dn, i % 4 == 0 ? "ash" : "elm", i % 4 == 0 ? "ann" : "eve")));
  }

  @AfterAll
  static void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"(sn=ash)", "(sn=a*)", "(&(sn=ash)(givenName=a*))", "(sn=*ash)"})
  void theFirstMatchesComeWithoutThoseOfOtherSites(String filter) {
    Cursor cursor = store.cursor(SITE, Scope.SUBTREE, filter);
    for (int found = 0; found < 50; ) {
      found += cursor.next() == null ? 0 : 1;
    }

    assertThat(cursor.examined()).isLessThan(300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(sn=ash)", "(sn=a*)", "(&(sn=ash)(givenName=a*))", "(sn=*ash)"})
  void allComeOnceWhereverTheyWereImported(String filter) {
    List<Entry> found = drain(store.cursor(SITE, Scope.SUBTREE, filter));

    assertThat(found.stream().map(entry -> entry.dn().toString()))
        .hasSize(PEOPLE / 4 + 1)
        .doesNotHaveDuplicates()
        .allMatch(dn -> dn.endsWith(SITE))
        .contains("uid=new," + SITE, "uid=moved," + SITE);
  }
}
