package dev.ratchet.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ByteCacheTest {
  private static final byte[] KEY = {1};

  @AutoClose final ByteCache cache = new ByteCache(512 << 10, 256 << 10);

  @Test
  void aReadThatOverlapsAWriteIsNotKept() {
    cache.get(
        0,
        KEY,
        _ -> {
          ByteCache.Writes writes = cache.new Writes();
          writes.begin(0, KEY);
          writes.end();
          return new byte[] {1};
        });

    assertThat(cache.get(0, KEY, _ -> new byte[] {2})).containsExactly(2);
    assertThat(cache.get(0, KEY, _ -> new byte[] {3})).containsExactly(2);
  }

  @Test
  void aValueIsFinishedOnce() {
    cache.get(0, KEY, _ -> new byte[] {1});

    assertThat(cache.peek(0, KEY, _ -> new byte[] {2})).containsExactly(2);
    assertThat(cache.peek(0, KEY)).containsExactly(2);
  }

  @Test
  void aValueThatAWriteOvertakesWhileItIsFinishedIsNotKept() {
    cache.get(0, KEY, _ -> new byte[] {1});

    cache.peek(
        0,
        KEY,
        _ -> {
          ByteCache.Writes writes = cache.new Writes();
          writes.begin(0, KEY);
          writes.keep(0, KEY, () -> new byte[] {3});
          writes.end();
          return new byte[] {2};
        });

    assertThat(cache.peek(0, KEY)).containsExactly(3);
  }

  @Test
  void givesRightValuesWhileItOverflowsAndKeepsWhatIsBusy() {
    Random random = new Random(1);
    int[] busyLoads = {0};
    for (int i = 0; i < 100_000; i++) {
      int number = random.nextInt(3000);
      byte[] value = new byte[number % 700];
      Arrays.fill(value, (byte) number);
      assertThat(Arrays.equals(cache.get(1, Keys.number(number), _ -> value), value)).isTrue();
      cache.get(0, KEY, _ -> new byte[++busyLoads[0]]);
    }

    assertThat(busyLoads[0]).isLessThan(10);
  }

  @Test
  void entriesPushNoTermOut() {
    cache.get(CachedStore.TERM, KEY, _ -> KEY);
    for (int id = 0; id < 10_000; id++) {
      cache.get(CachedStore.ENTRY, Keys.number(id), _ -> new byte[700]);
    }
    assertThat(cache.peek(CachedStore.ENTRY, Keys.number(0))).isNull();
    assertThat(cache.peek(CachedStore.TERM, KEY)).isEqualTo(KEY);
  }

  @Test
  void aReaderNeverGetsBytesThatAreBeingOverwritten() {
    List<CompletableFuture<Boolean>> readers =
        IntStream.range(0, 4)
            .mapToObj(seed ->
                CompletableFuture.supplyAsync(() -> readsRight(seed), Thread.ofPlatform()::start))
            .toList();

    assertThat(readers).allMatch(CompletableFuture::join);
  }

  private boolean readsRight(int seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 300_000; i++) {
      int number = random.nextInt(200);
      byte[] value = new byte[1000 + 10 * number];
      Arrays.fill(value, (byte) number);
      if (!Arrays.equals(cache.get(1, Keys.number(number), _ -> value), value)) {
        return false;
      }
    }
    return true;
  }
}
