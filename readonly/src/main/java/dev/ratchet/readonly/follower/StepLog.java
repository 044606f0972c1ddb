package dev.ratchet.readonly.follower;

import dev.ratchet.disk.DamagedException;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a copy has taken since its bookmark was saved. Each step is synced before clients can see
 * it, so a crash takes nothing back. For one thread at a time.
 */
final class StepLog implements AutoCloseable {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private final RandomAccessFile file;

  /** The next changes or layers, and the {@link Bookmark}'s fields after them. */
  record Step(
      List<Change> changes,
      List<LayerRef> layers,
      LayerHead head,
      Collection<String> blanked,
      Position reached,
      SessionToken issued) {
    private static Step read(ByteReader in) {
      return new Step(
          ChangeCodec.read(in),
          in.list(LayerRef::read),
          LayerHead.read(in),
          in.texts(),
          Position.read(in),
          SessionToken.decode(in.bytes()));
    }

    private byte[] encode() {
      ByteWriter out = new ByteWriter();
      ChangeCodec.write(changes, out);
      head.write(out.list(layers, LayerRef::write));
      reached.write(out.texts(blanked));
      return out.bytes(issued.encode()).toArray();
    }
  }

  StepLog(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
  }

  /** Only the last step can be torn, and then no client has seen it. */
  List<Step> read() throws IOException {
    byte[] bytes = new byte[Math.toIntExact(file.length())];
    file.readFully(bytes);
    List<Step> steps = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes); in.remaining() >= HEAD_BYTES; ) {
      int length = in.getInt();
      int crc = in.getInt();
      if (length <= 0 || length > in.remaining()) {
        break;
      }
      byte[] step = new byte[length];
      in.get(step);
      if (checksum(step) == crc) {
        steps.add(Step.read(new ByteReader(step)));
      } else if (in.hasRemaining()) {
        throw new DamagedException("the copy's latest changes fail their checksum");
      }
    }
    return steps;
  }

  void append(Step step) throws IOException {
    byte[] bytes = step.encode();
    ByteBuffer frame = ByteBuffer.allocate(HEAD_BYTES + bytes.length);
    file.write(frame.putInt(bytes.length).putInt(checksum(bytes)).put(bytes).array());
    file.getFD().sync();
  }

  long bytes() throws IOException {
    return file.getFilePointer();
  }

  void clear() throws IOException {
    file.setLength(0);
    file.getFD().sync();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
