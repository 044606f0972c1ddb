package dev.ratchet.directory.storage;

import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one table file from at least one key, in ascending order, for {@link Database#ingest}. */
public final class TableWriter implements AutoCloseable {
  private final EnvOptions environment = new EnvOptions();
  private final SstFileWriter writer;

  TableWriter(Options options, Path file) {
    writer = new SstFileWriter(environment, options);
    try {
      writer.open(file.toString());
    } catch (RocksDBException e) {
      close();
      throw Database.failure(e);
    }
  }

  public void put(byte[] key, byte[] value) {
    try {
      writer.put(key, value);
    } catch (RocksDBException e) {
      throw Database.failure(e);
    }
  }

  public void finish() {
    try {
      writer.finish();
    } catch (RocksDBException e) {
      throw Database.failure(e);
    }
  }

  @Override
  public void close() {
    writer.close();
    environment.close();
  }
}
