package dev.ratchet.readonly.follower;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/** A file that only takes up space, so that a copy can be opened on a disk that has filled. */
record SpareRoom(Path file) {
  private static final int PIECE_BYTES = 1 << 20;

  void release() throws IOException {
    Files.deleteIfExists(file);
  }

  /** Grows it to that size, or as far as the disk allows. */
  void keep(long bytes) {
    try {
      while (file.toFile().length() < bytes) {
        // A file system may compress zeros away.
        byte[] piece = new byte[PIECE_BYTES];
        ThreadLocalRandom.current().nextBytes(piece);
        Files.write(file, piece, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      }
    } catch (IOException diskIsFull) {
      // The next step tries again.
    }
  }
}
