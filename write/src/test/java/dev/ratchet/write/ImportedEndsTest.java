package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ends that are stored as an import gives them: with a DN, and by no client's write. */
class ImportedEndsTest {
  private static final String ANN = WritableStore.ANN;
  private static final String END = "20200101000000Z " + ANN;

  @TempDir Path folder;

  private static void giveClock(Directory directory) {
    PublishedState published = directory.published();
    published.endMembershipsBy(
        new EndedMembers(published, () -> Instant.parse("2021-01-01T00:00:00Z")));
  }

  @Test
  void theyCome() throws Exception {
    WritableStore.load(
        folder.resolve("store"),
        List.of(
            "dn: o=h|objectClass: organization|o: h",
            WritableStore.unit("ou=icu,o=h") + "|ou: icu",
            WritableStore.person(ANN) + "|uid: ann",
            "dn: cn=g,o=h|objectClass: groupOfNames|cn: g|member: "
                + ANN
                + "|ratchetMemberEnd: "
                + END));
    try (Directory directory =
        Directory.open(folder.resolve("store"), StoreSettings.forMemory(32 << 20))) {
      assertThat(directory.get(Dn.of(ANN)).groups()).hasSize(1);
      giveClock(directory);
      assertThat(directory.get(Dn.of(ANN)).groups()).isEmpty();
    }
  }

  @Test
  void soDoThoseOfAnEarlierReleaseAfterARename() throws Exception {
    try (WritableStore store = new WritableStore(folder)) {
      giveClock(store.directory);
      Edit end = new Edit.Replace("ratchetMemberEnd", List.of(END.getBytes(UTF_8)));
      store.core.originate(new Op.Modify(store.entry(WritableStore.NURSES).id(), List.of(end)));
      store.save(WritableStore.rename(ANN, "uid=anna", null));
      // As on a server that first gets to it in a run which begins on the newest format.
      Chores chores = new Chores(store.writer, store.directory, store.core);
      chores.stop();
      chores.start();
      chores.repairs.advance();
      assertThat(store.values(WritableStore.NURSES, "member")).isEmpty();
    }
  }
}
