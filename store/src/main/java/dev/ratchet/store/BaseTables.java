package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Invariant;
import dev.ratchet.store.layer.DamagedLayerException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB without its write-ahead log. No native object outlives a call, and closing waits for
 * calls in progress, so a late caller gets an exception and not a crash.
 */
public final class BaseTables implements AutoCloseable {

  /** Above this the files outgrow the page cache of a small machine. */
  private static final long LARGE_ENTRIES = 10_000_000;

  private static final int FILE_BYTES_AN_ENTRY = 300;
  private static final ThreadLocal<byte[]> VALUE_BUFFER =
      ThreadLocal.withInitial(() -> new byte[16 << 10]);
  private static final ThreadLocal<long[]> LAST_ENTRY = ThreadLocal.withInitial(() -> new long[1]);

  /** Entries that are at most this far apart on average need a tenth of the blocks or more. */
  private static final long DENSE_GAP = 128;

  /** A seek costs about as much as this many steps. */
  private static final long SEEK_GAP = 8;

  private static final int MANY_IDS = 4096;

  private static final long READ_AHEAD_BYTES = 256 << 10;

  /** Ends the name of a table file that format 3 had not moved in yet. */
  private static final String PARTIAL = ".partial";

  private final RocksOptions tuning;
  private final RocksDB db;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final WriteOptions unlogged;
  private final ReadOptions caching;
  private final ReadOptions passing;
  private final ReadOptions samePrefix;
  private final ReadOptions samePrefixInMemory;
  private final AtomicInteger calls = new AtomicInteger();
  private final Path directory;
  private volatile boolean closed;
  private volatile Consumer<Exception> damageListener = _ -> {};

  private record AtIterator(RocksIterator iterator) implements KeyValue {
    @Override
    public byte[] key() {
      return iterator.key();
    }

    @Override
    public int key(byte[] into) {
      return iterator.key(into);
    }

    @Override
    public byte[] value() {
      return iterator.value();
    }
  }

  interface Call<T extends @Nullable Object> {
    T run() throws RocksDBException, IOException;
  }

