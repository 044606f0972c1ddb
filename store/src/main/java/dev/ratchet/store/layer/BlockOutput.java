package dev.ratchet.store.layer;

import com.github.luben.zstd.Zstd;
import dev.ratchet.model.ByteWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Appends checksummed blocks to a new file. A disk failure is an {@link UncheckedIOException}. */
final class BlockOutput implements AutoCloseable {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The footer's offset, a digest of all before the trailer, and {@link #MAGIC}. */
  static final int TRAILER_BYTES = 3 * Long.BYTES;

  /** "RatLayr" and the version. */
  static final long MAGIC = 0x5261744C61797201L;

  private static final int BUFFER_BYTES = 256 << 10;
  private static final int LEAST_COMPRESSED_BYTES = 256;
  private static final int ZSTD_LEVEL = 1;

  private final FileOutputStream file;
  private final ByteWriter buffer = new ByteWriter(4096);
  private final CRC32C crc = new CRC32C();
  private long flushed;

  BlockOutput(Path path) throws IOException {
    file = new FileOutputStream(Files.createFile(path).toFile());
  }

  Extent write(ByteWriter block) {
    Extent extent = new Extent(flushed + buffer.size(), block.size() + CHECKSUM_BYTES);
    int checksum = Hashes.ofBlock(block.array(), 0, block.size(), extent.offset());
    int at = buffer.raw(block.array(), 0, block.size()).extend(CHECKSUM_BYTES);
    ByteBuffer.wrap(buffer.array()).putInt(at, checksum);
    if (buffer.size() >= BUFFER_BYTES) {
      flush();
    }
    return extent;
  }

  /** The block starts with the plain length if it is compressed, and otherwise with 0. */
  Extent writeCompressed(byte[] plain) {
    byte[] packed =
        plain.length < LEAST_COMPRESSED_BYTES ? plain : Zstd.compress(plain, ZSTD_LEVEL);
    return packed.length < plain.length
        ? write(new ByteWriter().varLong(plain.length).raw(packed))
        : write(new ByteWriter().varLong(0).raw(plain));
  }

  /** Syncs the file, and returns the CRC-32C of all of it. */
  int finish(byte[] footer) throws IOException {
    long offset = writeCompressed(footer).offset();
    flush();
    // Mixed, since a CRC that follows its own data would cancel out of the whole file's.
    buffer.fixed64(offset).fixed64(Hashes.mix(crc.getValue())).fixed64(MAGIC);
    flush();
    file.getFD().sync();
    return (int) crc.getValue();
  }

  private void flush() {
    try {
      file.write(buffer.array(), 0, buffer.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    crc.update(buffer.array(), 0, buffer.size());
    flushed += buffer.size();
    buffer.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
