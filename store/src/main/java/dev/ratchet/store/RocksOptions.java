package dev.ratchet.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;

/** RocksDB's options, and the native objects that they hold. */
final class RocksOptions implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** A positive level selects the high-compression LZ4, which is several times slower. */
  private static final int FAST_LZ4 = -1;

  private static final int BLOCK_BYTES = 4096;
  private static final int DICTIONARY_BYTES = 16 << 10;
  private static final int TRAINING_BYTES = 512 << 10;

  /** What a compaction buffers for its dictionary is pinned in the block cache. */
  private static final long DICTIONARY_BUFFER_BYTES = MIB;

  /** A filter's share of a write buffer. Each flush clears new ones while writes wait. */
  private static final double BUFFER_FILTER = 0.003;

  /**
   * Flushes and compactions together, so that the journal's syncs meet no burst of their writes.
   */
  private static final long SERVING_BYTES_PER_SECOND = 96 * MIB;

  private static final long CATCH_UP_BYTES_PER_SECOND = 4096 * MIB;

  /**
   * Any limit has that effect. Reading every table's index takes a large store most of a second.
   * The option {@code open_files_async} would hang a close if a table were missing.
   */
  private static final int OPEN_TABLES_ON_FIRST_USE = 1 << 20;

  private static final long REFILL_MICROS = 10_000;

  static {
    RocksDB.loadLibrary();
  }

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final long writeBufferBytes;
  private final boolean large;
  private final Cache blocks;
  private final RateLimiter fileWrites =
      own(new RateLimiter(CATCH_UP_BYTES_PER_SECOND, REFILL_MICROS));

  /**
   * A {@code large} store spends time on each read of its files, so that more of them fit in
   * memory.
   */
  RocksOptions(long blockCacheBytes, long writeBufferBytes, boolean large) {
    this.large = large;
    this.writeBufferBytes = writeBufferBytes;
    blocks = own(new HyperClockCache(blockCacheBytes, 0, -1, false));
  }

  DBOptions database(boolean create) {
    int cores = Runtime.getRuntime().availableProcessors();
    // Each table's CRC goes into the manifest, so that a copy can be checked as its bytes pass.
    Properties withoutSetter = new Properties();
    withoutSetter.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    return own(DBOptions.getDBOptionsFromProps(withoutSetter))
        .setCreateIfMissing(create)
        .setCreateMissingColumnFamilies(create)
        .setErrorIfExists(create)
        // There is no write-ahead log, so only this keeps the applied USN true of every family.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setAvoidUnnecessaryBlockingIO(true)
        .setAllowConcurrentMemtableWrite(false)
        .setAllowFAllocate(false)
        .setBytesPerSync(MIB)
        .setRateLimiter(fileWrites)
        .setMaxBackgroundFlushes(1)
        .setMaxBackgroundCompactions(Math.clamp(cores / 2, 1, 4))
        .setMaxOpenFiles(large ? OPEN_TABLES_ON_FIRST_USE : -1)
        .setMaxFileOpeningThreads(Math.min(cores, 8))
        .setSkipStatsUpdateOnDbOpen(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2);
  }

  void paceFileWrites() {
    fileWrites.setBytesPerSecond(SERVING_BYTES_PER_SECOND);
  }

  ColumnFamilyOptions family(Family family) {
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setBlockCache(blocks)
            .setBlockSize(BLOCK_BYTES)
            .setIndexBlockRestartInterval(8);
    ColumnFamilyOptions options =
        own(family == Family.ENTRIES ? withDictionary() : new ColumnFamilyOptions())
            .setMergeOperator(own(new StringAppendOperator("")))
            .setWriteBufferSize(writeBufferBytes)
            .setArenaBlockSize(256 << 10)
            .setMaxWriteBufferNumber(3)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            // Until BaseTables.compactTo. Writes never wait for the debt that a catch-up
            // leaves.
            .setDisableAutoCompactions(true)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setLevel0SlowdownWritesTrigger(500)
            .setLevel0StopWritesTrigger(1000);
    switch (family) {
      case META -> {}
      case ENTRIES -> {
        table.setFilterPolicy(own(new BloomFilter(10)));
        options.setOptimizeFiltersForHits(true);
        if (large) {
          // Half of the cost of unpacking a block is for loading the dictionary.
          table.setBlockSize(2 * BLOCK_BYTES);
        }
        options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(BUFFER_FILTER);
      }
      case NAMES -> {
        table.setFilterPolicy(own(new BloomFilter(10)));
        options
            .useFixedLengthPrefixExtractor(Long.BYTES)
            .setMemtablePrefixBloomSizeRatio(BUFFER_FILTER);
        options.setMemtableWholeKeyFiltering(true);
      }
      case INDEX ->
          options
              .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
              .setBottommostCompressionOptions(
                  own(new CompressionOptions()).setLevel(1).setEnabled(true));
    }
    return options.setTableFormatConfig(table);
  }

  /** Options for files that are written outside the database and then moved into it. */
  Options file(Family family) {
    return own(new Options(database(false), family(family)));
  }

  /** Entries repeat each other's attribute names, which a block alone is too small to gain from. */
  private ColumnFamilyOptions withDictionary() {
    Properties withoutSetter = new Properties();
    withoutSetter.setProperty(
        "bottommost_compression_opts",
        "{enabled=true;max_dict_bytes="
            + DICTIONARY_BYTES
            + ";max_dict_buffer_bytes="
            + DICTIONARY_BUFFER_BYTES
            + (large ? ";level=1;zstd_max_train_bytes=" + TRAINING_BYTES : ";level=" + FAST_LZ4)
            + "}");
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(withoutSetter)
        .setBottommostCompressionType(
            large ? CompressionType.ZSTD_COMPRESSION : CompressionType.LZ4_COMPRESSION);
  }

  private synchronized <T extends AbstractNativeReference> T own(T resource) {
    owned.add(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
