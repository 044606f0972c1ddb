package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No membership is ended for good by a time that is not the cluster's. */
class MemberExpiryTest {
  @TempDir Path folder;
  @AutoClose private WritableStore store;
  private EndedMembers groups;

  @BeforeEach
  void giveAnnAnEnd() throws Exception {
    store = new WritableStore(folder);
    PublishedState published = store.directory.published();
    groups = new EndedMembers(published, () -> Instant.ofEpochMilli(store.core.now));
    published.endMembershipsBy(groups);
    store.save(
        WritableStore.modify(
            NURSES, "add: ratchetMemberEnd|ratchetMemberEnd: 20300101000000Z " + ANN));
  }

  @Test
  void nothingIsLookedAtWhileTheTimeIsUnknown() {
    store.core.knowsTime = false;
    store.core.now = Instant.parse("2031-01-01T00:00:00Z").toEpochMilli();
    long reads = groups.reads();
    long checks = store.core.checks();

    new MemberExpiry(store.directory, store.writer, store.core).run();

    assertThat(groups.reads()).isEqualTo(reads);
    assertThat(store.core.checks()).isEqualTo(checks);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANNOUNCE", "REMOVE"})
  void aWriteThatBeganByAFastClockIsRefused(EndChore.Step step) {
    var nurses = store.entry(NURSES);
    var chore = new EndChore(step, groups.endsOf(nurses.id()).all());

    assertThat(chore.start(nurses, store.writer).join().saved()).isFalse();
    assertThat(store.values(NURSES, "member")).contains(ANN);
  }
}
