package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.LayerStack;
import java.time.Duration;

/**
 * Bounds what a restart must apply again from the journal, since the store keeps no log of its own.
 */
final class Flusher {
  /** A cold process replays these while it finds its site. */
  private static final long MAX_UNFLUSHED_CHANGES = 8_000;

  /** Every flush leaves a layer to merge, so a flood of writes must not cause too many. */
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(3);

  private static final Duration MAX_INTERVAL = Duration.ofSeconds(10);

  private final PublishedState published;
  private long lastFlushNanos = System.nanoTime();
  private long flushedBaseUsn;

  Flusher(PublishedState published) {
    this.published = published;
    flushedBaseUsn = published.layers().baseUsn();
  }

  void flushIfDue(boolean serving) {
    LayerStack layers = published.layers();
    long unflushed = published.appliedUsn - layers.durableUsn();
    long baseUsn = layers.baseUsn();
    Duration wait = serving && unflushed >= MAX_UNFLUSHED_CHANGES ? MIN_INTERVAL : MAX_INTERVAL;
    if (layers.needsFlush()
        || ((unflushed > 0 || baseUsn > flushedBaseUsn)
            && System.nanoTime() - lastFlushNanos >= wait.toNanos())) {
      layers.flush();
      flushedBaseUsn = baseUsn;
      lastFlushNanos = System.nanoTime();
    }
    layers.folder().deleteUnused();
  }
}
