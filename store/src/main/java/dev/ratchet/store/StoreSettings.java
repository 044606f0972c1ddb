package dev.ratchet.store;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * The store's memory, all of it outside the heap and taken only as it is needed, and its clock.
 *
 * @param writeBufferBytes for each of the four column families
 * @param portionBytes how much of a backlog is on the heap at a time
 * @param purgeHorizon no tombstone that arrived in this second or later is purged, however old
 */
public record StoreSettings(
    long entryCacheBytes,
    long blockCacheBytes,
    long writeBufferBytes,
    long portionBytes,
    Duration tombstoneLifetime,
    InstantSource clock,
    LongSupplier purgeHorizon) {
  private static final long MIB = 1 << 20;

  /** For a store that has no other servers to mind. */
  public StoreSettings(
      long entryCacheBytes,
      long blockCacheBytes,
      long writeBufferBytes,
      long portionBytes,
      Duration tombstoneLifetime,
      InstantSource clock) {
    this(
        entryCacheBytes,
        blockCacheBytes,
        writeBufferBytes,
        portionBytes,
        tombstoneLifetime,
        clock,
        () -> Long.MAX_VALUE);
  }

  public static StoreSettings forMemory(long bytes) {
    long total = Math.max(bytes, 32 * MIB);
    long writeBuffer = Math.clamp(total / 16, 8 * MIB, 128 * MIB);
    long blocks = Math.min(total / 10, 512 * MIB);
    return new StoreSettings(
        total - blocks - 2 * writeBuffer,
        blocks,
        writeBuffer,
        Math.min(Runtime.getRuntime().maxMemory() / 8, 512 * MIB),
        Duration.ofDays(180),
        InstantSource.system());
  }

  /** A memory table is sealed at this size. */
  public long tableBytes() {
    return Math.clamp(portionBytes / 4, MIB / 8, 32 * MIB);
  }

  public StoreSettings withPortionBytes(long bytes) {
    return new StoreSettings(
        entryCacheBytes,
        blockCacheBytes,
        writeBufferBytes,
        bytes,
        tombstoneLifetime,
        clock,
        purgeHorizon);
  }

  public StoreSettings withClock(InstantSource newClock) {
    return new StoreSettings(
        entryCacheBytes,
        blockCacheBytes,
        writeBufferBytes,
        portionBytes,
        tombstoneLifetime,
        newClock,
        purgeHorizon);
  }

  public StoreSettings withTombstoneLifetime(Duration retention) {
    return new StoreSettings(
        entryCacheBytes,
        blockCacheBytes,
        writeBufferBytes,
        portionBytes,
        retention,
        clock,
        purgeHorizon);
  }

  public StoreSettings withPurgeHorizon(LongSupplier seconds) {
    return new StoreSettings(
        entryCacheBytes,
        blockCacheBytes,
        writeBufferBytes,
        portionBytes,
        tombstoneLifetime,
        clock,
        seconds);
  }
}
