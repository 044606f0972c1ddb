package dev.ratchet.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class FlushTest {
  @TempDir Path temp;

  /** As when a merge saves its list of layers while a fold's writes are being flushed. */
  @Test
  void aFlushThatOverlapsAnotherStillWaitsForItsOwnWrites() throws RocksDBException {
    try (BaseTables base = new BaseTables(temp, true, 1 << 20, 1 << 20, 0)) {
      base.compactTo(LevelShape.USUAL);
      AtomicBoolean ended = new AtomicBoolean();
      var other =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 0; !ended.get(); i++) {
                  writeAndFlush(
                      base, List.of(Family.ENTRIES, Family.NAMES, Family.INDEX).get(i % 3), i);
                }
              },
              Thread.ofPlatform().daemon()::start);
      try {
        for (int i = 0; i < 200; i++) {
          writeAndFlush(base, Family.META, i);
          assertThat(base.unflushedBuffers(Family.META)).isZero();
        }
      } finally {
        ended.set(true);
        other.join();
      }
    }
  }

  private static void writeAndFlush(BaseTables base, Family family, int number) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.put(family, Keys.number(number), Keys.number(number));
    base.write(batch);
    base.flush();
  }
}