  /** {@code entries} is an estimate, which decides how new files are compressed. */
  public BaseTables(
      Path directory, boolean create, long blockCacheBytes, long writeBufferBytes, long entries)
      throws RocksDBException {
    this.directory = directory;
    tuning = new RocksOptions(blockCacheBytes, writeBufferBytes, entries > LARGE_ENTRIES);
    List<ColumnFamilyDescriptor> families = new ArrayList<>();
    for (Family family : Family.values()) {
      families.add(
          new ColumnFamilyDescriptor(family.storedName.getBytes(UTF_8), tuning.family(family)));
    }
    try {
      db = RocksDB.open(tuning.database(create), directory.toString(), families, handles);
    } catch (RocksDBException e) {
      tuning.close();
      throw e;
    }
    for (Family family : Family.values()) {
      Invariant.check(
          handle(family).getID() == family.id, "the column families have their usual IDs");
    }
    unlogged = new WriteOptions().setDisableWAL(true);
    caching = new ReadOptions();
    passing = new ReadOptions().setFillCache(false);
    samePrefix = new ReadOptions().setPrefixSameAsStart(true);
    samePrefixInMemory = new ReadOptions(samePrefix).setReadTier(ReadTier.BLOCK_CACHE_TIER);
    try (DirectoryStream<Path> left = Files.newDirectoryStream(directory, "*" + PARTIAL)) {
      for (Path file : left) {
        // One that a crash left may be a second name of a file in use, and must not be overwritten.
        Files.delete(file);
      }
      for (LiveFileMetaData table : liveTables()) {
        var _ = StoreCheck.wholeFile(directory, table.fileName(), table.size());
      }
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  /** Going by the size of the files, since the count can be read only once they are open. */
  public static long estimateEntries(Path directory) {
    long bytes = 0;
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      bytes += StoreCheck.isLayer(file.toPath()) ? 0 : file.length();
    }
    return bytes / FILE_BYTES_AN_ENTRY;
  }

  public byte[] get(Family family, byte[] key) {
    ReadLimit.requireDisk();
    ReadLimit limit = ReadLimit.current();
    ReadOptions options = family == Family.ENTRIES && isFarFromLast(key) ? passing : caching;
    return call(() ->
        limit == ReadLimit.NONE
            ? orNone(db.get(handle(family), options, key))
            : getSmall(family, options, key));
  }

  /** Entries have a cache of their own, so a block of them is kept only for its neighbours. */
  private static boolean isFarFromLast(byte[] key) {
    long[] last = LAST_ENTRY.get();
    long gap = Math.abs(Keys.lastNumber(key) - last[0]);
    last[0] = Keys.lastNumber(key);
    return gap > SEEK_GAP;
  }

  /** The length of a value, or 0. It takes no room on the heap. */
  public int length(Family family, byte[] key) {
    ReadLimit.requireDisk();
    return Math.max(0, call(() -> db.get(handle(family), key, Database.NONE)));
  }

  private byte[] getSmall(Family family, ReadOptions options, byte[] key) throws RocksDBException {
    byte[] start = VALUE_BUFFER.get();
    int length = db.get(handle(family), options, key, start);
    if (length > ReadLimit.SMALL_RECORD_BYTES) {
      throw new ReadLimit.Exceeded();
    }
    return length > start.length
        ? orNone(db.get(handle(family), key))
        : length == RocksDB.NOT_FOUND ? Database.NONE : Arrays.copyOf(start, length);
  }

  /** Visits the keys in [from, to). */
  public void scan(Family family, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    scan(family, from, to, true, visitor);
  }

  /** Like {@link #scan}, for blocks that are not worth caching. */
  public void sweep(Family family, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    scan(family, from, to, false, visitor);
  }

  private void scan(
      Family family, byte[] from, byte[] to, boolean cache, KeyValue.Visitor visitor) {
    call(() -> {
      try (Slice bound = new Slice(to);
          ReadOptions options = upTo(bound, cache)) {
        return visit(family, options, from, visitor);
      }
    });
  }

  /**
   * Visits the keys of {@link Family#NAMES}, from {@code from}, that share its first eight bytes.
   */
  public void scanNames(byte[] from, KeyValue.Visitor visitor) {
    ReadOptions options =
        ReadLimit.current() == ReadLimit.MEMORY_ONLY ? samePrefixInMemory : samePrefix;
    call(() -> visit(Family.NAMES, options, from, visitor));
  }

  /**
   * The records of entries with ascending IDs, or of the first that fill {@code aboutBytes}. Where
   * they lie close together the files are read through, which a disk does many times faster than it
   * fetches the blocks one by one.
   */
  public List<byte[]> records(long[] ids, long aboutBytes) {
    if (ids.length < DENSE_GAP || ids[ids.length - 1] - ids[0] > DENSE_GAP * ids.length) {
      List<byte[]> records = new ArrayList<>(ids.length);
      for (long bytes = 0; records.size() < ids.length && bytes < aboutBytes; ) {
        records.add(get(Family.ENTRIES, Keys.number(ids[records.size()])));
        bytes += records.getLast().length;
      }
      return records;
    }
    return call(() -> {
      try (Slice bound = new Slice(Keys.number(ids[ids.length - 1] + 1));
          ReadOptions options =
              new ReadOptions()
                  .setIterateUpperBound(bound)
                  .setFillCache(false)
                  .setReadaheadSize(READ_AHEAD_BYTES);
          RocksIterator at = db.newIterator(handle(Family.ENTRIES), options)) {
        return records(ids, aboutBytes, at);
      }
    });
  }

  private static List<byte[]> records(long[] ids, long aboutBytes, RocksIterator at)
      throws RocksDBException {
    List<byte[]> records = new ArrayList<>(ids.length);
    byte[] key = new byte[Long.BYTES];
    long standing = -SEEK_GAP;
    for (long bytes = 0; records.size() < ids.length && bytes < aboutBytes; ) {
      long id = ids[records.size()];
      while (standing < id) {
        if (id - standing >= SEEK_GAP) {
          at.seek(Keys.number(id));
        } else {
          at.next();
        }
        if (at.isValid()) {
          at.key(key);
          standing = Keys.lastNumber(key);
        } else {
          at.status();
          standing = Long.MAX_VALUE;
        }
      }
      records.add(standing == id ? at.value() : Database.NONE);
      bytes += records.getLast().length;
    }
    return records;
  }

  /** Several times quicker than {@link #get} for each, since the filters' misses overlap. */
  public List<byte[]> getAll(Family family, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<ColumnFamilyHandle> families = Collections.nCopies(keys.size(), handle(family));
    return call(() -> db.multiGetAsList(families, keys)).stream().map(BaseTables::orNone).toList();
  }

  /**
   * Those of the IDs that some name has as its parent. The prefix filter answers for most of a few.
   * Among many, each seek passes all the ascending IDs up to the next parent.
   */
  public long[] parentsAmong(long... ids) {
    return call(() -> {
      Ids parents = new Ids();
      try (ReadOptions inOrder =
              ids.length < MANY_IDS ? null : new ReadOptions().setTotalOrderSeek(true);
          RocksIterator at =
              db.newIterator(handle(Family.NAMES), inOrder == null ? samePrefix : inOrder)) {
        long sought = Long.MAX_VALUE;
        long nextParent = -1;
        for (long id : ids) {
          if (inOrder == null || id < sought || Long.compareUnsigned(nextParent, id) < 0) {
            sought = id;
            at.seek(Keys.number(id));
            at.status();
            nextParent = at.isValid() ? Keys.numberAt(at.key(), 0) : -1;
          }
          if (nextParent == id) {
            parents.add(id);
          }
        }
      }
      return parents.toArray();
    });
  }

  private boolean visit(Family family, ReadOptions options, byte[] from, KeyValue.Visitor visitor)
      throws RocksDBException {

    try (RocksIterator at = db.newIterator(handle(family), options)) {
      at.seek(from);
      for (KeyValue position = new AtIterator(at); at.isValid() && visitor.visit(position); ) {
        if (closed) {
          throw new StoreClosedException();
        }
        at.next();
      }
      at.status();
      return true;
    }
  }

  /** The highest key in [from, to), or {@link Database#NONE}. */
  public byte[] lastKey(Family family, byte[] from, byte[] to) {
    return call(() -> {
      try (Slice bound = new Slice(to);
          ReadOptions options = upTo(bound, true);
          RocksIterator at = db.newIterator(handle(family), options)) {
        at.seekToLast();
        at.status();
        return at.isValid() && Arrays.compareUnsigned(at.key(), from) >= 0
            ? at.key()
            : Database.NONE;
      }
    });
  }

  private static ReadOptions upTo(Slice bound, boolean cache) {
    ReadOptions options =
        new ReadOptions().setIterateUpperBound(bound).setTotalOrderSeek(true).setFillCache(cache);
    return ReadLimit.current() == ReadLimit.MEMORY_ONLY
        ? options.setReadTier(ReadTier.BLOCK_CACHE_TIER)
        : options;
  }

  /** About how many bytes of files the keys in [from, to) take. */
  public long bytesBetween(Family family, byte[] from, byte[] to) {
    return call(() -> {
      try (Slice start = new Slice(from);
          Slice limit = new Slice(to)) {
        return db.getApproximateSizes(
                handle(family),
                List.of(new Range(start, limit)),
                SizeApproximationFlag.INCLUDE_FILES,
                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
      }
    });
  }

  /** How many flushed files wait for compaction. */
  public int newFiles(Family family) {
    return call(
        () -> Integer.parseInt(db.getProperty(handle(family), "rocksdb.num-files-at-level0")));
  }

  public long property(Family family, String name) {
    return call(() -> db.getLongProperty(handle(family), name));
  }

  /**
   * All of the batch becomes visible at one instant, and durable in one flush. It touches no file,
   * so it fails only if a flush or a compaction has. RocksDB then takes no write until it is opened
   * again, unless the disk was merely full.
   */
  public void write(KeyValueBatch batch) {
    call(() -> {
      try (WriteBatch encoded = new WriteBatch(batch.encode())) {
        db.write(unlogged, encoded);
        return true;
      } catch (RocksDBException e) {
        if (!closed && !StoreCheck.isDamage(e) && !StoreCheck.isFullDisk(e)) {
          report(failure(e));
        }
        throw e;
      }
    });
  }

  /** A database opens with compaction off, so that a catch-up has the cores to itself. */
  public void compactTo(LevelShape shape) {
    call(() -> {
      db.setOptions(handle(Family.ENTRIES), shape.options());
      db.setOptions(handle(Family.INDEX), shape.options());
      tuning.paceFileWrites();
      db.enableAutoCompaction(handles);
      return true;
    });
  }

  /**
   * Makes all that was written before the call durable. RocksDB's atomic flush is only sure to wait
   * for the oldest flush that is under way, which may be another thread's. So it is repeated for
   * each that can still lie before this one.
   */
  public void flush() {
    awaitAFlush();
    for (long left = unflushedBuffers(); left > 0 && unflushedBuffers() > 0; left--) {
      awaitAFlush();
    }
  }

  private void awaitAFlush() {
    call(() -> {
      try (FlushOptions options =
          new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
        db.flush(options, handles);
        return true;
      }
    });
  }

  private long unflushedBuffers() {
    return Arrays.stream(Family.values()).mapToLong(this::unflushedBuffers).sum();
  }

  /** The write buffers that take no more writes, and are not in files yet. */
  long unflushedBuffers(Family family) {
    return property(family, "rocksdb.num-immutable-mem-table");
  }

  /** Flushes, and links the files into a new directory. */
  public void checkpoint(Path target) {
    call(() -> {
      try (Checkpoint checkpoint = Checkpoint.create(db)) {
        checkpoint.createCheckpoint(target.toString());
        return true;
      }
    });
  }

  void onDamage(Consumer<Exception> listener) {
    damageListener = listener;
  }

  Path directory() {
    return directory;
  }

  /** While files are kept, none that a compaction replaces is deleted. The calls nest. */
  void keepFiles(boolean keep) {
    call(() -> {
      if (keep) {
        db.disableFileDeletions();
      } else {
        db.enableFileDeletions();
      }
      return true;
    });
  }

  /** The family's files that may hold keys in [from, to). */
  public List<Path> tables(Family family, byte[] from, byte[] to) {
    return liveTables().stream()
        .filter(file -> belongsTo(family, file))
        .filter(file -> Arrays.compareUnsigned(file.largestKey(), from) >= 0)
        .filter(file -> Arrays.compareUnsigned(file.smallestKey(), to) < 0)
        .map(file -> Path.of(directory.toString(), file.fileName()))
        .toList();
  }

  /** Reads each table's index and filter, unless that is done, for as long as it is wanted. */
  public void openTables(BooleanSupplier wanted) {
    for (LiveFileMetaData table : liveTables()) {
      for (Family family : Family.values()) {
        if (belongsTo(family, table) && wanted.getAsBoolean()) {
          sweep(family, table.smallestKey(), Keys.next(table.largestKey()), _ -> false);
        }
      }
    }
  }

  private static boolean belongsTo(Family family, LiveFileMetaData table) {
    return new String(table.columnFamilyName(), UTF_8).equals(family.storedName);
  }

  List<LiveFileMetaData> liveTables() {
    return call(db::getLiveFilesMetaData);
  }

  boolean uses(Path table) {
    String name = "/" + table.getFileName();
    return call(
        () -> db.getLiveFilesMetaData().stream().anyMatch(f -> f.fileName().endsWith(name)));
  }

  public TableWriter tableWriter(Family family, Path file) {
    return new TableWriter(tuning.file(family), file, () -> closed);
  }

  /** Moves in files whose key ranges do not overlap. */
  public void ingest(Family family, List<Path> files) {
    if (files.isEmpty()) {
      return;
    }
    call(() -> {
      try (IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
        db.ingestExternalFile(handle(family), files.stream().map(Path::toString).toList(), options);
        return true;
      }
    });
  }

  /** Writes nothing: what has not been flushed is lost. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      // The directory may have been swapped, and then its files are no longer ours to remove.
      db.disableFileDeletions();
    } catch (RocksDBException e) {
      System.getLogger("dev.ratchet.directory").log(System.Logger.Level.WARNING, e.getMessage());
    }
    db.cancelAllBackgroundWork(false);
    while (calls.get() > 0) {
      LockSupport.parkNanos(100_000);
    }
    handles.forEach(ColumnFamilyHandle::close);
    db.close();
    unlogged.close();
    caching.close();
    passing.close();
    samePrefix.close();
    samePrefixInMemory.close();
    tuning.close();
  }

  private ColumnFamilyHandle handle(Family family) {
    return handles.get(family.id);
  }

  private static byte[] orNone(byte @Nullable [] value) {
    return value == null ? Database.NONE : value;
  }

  void report(UncheckedIOException failure) {
    damageListener.accept(failure);
  }

  boolean isClosed() {
    return closed;
  }

  void requireOpen() {
    if (closed) {
      throw new StoreClosedException();
    }
  }

  /** Tells the listener if a layer's files are at fault, and returns what to throw. */
  public UncheckedIOException reported(UncheckedIOException e) {
    if (!StoreCheck.isDamage(e)) {
      return e;
    }
    var damage =
        e.getCause() instanceof DamagedLayerException cause
            ? new UncheckedIOException(StoreCheck.damaged(directory, cause))
            : e;
    damageListener.accept(damage);
    return damage;
  }

  /** The directory's path is ours only during such a call. */
  <T extends @Nullable Object> T call(Call<T> call) {
    calls.incrementAndGet();
    try {
      requireOpen();
      return call.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RocksDBException e) {
      if (closed) {
        throw new StoreClosedException();
      }
      Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
      if (code == Status.Code.Incomplete && ReadLimit.current() == ReadLimit.MEMORY_ONLY) {
        throw new ReadLimit.Exceeded();
      }
      if (StoreCheck.isDamage(e)) {
        var damage = new UncheckedIOException(StoreCheck.damaged(directory, e));
        damageListener.accept(damage);
        throw damage;
      }
      throw failure(e);
    } finally {
      calls.decrementAndGet();
    }
  }

  static UncheckedIOException failure(RocksDBException e) {
    return new UncheckedIOException(
        new IOException("the entry store failed: " + e.getMessage(), e));
  }
}
