package dev.ratchet.interop.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.Ber;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** Writes RFC 2849 lines, unfolded so that grep and diff see whole values. */
public final class LdifWriter {
  private final ByteWriter buffer;

  public LdifWriter() {
    this(128);
  }

  public LdifWriter(int capacity) {
    buffer = new ByteWriter(capacity);
  }

  public LdifWriter field(String name, byte[] value) {
    line(name.getBytes(ISO_8859_1), 0, name.length(), value, 0, value.length);
    return this;
  }

  /** Copies the name and the values of the attribute at {@code offset} from where it is stored. */
  public void fields(byte[] ber, int offset) {
    int name = Ber.content(ber, offset);
    int nameStart = Ber.content(ber, name);
    int set = Ber.end(ber, name);
    for (int at = Ber.content(ber, set), end = Ber.end(ber, set); at < end; ) {
      int start = Ber.content(ber, at);
      at = Ber.end(ber, at);
      line(ber, nameStart, set, ber, start, at);
    }
  }

  private void line(byte[] name, int nameStart, int nameEnd, byte[] bytes, int start, int end) {
    buffer.raw(name, nameStart, nameEnd - nameStart).unsignedByte(':');
    if (isSafe(bytes, start, end)) {
      buffer.unsignedByte(' ').raw(bytes, start, end - start);
    } else {
      buffer.unsignedByte(':').unsignedByte(' ');
      buffer.raw(Base64.getEncoder().encode(Arrays.copyOfRange(bytes, start, end)));
    }
    buffer.unsignedByte('\n');
  }

  public void fields(Attr attr, List<byte[]> values) {
    for (byte[] value : values) {
      field(attr.name(), value);
    }
  }

  public void endRecord() {
    buffer.unsignedByte('\n');
  }

  public int size() {
    return buffer.size();
  }

  public byte[] toArray() {
    return buffer.toArray();
  }

  public void writeTo(OutputStream out) throws IOException {
    out.write(buffer.array(), 0, buffer.size());
  }

  private static boolean isSafe(byte[] bytes, int start, int end) {
    for (int i = start; i < end; i++) {
      if (bytes[i] < ' ' || bytes[i] == 0x7F) {
        return false;
      }
    }
    return start == end
        || (bytes[start] != ' '
            && bytes[start] != ':'
            && bytes[start] != '<'
            && bytes[end - 1] != ' ');
  }
}
