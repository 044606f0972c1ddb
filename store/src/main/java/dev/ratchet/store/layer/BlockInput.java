package dev.ratchet.store.layer;

import static dev.ratchet.store.layer.BlockOutput.CHECKSUM_BYTES;
import static dev.ratchet.store.layer.BlockOutput.TRAILER_BYTES;

import com.github.luben.zstd.Zstd;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;

/** Reads and checks the blocks of a {@link BlockOutput}. For any thread. */
final class BlockInput implements AutoCloseable {
  private static final int MAX_READ_AHEAD_BYTES = 128 << 10;

  /** The most that one byte of a zstd frame can stand for. */
  private static final long MAX_RATIO = 1 << 15;

  private final Path path;

  /** Unlike a FileChannel, it stays open when a reader is interrupted. */
  private final AsynchronousFileChannel channel;

  private final long size;

  BlockInput(Path path) throws IOException {
    this.path = path;
    channel =
        AsynchronousFileChannel.open(path, Set.of(StandardOpenOption.READ), new CallingThread());
    size = channel.size();
  }

  long size() {
    return size;
  }

  /** What callers get for any fault in reading or decoding the file. */
  RuntimeException damaged(RuntimeException fault) {
    return channel.isOpen()
        ? new UncheckedIOException(new DamagedLayerException(path, fault))
        : new IllegalStateException("the layer " + path + " is closed", fault);
  }

  byte[] footer() {
    ByteReader trailer = new ByteReader(bytesAt(size - TRAILER_BYTES, TRAILER_BYTES));
    long offset = trailer.fixed64();
    trailer.skip(Long.BYTES);
    if (trailer.fixed64() != BlockOutput.MAGIC) {
      throw new MalformedException("it does not end as a layer does");
    }
    return readCompressed(new Extent(offset, Math.toIntExact(size - TRAILER_BYTES - offset)));
  }

  /** With {@link #footer}, this covers every byte of the file. */
  void verifyDigest() {
    CRC32C crc = new CRC32C();
    long end = size - TRAILER_BYTES;
    byte[] buffer = new byte[(int) Math.min(end, MAX_READ_AHEAD_BYTES)];
    for (long at = 0; at < end; at += buffer.length) {
      int length = (int) Math.min(buffer.length, end - at);
      fill(buffer, length, at);
      crc.update(buffer, 0, length);
    }
    if (new ByteReader(bytesAt(end + Long.BYTES, Long.BYTES)).fixed64()
        != Hashes.mix(crc.getValue())) {
      throw new MalformedException("its checksum is wrong");
    }
  }

  byte[] readCompressed(Extent extent) {
    byte[] block = bytesAt(extent.offset(), extent.length());
    check(block, 0, extent);
    int end = extent.length() - CHECKSUM_BYTES;
    ByteReader in = new ByteReader(block, 0, end);
    int plainLength = in.varInt();
    byte[] stored = in.raw(end - in.position());
    if (plainLength > MAX_RATIO * stored.length) {
      throw new MalformedException("a block claims to hold more than it can");
    }
    return plainLength == 0 ? stored : Zstd.decompress(stored, plainLength);
  }

  /** Reads pages for one thread, and reads further ahead the longer that it is used. */
  final class Window {
    private byte[] bytes = {};
    private long start;
    private int length;

    /** The reader is valid until the next call. */
    BitReader page(Extent page) {
      if (page.offset() < start || page.offset() + page.length() > start + length) {
        start = page.offset();
        long ahead = Math.min(size - start, Math.min(4L * length, MAX_READ_AHEAD_BYTES));
        length = (int) Math.max(page.length(), ahead);
        requireWithinFile(start, length);
        if (bytes.length < length + BitReader.SLACK_BYTES) {
          bytes = new byte[length + BitReader.SLACK_BYTES];
        }
        fill(bytes, length, start);
      }
      int from = (int) (page.offset() - start);
      check(bytes, from, page);
      return new BitReader(bytes, from);
    }
  }

  private static void check(byte[] bytes, int from, Extent block) {
    int length = block.length() - CHECKSUM_BYTES;
    if (ByteBuffer.wrap(bytes).getInt(from + length)
        != Hashes.ofBlock(bytes, from, length, block.offset())) {
      throw new MalformedException("the block at byte " + block.offset() + " has a wrong checksum");
    }
  }

  private byte[] bytesAt(long offset, int length) {
    requireWithinFile(offset, length);
    byte[] bytes = new byte[length];
    fill(bytes, length, offset);
    return bytes;
  }

  private void requireWithinFile(long offset, int length) {
    if (offset < 0 || length < 0 || length > size - offset) {
      throw new MalformedException("a block lies outside the file");
    }
  }

  private void fill(byte[] bytes, int length, long offset) {
    for (ByteBuffer to = ByteBuffer.wrap(bytes, 0, 0); to.position() < length; ) {
      // The JDK keeps a buffer of each thread's largest read.
      to.limit(Math.min(length, to.position() + MAX_READ_AHEAD_BYTES));
      Future<Integer> read = channel.read(to, offset + to.position());
      if (read.state() != Future.State.SUCCESS) {
        throw new UncheckedIOException(new IOException(read.exceptionNow()));
      } else if (read.resultNow() < 0) {
        throw new MalformedException("it has been cut short");
      }
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
