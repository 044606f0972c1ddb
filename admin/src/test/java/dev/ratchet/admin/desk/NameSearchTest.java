package dev.ratchet.admin.desk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameSearchTest {
  @Test
  void theIndexesFindANameWithoutItsAccents(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save("dn: uid=x,o=h|objectClass: inetOrgPerson|cn: x|sn: Nguyễn|givenName: Søren");
      assertThat(
              Stream.of("nguyen", "SOREN", "uyễn", "ng", "nguyet")
                  .filter(word -> finds(store, word)))
          .containsExactly("nguyen", "SOREN", "uyễn", "ng");
    }
  }

  @Test
  void andAGreekOneOrOneWithEitherApostrophe(@TempDir Path folder) throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      store.save("dn: uid=x,o=h|objectClass: inetOrgPerson|cn: x|sn: O’Neill|givenName: Γιώργος");
      assertThat(Stream.of("o'neill", "ΓΙΩΡΓΟΣ")).allMatch(word -> finds(store, word));
    }
  }

  private static boolean finds(WritableStore store, String word) {
    Filter filter =
        Filter.compile(
            new NameSearch(store.directory, word).indexed(word), store.directory.schema());
    Cursor cursor = store.directory.search(store.entry("o=h"), Scope.SUBTREE, filter, Access.ALL);
    boolean found = false;
    while (!cursor.done()) {
      found |= cursor.next() != null;
    }
    return found;
  }
}
