package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Types;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Brings what sign-ins will read into the page cache. A disk gives a megabyte in order for the
 * price of a few single blocks, and a catch-up does not empty that cache as it does the store's.
 */
public final class Prefetch {
  private static final int SLICE_BYTES = 512 << 10;

  private final PublishedState published;
  private final CachedStore store;
  private final BooleanSupplier wanted;
  private long passedBytes;

  /** Each call ends early once {@code wanted} is false. */
  public Prefetch(PublishedState published, BooleanSupplier wanted) {
    this.published = published;
    this.store = published.store();
    this.wanted = wanted;
  }

  /** If not, the store fills its own cache once it serves. */
  public boolean isNeeded() {
    return !CacheWarmer.fits(published, store.cacheBytes());
  }

  /** A large store opens a table only at its first use. */
  public void tableIndexes(Pace pace) {
    store
        .database()
        .base()
        .openTables(() -> {
          pace.rest();
          return wanted.getAsBoolean();
        });
  }

  /** The index of uid, without which a cold sign-in waits for the disk twice. */
  public void signInIndex(Pace pace) throws IOException {
    if (published.catalog().ready(Types.UID, false) instanceof Index index) {
      load(
          store
              .database()
              .base()
              .tables(Family.INDEX, Keys.index(index.number()), Keys.index(index.number() + 1)),
          Long.MAX_VALUE,
          pace);
    }
  }

  /**
   * As much as fits in {@code roomBytes} beside what went before. Clients keep half of the disk.
   */
  public void namesAndEntries(long roomBytes) throws IOException {
    for (Family family : List.of(Family.NAMES, Family.ENTRIES)) {
      load(
          store.database().base().tables(family, Database.NONE, Keys.number(-1)),
          roomBytes,
          new Pace(1));
    }
  }

  /** How much of the files it has seen to, whether or not that was in memory already. */
  public long passedBytes() {
    return passedBytes;
  }

  private void load(List<Path> tables, long roomBytes, Pace pace) throws IOException {
    for (Path table : tables) {
      try (FileChannel file = FileChannel.open(table)) {
        for (long at = 0, size = file.size(); at < size; at += SLICE_BYTES) {
          long length = Math.min(SLICE_BYTES, size - at);
          if (passedBytes + length > roomBytes || !wanted.getAsBoolean()) {
            return;
          }
          load(file, at, length);
          passedBytes += length;
          pace.rest();
        }
      } catch (NoSuchFileException compacted) {
        // Its successor has just been written, and so is in memory.
      }
    }
  }

  /** A plain read would copy the bytes, and let the kernel queue megabytes ahead of clients. */
  private static void load(FileChannel file, long at, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment slice = file.map(FileChannel.MapMode.READ_ONLY, at, length, arena);
      if (!slice.isLoaded()) {
        slice.load();
      }
    }
  }
}
