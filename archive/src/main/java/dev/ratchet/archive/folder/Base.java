package dev.ratchet.archive.folder;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of the archive's backups. It has all that the archive had at the piece {@code start}, and
 * only writes that were saved by {@code millis}.
 */
public record Base(long start, long millis, long bytes) {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern NAME =
      Pattern.compile("(\\d{12})-(\\d{8}T\\d{6}\\.\\d{3}Z)\\.backup");

  static Optional<Base> ofFile(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return name.matches()
        ? Optional.of(
            new Base(
                Long.parseLong(name.group(1)),
                TIME.parse(name.group(2), Instant::from).toEpochMilli(),
                file.toFile().length()))
        : Optional.empty();
  }

  static String name(long start, long millis) {
    return String.format(
        Locale.ROOT, "%012d-%s.backup", start, TIME.format(Instant.ofEpochMilli(millis)));
  }

  public String name() {
    return name(start, millis);
  }

  static Base read(ByteReader in) {
    return new Base(in.varLong(), in.varLong(), in.varLong());
  }

  void write(ByteWriter out) {
    out.varLong(start).varLong(millis).varLong(bytes);
  }
}
