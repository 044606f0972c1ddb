package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.state.SharedRecord;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undelete takes back a delete, and nothing else. */
class SecondUndeleteTest {
  private static final String OLD = "cn=old,o=h";
  private static final String NEW = "cn=new,ou=icu,o=h";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsTheNameAndNumberThatFollowedTheFirst(boolean mounted, @TempDir Path folder)
      throws Exception {
    try (WritableStore east = new WritableStore(folder);
        WritableStore west = new WritableStore(folder, 2, east)) {
      east.save("dn: " + OLD + "|objectClass: posixGroup|gidNumber: 1001");
      long id = east.entry(OLD).id();
      east.save(delete(OLD));
      west.core.pull(east.core);
      assertThat(east.undelete(OLD, id).join().saved()).isTrue();
      east.save(
          rename(OLD, "cn=new", "ou=icu,o=h"), modify(NEW, "replace: gidNumber|gidNumber: 2002"));
      west.core.pass(60_000);
      assertThat(west.undelete(OLD, id).join().saved()).isTrue();

      east.core.pull(west.core);
      if (mounted) {
        Transfers.mountAll(east.directory, west.directory);
      } else {
        west.core.pull(east.core);
      }

      for (WritableStore each : List.of(east, west)) {
        assertThat(each.values(NEW, "gidNumber")).containsExactly("2002");
        each.directory.tidy();
        assertThat(each.values(NEW, "cn")).containsExactly("new");
        assertThat(each.entry(OLD)).isNull();
      }
      assertThat(SharedRecord.of(west.entry(NEW).state()))
          .isEqualTo(SharedRecord.of(east.entry(NEW).state()));
    }
  }
}
