package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.LevelShape;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts compaction, and fits it to the store's size and the rate of changes. */
final class Compacting {
  /** A read may have to visit each file that has not been compacted. */
  private static final int MAX_FILES_IN_CATCH_UP = 128;

  private static final long SMALL_STORE_ENTRIES = 3_000_000;
  private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Changes a second. A flood ends at half of this. */
  private static final long FLOOD_RATE = 8000;

  private final PublishedState published;
  private volatile @Nullable LevelShape shape;
  private long reviewedNanos;
  private long reviewedUsn;

  Compacting(PublishedState published) {
    this.published = published;
  }

  @Nullable LevelShape shape() {
    return shape;
  }

  void review(boolean serving, long nowNanos) {
    Database database = published.store().database();
    boolean due =
        shape == null
            ? serving || database.base().newFiles(Family.ENTRIES) >= MAX_FILES_IN_CATCH_UP
            : nowNanos - reviewedNanos >= REVIEW_NANOS;
    if (!due) {
      return;
    }
    LevelShape fitting =
        shape != null && isFlood(nowNanos)
            ? LevelShape.FLOOD
            : published.entries() <= SMALL_STORE_ENTRIES
                ? LevelShape.SMALL_STORE
                : LevelShape.USUAL;
    if (fitting != shape) {
      database.base().compactTo(fitting);
      shape = fitting;
    }
    reviewedNanos = nowNanos;
    reviewedUsn = published.appliedUsn();
  }

  private boolean isFlood(long nowNanos) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(nowNanos - reviewedNanos);
    long rate = (published.appliedUsn() - reviewedUsn) / seconds;
    return rate > (shape == LevelShape.FLOOD ? FLOOD_RATE / 2 : FLOOD_RATE);
  }
}
