package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.List;

/** Writes RFC 2849 lines, unfolded so that grep and diff see whole values. */
final class LdifWriter {

  private final ByteWriter buffer = new ByteWriter(128);

  LdifWriter field(String name, byte[] value) {
    boolean safe = isSafe(value);
    buffer.raw(name.getBytes(ISO_8859_1)).unsignedByte(':');
    if (!safe) {
      buffer.unsignedByte(':');
    }
    buffer
        .unsignedByte(' ')
        .raw(safe ? value : Base64.getEncoder().encode(value))
        .unsignedByte('\n');
    return this;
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

  private static boolean isSafe(byte[] value) {
    for (byte b : value) {
      if (b < ' ' || b == 0x7F) {
        return false;
      }
    }
    return value.length == 0
        || (value[0] != ' '
            && value[0] != ':'
            && value[0] != '<'
            && value[value.length - 1] != ' ');
  }
}
