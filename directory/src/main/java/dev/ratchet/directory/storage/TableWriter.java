package dev.ratchet.directory.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one table file from at least one key, in ascending order, for {@link Database#ingest}. */
public final class TableWriter implements AutoCloseable {
  private final EnvOptions environment = new EnvOptions();
  private final SstFileWriter writer;

  private final Field keyField = new Field();
  private final Field valueField = new Field();

  /** Native memory for a key or a value. Arrays and buffers cost more to pass than to write. */
  private static final class Field {
    private ByteBuffer buffer = ByteBuffer.allocateDirect(256);
    private DirectSlice slice = new DirectSlice(buffer, 0);
    private int length;

    DirectSlice holding(byte[] bytes) {
      if (bytes.length > buffer.capacity()) {
        slice.close();
        buffer = ByteBuffer.allocateDirect(2 * bytes.length);
        slice = new DirectSlice(buffer, length);
      }
      if (bytes.length != length) {
        length = bytes.length;
        slice.setLength(length);
      }
      buffer.put(0, bytes);
      return slice;
    }
  }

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
      writer.put(keyField.holding(key), valueField.holding(value));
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

  public void append(byte[] key, byte[] value) {
    try {
      writer.merge(keyField.holding(key), valueField.holding(value));
    } catch (RocksDBException e) {
      throw Database.failure(e);
    }
  }

  @Override
  public void close() {
    writer.close();
    environment.close();
    keyField.slice.close();
    valueField.slice.close();
  }
}
