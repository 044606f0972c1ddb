package dev.ratchet.peer;

import java.io.IOException;
import java.nio.file.Path;

/** Told of a seed copy's progress, on the copy's threads. No call outlasts the copy. */
public interface SeedProgress {
  void copied(long bytes, long totalBytes);

  /** A file is whole. Several may be told of at once, and an exception fails the copy. */
  void arrived(Path file) throws IOException;
}
