package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;

/** Writes RFC 2849 lines, unfolded so that grep and diff see whole values. */
final class LdifWriter {
  private static final int FLUSH_BYTES = 1 << 16;

  private final OutputStream out;
  private final ByteWriter buffer = new ByteWriter(2 * FLUSH_BYTES);

  LdifWriter(OutputStream out) {
    this.out = out;
  }

  void field(String name, byte[] value) throws IOException {
    boolean safe = isSafe(value);
    buffer.raw(name.getBytes(ISO_8859_1)).unsignedByte(':');
    if (!safe) {
      buffer.unsignedByte(':');
    }
    buffer
        .unsignedByte(' ')
        .raw(safe ? value : Base64.getEncoder().encode(value))
        .unsignedByte('\n');
    if (buffer.size() > FLUSH_BYTES) {
      flush();
    }
  }

  void endRecord() {
    buffer.unsignedByte('\n');
  }

  void flush() throws IOException {
    out.write(buffer.array(), 0, buffer.size());
    out.flush();
    buffer.clear();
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
