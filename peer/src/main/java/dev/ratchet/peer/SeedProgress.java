package dev.ratchet.peer;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Follows a seed copy, on the copy's thread. */
public interface SeedProgress {
  /** Comes before anything is written, and fails the copy by throwing. */
  default void sized(long totalBytes) {}

  /** The result is shown all of the file's bytes in order, and fails the copy by throwing. */
  Consumer<ByteBuffer> began(Path file, long length);

  void copied(long bytes, long totalBytes);
}
