package dev.ratchet.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.rocksdb.DirectSlice;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes one table file from at least one key, in ascending order, for {@link BaseTables#ingest}.
 */
public final class TableWriter implements AutoCloseable {
  private final EnvOptions environment = new EnvOptions();
  private final SstFileWriter writer;

  private final BooleanSupplier closed;
  private final Field keyField = new Field();
  private final Field valueField = new Field();

  /** Native memory for a key or a value. Arrays and buffers cost more to pass than to write. */
  private static final class Field {
    private ByteBuffer buffer = ByteBuffer.allocateDirect(256);
    private DirectSlice slice = new DirectSlice(buffer, 0);
    private int length;

    void hold(byte[] bytes, int start, int newLength) {
      resize(newLength).put(0, bytes, start, newLength);
    }

    ByteBuffer resize(int newLength) {
      if (newLength > buffer.capacity()) {
        slice.close();
        buffer = ByteBuffer.allocateDirect(2 * newLength);
        slice = new DirectSlice(buffer, length);
      }
      if (newLength != length) {
        length = newLength;
        slice.setLength(length);
      }
      return buffer;
    }
  }

  TableWriter(Options options, Path file, BooleanSupplier closed) {
    this.closed = closed;

    writer = new SstFileWriter(environment, options);
    try {
      writer.open(file.toString());
    } catch (RocksDBException e) {
      close();
      throw BaseTables.failure(e);
    }
  }

  public void put(byte[] key, byte[] value) {
    key(key, 0, key.length);
    write(KeyValueBatch.Kind.PUT, value, value.length);
  }

  /** Gives the key of the next {@link #write}. */
  public void key(byte[] bytes, int start, int end) {
    keyField.hold(bytes, start, end - start);
  }

  /** The same for an entry's ID. */
  public void key(long id) {
    keyField.resize(Long.BYTES).putLong(0, id);
  }

  /** A delete ignores the value. */
  public void write(KeyValueBatch.Kind kind, byte[] value, int length) {
    if (closed.getAsBoolean()) {
      throw new StoreClosedException();
    }
    valueField.hold(value, 0, length);
    try {
      switch (kind) {
        case APPEND -> writer.merge(keyField.slice, valueField.slice);
        case PUT -> writer.put(keyField.slice, valueField.slice);
        case DELETE -> writer.delete(keyField.slice);
        case DELETE_RANGE -> throw new IllegalArgumentException("a table takes single keys");
      }
    } catch (RocksDBException e) {
      throw BaseTables.failure(e);
    }
  }

  /** Syncs the file. RocksDB then drops it from the page cache, and reads it back to move it in. */
  public void finish() {
    try {
      writer.finish();

    } catch (RocksDBException e) {
      throw BaseTables.failure(e);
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
