package dev.ratchet.history;

import dev.ratchet.store.StoreClosedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB behind a {@link HistoryStore}. Its log is not synced, since the journal has whatever
 * a power cut takes from its end. Safe for any thread, also while it is closed.
 */
final class HistoryFiles implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 16 << 20;
  private static final long BLOCK_BYTES = 16 << 10;
  private static final int MAX_OPEN_FILES = 256;

  /**
   * Each flush overlaps all of its period, so each merge of flushes rewrites the whole level below.
   * That level is therefore about as large as they are together. See journal/cost-of-a-write.md.
   */
  private static final long FIRST_LEVEL_BYTES = 32 << 20;

  private static final int FLUSHES_TO_MERGE = 8;

  interface Writes {
    void addTo(WriteBatch batch) throws RocksDBException;
  }

  private interface Call<T> {
    T run() throws RocksDBException;
  }

  private final Options options;
  private final WriteOptions unsynced;
  private final RocksDB db;
  private final ReadWriteLock use = new ReentrantReadWriteLock();
  private boolean closed;
  private volatile boolean damaged;

  HistoryFiles(Path folder) throws IOException {
    RocksDB.loadLibrary();
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setLevel0FileNumCompactionTrigger(FLUSHES_TO_MERGE)
            .setMaxBytesForLevelBase(FIRST_LEVEL_BYTES)
            .setAllowFAllocate(false)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            .setCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(BLOCK_BYTES))
            .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
            .setKeepLogFileNum(1)
            .setStatsDumpPeriodSec(0);
    try {
      db = open(folder.toString());
    } catch (RocksDBException e) {
      options.close();
      throw new IOException(e.getMessage(), e);
    }
    unsynced = new WriteOptions();
  }

  /**
   * Files that a torn copy or a bad disk has damaged are given up, as other keepers have the same.
   */
  private RocksDB open(String path) throws RocksDBException {
    try {
      return RocksDB.open(options, path);
    } catch (RocksDBException e) {
      if (!isDamage(e) && !String.valueOf(e.getMessage()).contains("No such file")) {
        throw e;
      }
      destroy(path, String.valueOf(e.getMessage()));
      return RocksDB.open(options, path);
    }
  }

  private void destroy(String path, String why) throws RocksDBException {
    System.getLogger("dev.ratchet.history")
        .log(
            System.Logger.Level.WARNING,
            "fetching the history again, since its files cannot be read: " + why);
    RocksDB.destroyDB(path, options);
  }

  static void delete(Path folder) throws IOException {
    RocksDB.loadLibrary();
    try (Options defaults = new Options()) {
      RocksDB.destroyDB(folder.toString(), defaults);
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static boolean isDamage(RocksDBException e) {
    return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
  }

  void write(Writes writes) {
    var _ =
        whileOpen(() -> {
          try (WriteBatch batch = new WriteBatch()) {
            writes.addTo(batch);
            db.write(unsynced, batch);
            return true;
          }
        });
  }

  byte @Nullable [] get(byte[] key) {
    return whileOpen(() -> Optional.ofNullable(db.get(key))).orElse(null);
  }

  /**
   * Visits the keys and values in [from, to) until the visitor says false. Says whether it never
   * did.
   */
  boolean scan(byte[] from, byte[] to, boolean backwards, BiPredicate<byte[], byte[]> visitor) {
    return Arrays.compareUnsigned(from, to) >= 0
        || whileOpen(() -> {
          try (Slice lower = new Slice(from);
              Slice upper = new Slice(to);
              ReadOptions bounds =
                  new ReadOptions().setIterateLowerBound(lower).setIterateUpperBound(upper);
              RocksIterator at = db.newIterator(bounds)) {
            Runnable first = backwards ? at::seekToLast : at::seekToFirst;
            Runnable next = backwards ? at::prev : at::next;
            for (first.run(); at.isValid(); next.run()) {
              if (!visitor.test(at.key(), at.value())) {
                return false;
              }
            }
            at.status();
            return true;
          }
        });
  }

  void checkpoint(Path newFolder) {
    var _ =
        whileOpen(() -> {
          try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(newFolder.toString());
            return true;
          }
        });
  }

  long bytesBetween(byte[] from, byte[] to) {
    return whileOpen(() -> {
      try (Slice lower = new Slice(from);
          Slice upper = new Slice(to)) {
        return db.getApproximateSizes(
                List.of(new Range(lower, upper)),
                SizeApproximationFlag.INCLUDE_FILES,
                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
      }
    });
  }

  /** Frees the disk of keys that have been deleted. */
  void dropFilesBetween(byte[] from, byte[] to) {
    var _ =
        whileOpen(() -> {
          db.deleteFilesInRanges(db.getDefaultColumnFamily(), List.of(from, to), false);
          // That leaves each file that is new or has other keys too, which in a small store is all.
          db.compactRange(from, to);
          return true;
        });
  }

  private <T> T whileOpen(Call<T> call) {
    use.readLock().lock();
    try {
      if (closed) {
        throw new StoreClosedException();
      }
      return call.run();
    } catch (RocksDBException e) {
      if (isDamage(e)) {
        damaged = true;
      }
      throw new UncheckedIOException(
          new IOException("the history's files failed: " + e.getMessage(), e));
    } finally {
      use.readLock().unlock();
    }
  }

  boolean isDamaged() {
    return damaged;
  }

  @Override
  public void close() throws IOException {
    use.writeLock().lock();
    try (options;
        unsynced) {
      if (!closed) {
        closed = true;
        String path = db.getName();
        db.close();
        if (damaged) {
          destroy(path, "a checksum is wrong");
        }
      }
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      use.writeLock().unlock();
    }
  }
}
