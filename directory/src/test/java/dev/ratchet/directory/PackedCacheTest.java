package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.store.Warming;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory whose records are twice as large as its cache. */
class PackedCacheTest {
  private static final int USERS = 4000;
  private static final int CACHE_BYTES = 2 << 20;
  private static final String NOTE = "works on a ward, ".repeat(60);

  @TempDir Path temp;
  @AutoClose Fixture store;

  @BeforeEach
  void loadAndWarm() throws IOException {
    Fixture.load(
        temp,
        IntStream.range(0, USERS)
            .mapToObj(i -> "cn=c" + i + ",dc=x|description=" + NOTE + i)
            .toArray(String[]::new));
    store =
        new Fixture(
            temp,
            new StoreSettings(
                CACHE_BYTES,
                4 << 20,
                8 << 20,
                8 << 20,
                Duration.ofDays(1),
                InstantSource.system()));
    Warming warming = new Warming(store.directory.published().store(), Runnable::run);
    warming.packIfCrowded(USERS);
    warming.entries(0, Long.MAX_VALUE);
  }

  @Test
  void allRecordsFitAndAreAsStored() {
    CachedStore cached = store.directory.published().store();
    long first = store.id("cn=c0,dc=x");

    for (long id = first; id < first + USERS; id++) {
      assertThat(cached.cachedRecord(id)).isEqualTo(cached.uncachedRow(id).bytes());
    }
  }

  @Test
  void anyNumberOfUnreadChangesLeaveTheRecordAsItIsStored() {
    CachedStore cached = store.directory.published().store();
    long id = store.id("cn=c7,dc=x");

    for (int unread = 1; unread < 20; unread++) {
      for (int i = 0; i < unread; i++) {
        store.write(modify(id, set("title", unread + " " + i)));
      }
      assertThat(unread % 2 == 0 ? cached.cachedRecord(id) : cached.row(id).bytes())
          .isEqualTo(cached.uncachedRow(id).bytes());
    }
  }

  @Test
  void aWriteChangesAPackedRecord() {
    store.write(modify(store.id("cn=c7,dc=x"), set("title", "nurse")));

    assertThat(store.values("cn=c7,dc=x", "title")).containsExactly("nurse");
    assertThat(store.values("cn=c7,dc=x", "description")).containsExactly(NOTE + 7);
    assertThat(store.search("(description=*ward, 399*)")).hasSize(11);
  }
}
