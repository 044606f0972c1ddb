package dev.ratchet.ldap;

import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.Tag;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;

/** Cuts received bytes into messages. It grows with what arrives, not with what is announced. */
final class Inbox {
  static final long UNKNOWN = -1;

  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
  private int headerBytes;

  void add(ByteBuf more) {
    bytes = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(more.alloc(), bytes, more);
  }

  int size() {
    return bytes.readableBytes();
  }

  /** The content length that the next message announces, or {@link #UNKNOWN} so far. */
  long nextLength() {
    int start = bytes.readerIndex();
    if (size() > 0 && bytes.getUnsignedByte(start) != Tag.SEQUENCE) {
      throw new BerException("this is not an LDAP message");
    }
    if (size() < 2) {
      return UNKNOWN;
    }
    int first = bytes.getUnsignedByte(start + 1);
    headerBytes = 2;
    if (first < 0x80) {
      return first;
    }
    if (first == 0x80 || first > 0x84) {
      throw new BerException("a length is indefinite or has more than 4 bytes");
    }
    headerBytes += first - 0x80;
    if (size() < headerBytes) {
      return UNKNOWN;
    }
    long length = 0;
    for (int i = 2; i < headerBytes; i++) {
      length = length << 8 | bytes.getUnsignedByte(start + i);
    }
    return length;
  }

  /** Whether all of the message that {@link #nextLength} just measured has arrived. */
  boolean holds(long length) {
    return size() - headerBytes >= length;
  }

  /** Removes that message and returns its content. */
  byte[] take(int length) {
    byte[] content = new byte[length];
    bytes.skipBytes(headerBytes).readBytes(content);
    if (!bytes.isReadable()) {
      clear();
    } else if (bytes.readerIndex() > Outbox.CHUNK_BYTES && bytes.refCnt() == 1) {
      bytes.discardSomeReadBytes();
    }
    return content;
  }

  void clear() {
    bytes.release();
    bytes = Unpooled.EMPTY_BUFFER;
  }
}
