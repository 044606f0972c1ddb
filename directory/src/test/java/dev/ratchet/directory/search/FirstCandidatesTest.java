package dev.ratchet.directory.search;

import static dev.ratchet.directory.fixture.Fixture.drain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A search by a broad range begins with the range's first keys, whatever plan follows. */
class FirstCandidatesTest {
  @TempDir static Path temp;
  private static Fixture store;

  /** Children sort before their parents, and each has two values in the range. */
  @BeforeAll
  static void load() throws IOException {
    Stream<String> others = IntStream.range(0, 30_000).mapToObj(i -> "l=" + i + ",dc=x");
    Stream<String> parents = Stream.of("ou=top,dc=x|sn=az", "ou=mid,ou=top,dc=x|sn=ay");
    Stream<String> children =
        IntStream.range(0, 2_000)
            .mapToObj(i ->
                "uid=u%d,ou=mid,ou=top,dc=x|sn=a%d|sn=a%dx|title=t%d".formatted(i, i, i, i % 5));
    store =
        Fixture.of(
            temp.resolve("store"),
            Stream.of(others, parents, children).flatMap(part -> part).toArray(String[]::new));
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
          dc=x; SUBTREE; (sn=a*); 2002
          dc=x; SUBTREE; (|(sn=a*)(l=7)); 2003
          dc=x; SUBTREE; (&(sn=*)(title=t1)); 400
          ou=top,dc=x; SUBTREE; (sn=a*); 2002
          ou=top,dc=x; SUBTREE; (|(sn=a*)(title=none)); 2002
          ou=top,dc=x; CHILDREN; (uid=*); 2000
          ou=mid,ou=top,dc=x; ONE; (sn=*); 2000
          dc=x; ONE; (sn=a*); 1
          ou=mid,ou=top,dc=x; ONE; (objectClass=*); 2000
          ou=mid,ou=top,dc=x; ONE; (title=t1); 400
          """)
  void givesEachMatchOnceAndAfterItsParent(String base, Scope scope, String filter, int count) {
    List<Entry> found = drain(store.cursor(base, scope, filter));

    assertThat(found).hasSize(count).allMatch(store.filter(filter)::matches);
    Set<Long> later = new HashSet<>();
    for (Entry entry : found.reversed()) {
      assertThat(later.contains(entry.parentId())).as("%s precedes its parent", entry).isFalse();
      assertThat(later.add(entry.id())).as("%s comes once", entry).isTrue();
    }
  }

  @Test
  void theFirstFewCostNoMoreThanThat() {
    Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, "(|(uid=*)(title=none))");
    for (int found = 0; found < 50; ) {
      found += cursor.next() == null ? 0 : 1;
    }

    assertThat(cursor.examined()).isLessThan(100);
  }
}
