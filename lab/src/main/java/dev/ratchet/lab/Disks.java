package dev.ratchet.lab;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.function.Predicate;

/** Copies of data directories, which serve as virtual disks. */
public final class Disks {
  private Disks() {}

  /** Whether a file of this kind never changes once its writer has closed it. */
  static boolean isImmutable(Path file) throws IOException {
    String name = file.getFileName().toString();
    return name.endsWith(".sst")
        || name.endsWith(".blob")
        || !Files.getPosixFilePermissions(file).contains(PosixFilePermission.OWNER_WRITE);
  }

  /**
   * Copies a tree that nothing is changing; a missing one is an empty disk. Immutable files that
   * {@code mayShare} allows are hard-linked, so the time taken hardly grows with the data.
   */
  public static void copy(Path from, Path to, Predicate<Path> mayShare) throws IOException {
    Files.createDirectories(to);
    for (Path source : walk(from)) {
      Path target = to.resolve(from.relativize(source));
      if (Files.isDirectory(source)) {
        Files.createDirectories(target);
        Files.setPosixFilePermissions(target, Files.getPosixFilePermissions(source));
      } else if (isImmutable(source) && mayShare.test(source)) {
        Files.createLink(target, source);
      } else {
        Files.copy(source, target);
      }
    }
  }

  /** Deletes a tree, if there is one. */
  public static void delete(Path tree) throws IOException {
    for (Path path : walk(tree).reversed()) {
      Files.deleteIfExists(path);
    }
  }

  /** Writes a tree's files to the disk, and drops them from the page cache. */
  static void evict(Path tree) throws IOException {
    for (Path file : walk(tree)) {
      if (Files.isRegularFile(file)) {
        try (FileChannel channel = FileChannel.open(file)) {
          channel.force(false);
        }
        Process dd =
            new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
                .inheritIO()
                .start();
        if (dd.onExit().join().exitValue() != 0) {
          throw new IOException("dd could not drop " + file + " from the page cache");
        }
      }
    }
  }

  static long size(Path tree) throws IOException {
    long bytes = 0;
    for (Path path : walk(tree)) {
      bytes += Files.size(path);
    }
    return bytes;
  }

  /** Replaces a small file by rename, so that a reader sees the old text or the new. */
  static void replace(Path file, String text) throws IOException {
    Path next = file.resolveSibling("." + file.getFileName() + ".next");
    Files.writeString(next, text);
    Files.move(next, file, ATOMIC_MOVE);
  }

  private static List<Path> walk(Path tree) throws IOException {
    if (!Files.exists(tree)) {
      return List.of();
    }
    try (var paths = Files.walk(tree)) {
      return paths.toList();
    }
  }
}
