package dev.ratchet.directory.index;

import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long the substring lists are, roughly. A sample costs as much as using the list, so it is
 * kept for a while. The size on disk would mislead: the lists that hold everyone compress to
 * nothing.
 */
final class PieceSizes {
  private static final int SAMPLED_RANGES = 2;
  private static final int MAX_KEPT = 30_000;
  private static final long KEPT_NANOS = 600_000_000_000L;

  private record Sample(int bytes, long nanos) {}

  private final Map<ByteBuffer, Sample> samples = new ConcurrentHashMap<>();

  int bytesARange(Database database, byte[] prefix) {
    long now = System.nanoTime();
    Sample sample = samples.get(ByteBuffer.wrap(prefix));
    if (sample == null || now - sample.nanos > KEPT_NANOS) {
      Ids lengths = new Ids();
      database.scan(
          Family.INDEX,
          prefix,
          Keys.after(prefix),
          at -> lengths.add(at.value(new byte[1])).size() < SAMPLED_RANGES);
      sample = new Sample((int) Arrays.stream(lengths.toArray()).sum() / SAMPLED_RANGES, now);
      if (samples.size() >= MAX_KEPT) {
        samples.clear();
      }
      samples.put(ByteBuffer.wrap(prefix), sample);
    }
    return sample.bytes;
  }
}
