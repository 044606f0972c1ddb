package dev.ratchet.interop.exporting;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/**
 * Passes an export on, and finds the comment near its end that says what OpenLDAP will not enforce.
 * A server has sent its headers long before it knows that.
 */
public final class ExportWarning extends FilterOutputStream {
  private static final String START = "# Warning: ";
  private static final int TAIL_BYTES = 1024;

  private String tail = "";

  public ExportWarning(OutputStream out) {
    super(out);
  }

  static void writeTo(OutputStream out, String warning) throws IOException {
    out.write((START + warning + "\n").getBytes(US_ASCII));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    int kept = Math.min(length, TAIL_BYTES);
    String both = tail + new String(bytes, offset + length - kept, kept, US_ASCII);
    tail = both.substring(Math.max(0, both.length() - TAIL_BYTES));
  }

  public Optional<String> found() {
    return tail.lines()
        .skip(1)
        .filter(line -> line.startsWith(START))
        .map(line -> line.substring(START.length()))
        .findAny();
  }
}
