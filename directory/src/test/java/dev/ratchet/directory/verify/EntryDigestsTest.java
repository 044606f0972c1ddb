package dev.ratchet.directory.verify;

import static dev.ratchet.directory.fixture.Fixture.add;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.KeyValueBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers with equal records differ if one has missed a conflict. */
class EntryDigestsTest {
  @AutoClose Fixture store;
  private long unit;
  private long other;
  private long ann;

  @BeforeEach
  void load(@TempDir Path path) throws IOException {
    store = Fixture.of(path, "ou=a,dc=x", "ou=b,dc=x", "cn=ann,ou=a,dc=x");
    unit = store.id("ou=a,dc=x");
    other = store.id("ou=b,dc=x");
    ann = store.id("cn=ann,ou=a,dc=x");
  }

  @Test
  void aMissedNameConflictShows() {
    store.write(add(Fixture.id(1), unit, "cn=ann"));
    assertOnlyDisplaced(ann);
  }

  @Test
  void aMissedOrphanShows() {
    store.write(new Op.Delete(unit));
    assertOnlyDisplaced(ann);
  }

  @Test
  void aMissedCycleShows() {
    store.write(rename(unit, other, "ou=a"));
    store.write(rename(other, unit, "ou=b"));
    assertOnlyDisplaced(unit);
  }

  @Test
  void aHiddenTreeShowsAtItsTop() {
    Map<Long, Long> before = store.digest();
    store.write(new Op.HideTree(unit, EntryId.BASE, 0));
    assertThat(differingFrom(before)).containsExactly(unit);
  }

  @Test
  void notesOfEndedConflictsDoNotShow() {
    store.write(add(Fixture.id(1), unit, "cn=ann"));
    store.write(new Op.Delete(Fixture.id(1)));
    store.write(new Op.Delete(unit));
    store.write(rename(ann, other, "cn=ann"));
    assertOnlyDisplaced();
  }

  private void assertOnlyDisplaced(Long... ids) {
    Map<Long, Long> sound = store.digest();
    PublishedState published = store.directory.published();
    Anomalies anomalies = published.anomalies();
    KeyValueBatch forgetting = new KeyValueBatch();
    anomalies.contested().forEach(name -> anomalies.settle(name, forgetting));
    anomalies.suspects().forEach(id -> anomalies.clear(id, forgetting));
    published.write(forgetting);
    published.asWriter(published::reconfigure);
    assertThat(differingFrom(sound)).containsExactly(ids);
  }

  private List<Long> differingFrom(Map<Long, Long> hashes) {
    List<Long> ids = new ArrayList<>();
    EntryDigests.scan(
        store.directory,
        0,
        Long.MAX_VALUE,
        UnaryOperator.identity(),
        KeySample.ALL,
        Runnable::run,
        (id, hash) -> hashes.getOrDefault(id, 0L) == hash || ids.add(id));
    return ids;
  }
}
