package dev.ratchet.directory.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetchTest {
  @TempDir Path temp;
  @AutoClose Fixture store;

  @BeforeEach
  void load() throws IOException {
    store =
        Fixture.of(
            temp.resolve("s"),
            IntStream.range(0, 1_000).mapToObj(i -> "uid=u" + i + ",dc=x").toArray(String[]::new));
  }

  @Test
  void itReadsNoMoreThanThereIsRoomFor() throws IOException {
    Prefetch prefetch = store.directory.prefetch(() -> true);
    prefetch.signInIndex(new Pace(0));
    long index = prefetch.passedBytes();
    assertThat(index).isPositive();
    prefetch.namesAndEntries(index);
    assertThat(prefetch.passedBytes()).isEqualTo(index);
    prefetch.namesAndEntries(Long.MAX_VALUE);
    assertThat(prefetch.passedBytes())
        .isGreaterThan(index)
        .isLessThanOrEqualTo(store.directory.metrics().get("disk_bytes"));
  }
}
