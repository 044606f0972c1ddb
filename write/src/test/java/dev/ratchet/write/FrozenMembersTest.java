package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.fixture.Sequencer;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrozenMembersTest {
  @Test
  void anImportsMembersGoAndARuleKeepsThem(@TempDir Path folder) throws Exception {
    String url = "|memberURL: ldap:///o=h??sub?(title=nurse)|member: uid=ann,o=h";
    WritableStore.load(
        folder.resolve("store"),
        List.of(
            "dn: o=h|objectClass: organization|o: h",
            "dn: uid=ann,o=h|objectClass: account|uid: ann",
            "dn: cn=computed,o=h|objectClass: groupOfURLs|cn: computed" + url,
            "dn: cn=mixed,o=h|objectClass: groupOfURLs|objectClass: groupOfNames|cn: mixed" + url,
            "dn: cn=desk,cn=config|objectClass: ratchetAccessRule|cn: desk|member: cn=computed,o=h"));
    try (Directory directory =
        Directory.open(folder.resolve("store"), StoreSettings.forMemory(32 << 20))) {
      Sequencer core = new Sequencer(directory, 1);
      try (Writer writer = new Writer(directory, core, _ -> false)) {
        core.feed(writer);
        writer.chores().repairs.advance();
        assertThat(core.raiseMark(Repairs.MARK, 0).join()).isPositive();
      }
      assertThat(core.journal())
          .as("they beat the import, and no client's write")
          .hasSize(2)
          .allMatch(change -> change.stamp().version() == 1);
      assertThat(directory.get(Dn.of("uid=ann,o=h")).values(Types.MEMBER_OF.attr()))
          .map(name -> new String(name, UTF_8))
          .containsExactlyInAnyOrder("cn=mixed,o=h", "cn=desk,cn=config");
    }
  }
}
