package dev.ratchet.directory.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each bound of a range may be met by another value, even of a single-valued type. */
class ClosedRangeTest {
  private static final String RANGE = "(&(uidNumber>=10)(uidNumber<=20))";

  @TempDir Path temp;

  @Test
  void findsEntriesWithValuesOnBothSidesAndReadsNoOthers() throws IOException {
    String[] entries =
        Stream.concat(
                Stream.of("cn=two,dc=x|uidNumber=5|uidNumber=25", "cn=tagged,dc=x|uidNumber=5"),
                IntStream.range(100, 400).mapToObj(n -> "cn=u" + n + ",dc=x|uidNumber=" + n))
            .toArray(String[]::new);
    try (Fixture store = Fixture.of(temp.resolve("store"), entries)) {
      store.write(
          Fixture.modify(store.id("cn=tagged,dc=x"), Fixture.set("uidNumber;lang-de", "25")));
      assertThat(store.search(RANGE)).containsExactlyInAnyOrder("cn=two,dc=x", "cn=tagged,dc=x");

      store.write(Fixture.modify(store.id("cn=two,dc=x"), Fixture.set("uidNumber", "6", "26")));
      store.directory.tidy();
      Cursor cursor = store.cursor("dc=x", Scope.SUBTREE, RANGE);
      assertThat(Fixture.drain(cursor)).hasSize(2);
      assertThat(cursor.examined()).isEqualTo(2);
    }
  }
}
