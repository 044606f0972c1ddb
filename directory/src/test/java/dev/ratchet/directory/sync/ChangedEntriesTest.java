package dev.ratchet.directory.sync;

import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No delete is missed, whatever becomes of the clock and of the tombstone. */
class ChangedEntriesTest {
  @TempDir Path temp;
  @AutoClose Fixture store;
  private volatile Instant now = Instant.parse("2100-01-01T00:00:00Z");

  @BeforeEach
  void load() throws IOException {
    Fixture.load(temp.resolve("store"), "cn=ann,dc=x", "cn=bob,dc=x");
    store = new Fixture(temp.resolve("store"), Fixture.SETTINGS.withClock(() -> now));
    store.write(modify(store.id("cn=bob,dc=x"), set("sn", "x")));
  }

  @Test
  void aDeleteIsFoundAfterTheClockWasSetBackAndForth() {
    long before = store.directory.appliedUsn();
    UUID ann = store.get("cn=ann,dc=x").uuid();
    now = now.minus(Duration.ofHours(2));
    store.write(new Op.Delete(store.id("cn=ann,dc=x"), EntryId.NONE));
    now = now.plus(Duration.ofHours(4));
    store.write(modify(store.id("cn=bob,dc=x"), set("sn", "y")));
    long between = store.directory.appliedUsn();
    store.directory.tidy();
    assertThat(after(before).gone(10)).containsExactly(List.of(ann));
    assertThat(Tombstones.since(store.directory.published(), between)).isEmpty();
  }

  @Test
  void aPurgedDeleteNeedsTheWholeResult() {
    long before = store.directory.appliedUsn();
    store.write(new Op.Delete(store.id("cn=ann,dc=x"), EntryId.NONE));
    store.directory.tidy();
    now = now.plus(Duration.ofDays(200));
    store.directory.tidy();
    assertThat(after(before).unknown()).isTrue();
    assertThat(after(store.directory.appliedUsn()).unknown()).isFalse();
  }

  private ChangedEntries after(long usn) {
    Dependencies none = new Dependencies(Filter.Constant.TRUE, _ -> false, _ -> false);
    ChangedEntries changes =
        new ChangedEntries(
            store.directory,
            new ChangedEntries.Content(EntryId.BASE, Scope.SUBTREE, _ -> true, _ -> true, none),
            new Baseline(usn + 1, Set.of()));
    while (changes.step()) {
      // Each step is small.
    }
    return changes;
  }
}
