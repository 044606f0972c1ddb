package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.Attribute;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** Writes RFC 2849 lines, unfolded so that grep and diff see whole values. */
final class LdifWriter {
  private final ByteWriter buffer;

  LdifWriter() {
    this(128);
  }

  LdifWriter(int capacity) {
    buffer = new ByteWriter(capacity);
  }

  LdifWriter field(String name, byte[] value) {
    line(name.getBytes(ISO_8859_1), value, 0, value.length);
    return this;
  }

  /** Copies the values from where they are stored. */
  void fields(Attribute attribute) {
    byte[] name = attribute.attr().name().getBytes(ISO_8859_1);
    var _ =
        attribute.anyValue((bytes, offset, length) -> {
          line(name, bytes, offset, offset + length);
          return false;
        });
  }

  private void line(byte[] name, byte[] bytes, int start, int end) {
    buffer.raw(name).unsignedByte(':');
    if (isSafe(bytes, start, end)) {
      buffer.unsignedByte(' ').raw(bytes, start, end - start);
    } else {
      buffer.unsignedByte(':').unsignedByte(' ');
      buffer.raw(Base64.getEncoder().encode(Arrays.copyOfRange(bytes, start, end)));
    }
    buffer.unsignedByte('\n');
  }

  void fields(Attr attr, List<byte[]> values) {
    for (byte[] value : values) {
      field(attr.name(), value);
    }
  }

  void endRecord() {
    buffer.unsignedByte('\n');
  }

  byte[] toArray() {
    return buffer.toArray();
  }

  void writeTo(OutputStream out) throws IOException {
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
