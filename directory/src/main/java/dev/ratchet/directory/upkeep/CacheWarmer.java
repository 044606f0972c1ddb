package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.Warming;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Loads what a sign-in reads into the cache. Clients return to a server over some seconds, so the
 * sweeps run side by side, on the cores that are free until then. Their threads have the lowest
 * priority, and so need no rests.
 */
public final class CacheWarmer {
  private static final long MIN_CACHE_BYTES_AN_ENTRY = 400;
  private static final long MIN_CACHE_BYTES_A_PACKED_ENTRY = 200;
  private static final int ENTRY_SWEEPS = 3;

  private final PublishedState published;
  private final ThreadPoolExecutor publisher =
      new ThreadPoolExecutor(
          1,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedTransferQueue<>(),
          Thread.ofPlatform().name("store-publish").daemon().factory());

  private CacheWarmer(PublishedState published) {
    this.published = published;
    publisher.allowCoreThreadTimeOut(true);
    // If a sweep started the thread, it would pass on its low priority.
    publisher.prestartCoreThread();
  }

  /** It always loads the terms of uid, and the rest only if a useful part of it fits. */
  static void start(PublishedState published, long cacheBytes) {
    CacheWarmer warmer = new CacheWarmer(published);
    warmer.sweep(warming -> {
      warming.packIfCrowded(published.entries());
      if (published.entries() * MIN_CACHE_BYTES_A_PACKED_ENTRY <= cacheBytes) {
        warmer.sweepEntries();
      }
    });
    warmer.sweep(warming -> {
      warmer.terms(warming, Types.UID);
      if (fits(published, cacheBytes)) {
        warming.names();
        warmer.terms(warming, Types.MAIL);
      }
    });
  }

  private void sweepEntries() {
    // An import's IDs have no gaps, and the last sweep takes all others.
    long share = published.entries() / ENTRY_SWEEPS;
    for (int i = 0; i < ENTRY_SWEEPS; i++) {
      long from = i * share;
      long to = i == ENTRY_SWEEPS - 1 ? Long.MAX_VALUE : from + share;
      sweep(warming -> warming.entries(from, to));
    }
  }

  public static boolean fits(PublishedState published, long cacheBytes) {
    return published.entries() * MIN_CACHE_BYTES_AN_ENTRY <= cacheBytes;
  }

  private void sweep(Consumer<Warming> work) {
    Thread.ofPlatform()
        .name("store-warm")
        .daemon()
        .start(() -> {
          try {
            work.accept(new Warming(published.store(), publisher));
          } catch (StoreClosedException e) {
            // The run has ended.
          } catch (RuntimeException e) {
            System.getLogger("dev.ratchet.directory")
                .log(System.Logger.Level.WARNING, "could not fill the cache ahead of reads", e);
          }
        });
  }

  private void terms(Warming warming, AttributeType type) {
    Index index = published.catalog().ready(type, false);
    if (index != null) {
      warming.terms(index.number());
    }
  }
}
