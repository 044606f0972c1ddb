package dev.ratchet.disk;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.Batch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** Races the segment journal against one in a RocksDB of its own. Arguments: files|rocks DIR. */
final class JournalRace {
  private JournalRace() {}

  interface Subject extends AutoCloseable {
    void append(Batch batch) throws Exception;

    void sync() throws Exception;

    long readAll() throws Exception;
  }

  static final class InFiles implements Subject, JournalListener {
    final DataDirectory data;
    final FileDisk disk;

    InFiles(Path place) throws Exception {
      data = new DataDirectory(place, "race", DiskLimits.of(Long.MAX_VALUE, 0));
      disk = data.open(data.current(), this);
    }

    @Override
    public void append(Batch batch) {
      disk.journal().append(batch);
    }

    @Override
    public void sync() {
      disk.journal().awaitSync();
    }

    @Override
    public long readAll() {
      long usn = 0;
      while (usn < disk.journal().lastUsn()) {
        usn += disk.journal().read(usn, disk.journal().lastUsn(), 64 << 10).size();
      }
      return usn;
    }

    @Override
    public void synced(long ticket) {}

    @Override
    public void failed(Exception cause) {
      throw new IllegalStateException(cause);
    }

    @Override
    public void close() throws Exception {
      disk.close();
      data.close();
    }
  }

  /** One record for each batch, never compacted, with a syncing thread as the core would need. */
  static final class InRocks implements Subject {
    final ExecutorService syncer = Executors.newSingleThreadExecutor();
    final WriteOptions unsynced;
    final RocksDB db;

    InRocks(Path place) throws RocksDBException {
      Options options =
          new Options()
              .setCreateIfMissing(true)
              .setCompactionStyle(CompactionStyle.NONE)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setWriteBufferSize(16 << 20)
              .setLevel0SlowdownWritesTrigger(1 << 20)
              .setLevel0StopWritesTrigger(1 << 20)
              .setAvoidFlushDuringShutdown(true);
      unsynced = new WriteOptions();
      db = RocksDB.open(options, place.toString());
    }

    @Override
    public void append(Batch batch) throws RocksDBException {
      ByteWriter out = new ByteWriter(4096);
      batch.write(out);
      db.put(unsynced, new ByteWriter().fixed64(batch.afterUsn()).toArray(), out.toArray());
    }

    @Override
    public void sync() throws Exception {
      syncer
          .submit(() -> {
            db.syncWal();
            return true;
          })
          .get();
    }

    @Override
    public long readAll() {
      long changes = 0;
      try (RocksIterator all = db.newIterator()) {
        for (all.seekToFirst(); all.isValid(); all.next()) {
          changes += Batch.read(new ByteReader(all.value())).changes().size();
        }
      }
      return changes;
    }

    @Override
    public void close() {
      syncer.shutdown();
      db.close();
    }
  }

  public static void main(String[] args) throws Exception {
    RocksDB.loadLibrary();
    Path place = Path.of(args[1]);
    long usn = 0;
    long[] nanos = new long[6000];
    long began;
    StringBuilder report = new StringBuilder(args[0]);
    try (Subject subject = open(args[0], place)) {
      for (int i = -2000; i < nanos.length; i++) {
        Batch batch = Rig.batch(usn++, 1);
        LockSupport.parkNanos(100_000);
        began = System.nanoTime();
        subject.append(batch);
        subject.sync();
        nanos[Math.max(i, 0)] = System.nanoTime() - began;
      }
      Arrays.sort(nanos);
      report.append(" sync us p50=" + nanos[3000] / 1000 + " p99=" + nanos[5940] / 1000);
      long bytes = written();
      began = System.nanoTime();
      for (int i = 0; i < 10_000; i++, usn += 200) {
        subject.append(Rig.batch(usn, 200));
        if (i % 100 == 99) {
          subject.sync();
        }
      }
      report.append(" append/s=" + 2_000_000_000_000_000L / (System.nanoTime() - began));
      report.append(" bytes/change=" + (written() - bytes) / 2_000_000);
    }
    began = System.nanoTime();
    try (Subject subject = open(args[0], place)) {
      report.append(" open ms=" + (System.nanoTime() - began) / 1_000_000);
      began = System.nanoTime();
      long changes = subject.readAll();
      report.append(" read/s=" + changes * 1_000_000_000 / (System.nanoTime() - began));
      System.out.println(changes == usn ? report : "lost changes");
    }
    DurableFiles.deleteChildren(place);
  }

  private static Subject open(String kind, Path place) throws Exception {
    return kind.equals("files") ? new InFiles(place) : new InRocks(place);
  }

  private static long written() throws Exception {
    List<String> lines = Files.readAllLines(Path.of("/proc/self/io"));
    return Long.parseLong(lines.get(1).replaceAll("\\D", ""));
  }
}
