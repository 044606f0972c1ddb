package dev.ratchet.directory.load;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of records in compressed blocks, written once and then read once. It is open
 * only for a block at a time, because a large import has thousands. For one thread at a time.
 */
final class Spool {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private final Path file;
  private final int blockBytes;
  private @Nullable ByteWriter block;
  private ByteReader reader = new ByteReader(new byte[0]);
  private long writtenBytes;
  private long readBytes;

  Spool(Path file, int blockBytes) {
    this.file = file;
    this.blockBytes = blockBytes;
  }

  /** Where to write the next record, whole. */
  ByteWriter record() {
    if (block != null && block.size() >= blockBytes) {
      spill(block);
    }
    if (block == null) {
      block = new ByteWriter();
    }
    return block;
  }

  /** Ends the writing. */
  void seal() {
    if (block != null) {
      spill(block);
      block = null;
    }
  }

  private void spill(ByteWriter full) {
    byte[] out = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(full.size())];
    int length = LZ4.fastCompressor().compress(full.array(), 0, full.size(), out, HEADER_BYTES);
    ByteBuffer.wrap(out).putInt(length).putInt(full.size());
    try {
      Files.write(
          file,
          Arrays.copyOf(out, HEADER_BYTES + length),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writtenBytes += HEADER_BYTES + length;
    full.clear();
  }

  /** Where to read the next record, or null at the end. The file is removed once it is read. */
  @Nullable ByteReader next() {
    if (!reader.hasMore() && readBytes < writtenBytes) {
      try {
        reader = new ByteReader(readBlock());
        if (readBytes == writtenBytes) {
          Files.delete(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!reader.hasMore()) {
      reader = new ByteReader(new byte[0]);
      return null;
    }
    return reader;
  }

  private byte[] readBlock() throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      byte[] header = new byte[HEADER_BYTES];
      in.seek(readBytes);
      in.readFully(header);
      byte[] compressed = new byte[ByteBuffer.wrap(header).getInt()];
      in.readFully(compressed);
      readBytes += HEADER_BYTES + compressed.length;
      byte[] plain = new byte[ByteBuffer.wrap(header).getInt(Integer.BYTES)];
      LZ4.safeDecompressor().decompress(compressed, plain);
      return plain;
    }
  }
}
