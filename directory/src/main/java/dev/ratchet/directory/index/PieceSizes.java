package dev.ratchet.directory.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValue;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * How long the substring lists are, roughly. A sample costs as much as using the list, so it is
 * kept for a while. The size on disk would mislead: the lists that hold everyone compress to
 * nothing.
 */
final class PieceSizes {
  private static final int SAMPLED_RANGES = 2;
  private static final int MAX_KEPT = 30_000;
  private static final Duration KEPT_FOR = Duration.ofMinutes(10);

  private final Cache<ByteBuffer, Integer> samples =
      Caffeine.newBuilder()
          .maximumSize(MAX_KEPT)
          .expireAfterWrite(KEPT_FOR)
          .executor(Runnable::run)
          .build();

  /** It reads outside the cache's locks, so that nobody waits for another's read of the disk. */
  int bytesARange(Database database, byte[] prefix) {
    Integer bytes = samples.getIfPresent(ByteBuffer.wrap(prefix));
    if (bytes == null) {
      byte[] end = Keys.after(prefix);
      bytes =
          Math.max(
              sample(visitor -> database.base().scan(Family.INDEX, prefix, end, visitor)),
              database.above(levels ->
                  sample(visitor -> levels.largest().scan(Family.INDEX, prefix, end, visitor))));
      samples.put(ByteBuffer.wrap(prefix), bytes);
    }
    return bytes;
  }

  private static int sample(Consumer<KeyValue.Visitor> scan) {
    Ids lengths = new Ids();
    scan.accept(at -> lengths.add(at.value().length).size() < SAMPLED_RANGES);
    return (int) Arrays.stream(lengths.toArray()).sum() / SAMPLED_RANGES;
  }
}
