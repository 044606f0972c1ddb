package dev.ratchet.directory.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one table file from at least one key, in ascending order, for {@link Database#ingest}. */
public final class TableWriter implements AutoCloseable {
  private final EnvOptions environment = new EnvOptions();
  private final SstFileWriter writer;

  // The binding would copy an array to and from the C heap, at more cost than the write itself.
  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(256);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(4096);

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
      keyBuffer = holding(keyBuffer, key);
      valueBuffer = holding(valueBuffer, value);
      writer.put(keyBuffer, valueBuffer);
    } catch (RocksDBException e) {
      throw Database.failure(e);
    }
  }

  private static ByteBuffer holding(ByteBuffer buffer, byte[] bytes) {
    ByteBuffer room =
        bytes.length <= buffer.capacity() ? buffer : ByteBuffer.allocateDirect(2 * bytes.length);
    return room.clear().put(0, bytes).limit(bytes.length);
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
