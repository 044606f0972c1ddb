package dev.ratchet.bench.backlog;

import dev.ratchet.platform.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;

/**
 * Names a generated backlog. With the hospital, this decides every change in it.
 *
 * @param unevenKeys whether the passwords that are reset follow Zipf's law
 * @param madeMicros when it was made. Its versions of passwords are lower, and later ones higher.
 */
public record Backlog(long changes, boolean unevenKeys, long madeMicros) {
  private static final long MOST_CHANGES = 1_000_000_000;

  public Backlog {
    if (changes < 1 || changes > MOST_CHANGES) {
      throw new IllegalArgumentException(
          "a backlog has from 1 to %,d changes, not %,d".formatted(MOST_CHANGES, changes));
    }
  }

  /**
   * The same, but ended before one of so many changes begins that is made now or later. That one
   * then has both the later stamp and the higher version for each password that they share.
   */
  public Backlog before(long laterChanges) {
    if (laterChanges < 0 || laterChanges > MOST_CHANGES) {
      throw new IllegalArgumentException("no backlog has %,d changes".formatted(laterChanges));
    }
    return new Backlog(
        changes, unevenKeys, madeMicros - laterChanges * BacklogWrites.MICROS_A_WRITE);
  }

  public static Backlog read(Path file) throws IOException {
    try {
      return Json.read(Backlog.class, Files.readAllBytes(file));
    } catch (JacksonException e) {
      throw new IOException(file + " was not written by `bench backlog --out`", e);
    }
  }

  /** Whether a password that it left at one version may be found at the other. */
  boolean allowsVersion(long left, long found) {
    return found == left || found > madeMicros;
  }

  public void write(Path file) throws IOException {
    Files.write(file, Json.write(this));
  }
}
