package dev.ratchet.archive.folder;

import dev.ratchet.disk.DurableFiles;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.NewerFormatException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/**
 * A piece in a file: its head's length and checksum, the head, and the body with the changes. Each
 * head has the checksum of the one before, so that no piece of another archive fits in.
 */
public record StoredPiece(
    long number,
    int checksum,
    int previous,
    Piece piece,
    boolean encrypted,
    int bodyChecksum,
    int bodyBytes,
    long bodyAt) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  static byte[] encode(long number, int previous, Piece piece, boolean encrypted, byte[] body) {
    ByteWriter head =
        new ByteWriter().unsignedByte(Format.SEVENTH).varLong(number).signedVarLong(previous);
    piece.write(head);
    head.flag(encrypted).signedVarLong(checksum(body)).varLong(body.length);
    return ByteBuffer.allocate(HEADER_BYTES + head.size() + body.length)
        .putInt(head.size())
        .putInt(checksum(head.toArray()))
        .put(head.toArray())
        .put(body)
        .array();
  }

  static int checksumOf(byte[] encoded) {
    return ByteBuffer.wrap(encoded).getInt(Integer.BYTES);
  }

  static StoredPiece read(FileChannel file, long at) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(read(file, at, HEADER_BYTES));
    byte[] head = read(file, at + HEADER_BYTES, header.getInt());
    int checksum = header.getInt();
    if (head.length == 0 || checksum != checksum(head)) {
      throw new IOException("a checksum is wrong");
    }
    ByteReader in = new ByteReader(head);
    int format = in.unsignedByte();
    if (format > Format.NEWEST) {
      throw new NewerFormatException("an archive of format " + format);
    }
    return new StoredPiece(
        in.varLong(),
        checksum,
        (int) in.signedVarLong(),
        Piece.read(in, format),
        in.flag(),
        (int) in.signedVarLong(),
        in.varInt(),
        at + HEADER_BYTES + head.length);
  }

  byte[] body(FileChannel file) throws IOException {
    byte[] body = read(file, bodyAt, bodyBytes);
    if (checksum(body) != bodyChecksum) {
      throw new IOException("a checksum is wrong");
    }
    return body;
  }

  long end() {
    return bodyAt + bodyBytes;
  }

  private static byte[] read(FileChannel file, long at, int length) throws IOException {
    if (length < 0 || length > file.size() - at) {
      throw new EOFException("it is cut short");
    }
    return Channels.newInputStream(file.position(at)).readNBytes(length);
  }

  private static int checksum(byte[] bytes) {
    return DurableFiles.checksum(bytes, 0, bytes.length);
  }
}
