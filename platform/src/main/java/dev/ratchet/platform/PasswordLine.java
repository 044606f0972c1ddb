package dev.ratchet.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** A password is the first line of its file, without an editor's byte-order mark. */
public final class PasswordLine {
  private PasswordLine() {}

  public static String of(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return of(input);
    }
  }

  public static String of(InputStream input) throws IOException {
    String line = new BufferedReader(new InputStreamReader(input, ISO_8859_1)).readLine();
    byte[] bytes = Objects.requireNonNullElse(line, "").getBytes(ISO_8859_1);
    String text = new String(bytes, UTF_8);
    // UTF-16 without a mark can be valid UTF-8, but has zero bytes.
    if (!Arrays.equals(text.getBytes(UTF_8), bytes) || text.contains("\0")) {
      throw new IOException(
          "the password is not UTF-8 text, so nothing was changed; save its file as UTF-8");
    }
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }
}
