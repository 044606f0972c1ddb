package dev.ratchet.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.state.change.Author;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UrlLimitsTest {
  @Test
  void aCommandPutsBackUrlsThatNoClientMayWrite(@TempDir Path folder) throws Exception {
    String large = "ldap:///o=h??sub?(&" + "(uid=nobody)".repeat(200_000);
    String group =
        "dn: cn=g,o=h|changetype: add|objectClass: groupOfURLs|memberURL: ldap:///o=h??subtree"
            + "|memberURL: %s(uid=a))|memberURL: %1$s(uid=b))".formatted(large);
    try (WritableStore server = new WritableStore(folder)) {
      assertThat(server.start(group).join().saved()).isFalse();
      WriteOptions undo = WriteOptions.NONE.by(new Author.Command("root", "undo", ""));
      assertThat(server.start(group, undo).join().saved()).isTrue();
      assertThat(new DynamicGroups(server.directory).all().iterator().next().urls().size())
          .isEqualTo(2);
    }
  }
}
