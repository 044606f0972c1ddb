package dev.ratchet.interop.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.write.fixture.WritableStore;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedEndsTest {
  @Test
  void aTimedGroupLeavesForOpenLdapWithItsOwnClassAndItsPresentMembers(@TempDir Path folder)
      throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      PublishedState published = store.directory.published();
      published.endMembershipsBy(
          new EndedMembers(published, () -> Instant.ofEpochMilli(store.core.now)));
      store.save(
          WritableStore.modify(
              WritableStore.NURSES,
              "add: ratchetMemberEnd|ratchetMemberEnd: 20200101000000Z " + WritableStore.ANN));
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      Exporter.write(store.directory, folder, out, false, 0);
      assertThat(out.toString(UTF_8))
          .containsPattern("(?m)^member: ?$")
          .doesNotContain("organizationalRole", "ratchet", "member: uid");
    }
  }
}
