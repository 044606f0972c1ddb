package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.change;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.schema.Types;
import dev.ratchet.store.Warming;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The two ways in which the cache changes wholesale. */
class CacheTest {
  private static final int USERS = 3000;

  @TempDir Path temp;
  @AutoClose Fixture store;

  @BeforeEach
  void load() throws IOException {
    store =
        Fixture.of(
            temp,
            IntStream.range(0, USERS)
                .mapToObj(i -> "cn=c" + i + ",dc=x|uid=u" + i / 3)
                .toArray(String[]::new));
  }

  @Test
  void warmingSavesTheMissesAndChangesNoAnswer() {
    long moved = store.id("cn=c2900,dc=x");
    int[] slices = {0};
    Warming warming =
        new Warming(
            store.directory.published().store(),
            publish -> {
              store.write(modify(moved, set("uid", "u" + ++slices[0])));
              publish.run();
            });
    warming.terms(store.directory.published().catalog().ready(Types.UID, false).number());
    warming.names();
    warming.entries(0, moved);
    warming.entries(moved, Long.MAX_VALUE);

    long misses = store.directory.metrics().get("cache_misses_total");
    for (int i = 0; i < USERS / 3; i++) {
      assertThat(store.search("(uid=u" + i + ")"))
          .hasSize(i == slices[0] ? 4 : i == 2900 / 3 ? 2 : 3);
      assertThat(store.get("cn=c" + i + ",dc=x")).isNotNull();
    }
    assertThat(store.directory.metrics().get("cache_misses_total") - misses).isLessThan(30);
  }

  @Test
  void theWarmingThreadLeavesAllPublishingToTheOther() {
    new Warming(store.directory.published().store(), Runnable::run).names();
    Warming stalled =
        new Warming(
            store.directory.published().store(),
            _ -> {
              throw new RejectedExecutionException();
            });
    assertThatThrownBy(() -> stalled.entries(0, Long.MAX_VALUE))
        .isInstanceOf(RejectedExecutionException.class);

    long misses = store.directory.metrics().get("cache_misses_total");
    IntStream.range(0, 100).forEach(i -> assertThat(store.get("cn=c" + i + ",dc=x")).isNotNull());
    assertThat(store.directory.metrics().get("cache_misses_total") - misses).isGreaterThan(99);
  }

  @Test
  void aCatchUpBatchLeavesNothingStale() {
    long first = store.id("cn=c0,dc=x");
    assertThat(store.search("(uid=new0)")).isEmpty();

    store.apply(
        IntStream.range(0, USERS)
            .mapToObj(i -> change(i + 1, modify(first + i, set("uid", "new" + i))))
            .toList());

    assertThat(store.values("cn=c0,dc=x", "uid")).containsExactly("new0");
    assertThat(store.search("(uid=new0)")).containsExactly("cn=c0,dc=x");
    assertThat(store.search("(uid=*ew299*)")).hasSize(11);
  }
}
