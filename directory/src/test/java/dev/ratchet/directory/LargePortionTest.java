package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.id;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.model.Change;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A portion with so many names that they are read in batches . */
class LargePortionTest {
  private static final int OLD = 6000;
  private static final int NEW = 40_000;

  @TempDir Path temp;

  @Test
  void aPortionWithAnUndeleteShowsNamesThatWereMissingBefore() throws IOException {
    List<Change> backlog = new ArrayList<>();
    for (int i = 1; i <= NEW; i++) {
      backlog.add(change(i, add(id(i), EntryId.BASE, "cn=e" + i)));
    }
    Change delete = change(NEW + 1, new Op.Delete(id(1), EntryId.BASE));
    backlog.add(delete);
    backlog.add(change(NEW + 2, new Op.Undelete(id(1), List.of(delete.stamp()))));
    Fixture.load(temp.resolve("store"));
    try (Fixture store = new Fixture(temp.resolve("store"), StoreSettings.forMemory(64 << 20))) {
      assertThat(store.get("cn=e777,dc=x")).isNull();
      store.directory.serving();
      Blocks.apply(store.directory, backlog, 2000);

      assertThat(store.get("cn=e777,dc=x")).isNotNull();
    }
  }

  @Test
  void findsRivalsAndOrphansAsTheLivePathDoes() throws IOException {
    List<Change> before = new ArrayList<>();
    List<Change> backlog = new ArrayList<>();
    for (int i = 1; i <= OLD; i++) {
      long parent = i % 1000 == 0 ? id(i - 1) : EntryId.BASE;
      before.add(change(i, add(id(i), parent, "cn=e" + i)));
      if (i % 500 != 0) {
        backlog.add(change(OLD + i, new Op.Delete(id(i), EntryId.BASE)));
      }
    }
    for (int i = 1; i <= NEW; i++) {
      backlog.add(change(2 * OLD + i, add(id(OLD + i), EntryId.BASE, "cn=e" + i)));
    }
    try (Fixture live = Fixture.of(temp.resolve("live"))) {
      live.apply(before);
      try (Fixture bulk = live.copy(temp.resolve("bulk"))) {
        live.apply(backlog);
        Blocks.apply(bulk.directory, backlog, 2000);

        assertThat(bulk.digest()).isEqualTo(live.digest());
        assertThat(bulk.search("(cn=e3000)")).anyMatch(dn -> dn.contains("cn=LostAndFound"));
        assertThat(bulk.search("(cn=e2500*)")).anyMatch(dn -> dn.contains("CNF:"));
        assertThat(bulk.search("(cn=*500)")).isEqualTo(live.search("(cn=*500)"));
        assertThat(bulk.search("(cn=*000)")).isEqualTo(live.search("(cn=*000)"));
        assertThat(bulk.get("cn=e39999,dc=x").id()).isEqualTo(id(OLD + 39_999));
      }
    }
  }
}
