package dev.ratchet.peer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes checkpoints for peers that seed themselves from this server. */
public interface SeedSource {
  /** Called on the copy's own thread, so it may block. */
  Checkpoint checkpoint() throws IOException;

  /**
   * Files that stay as they are until {@code release} is closed, which happens when the copy ends.
   */
  record Checkpoint(List<SeedFile> files, Closeable release) {
    /** Every file under a directory, at its present length. */
    public static Checkpoint of(Path directory, Closeable release) throws IOException {
      List<SeedFile> files = new ArrayList<>();
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          files.add(new SeedFile(directory.relativize(path).toString(), path, Files.size(path)));
        }
      }
      return new Checkpoint(files, release);
    }
  }

  /** The first {@code length} bytes of a file, and its relative name in the staging directory. */
  record SeedFile(String name, Path path, long length) {}
}
