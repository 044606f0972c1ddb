package dev.ratchet.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies of a store that is not open. Tables never change, so a copy can share them. */
public final class StoreCopy {
  private interface Link {
    void make(Path link, Path table) throws IOException;
  }

  private StoreCopy() {}

  /** A lasting copy on the same file system. */
  public static void link(Path entries, Path target) {
    copy(entries, target, Files::createLink);
  }

  /** A copy on any file system, for as long as the original stays. Opening a store writes to it. */
  public static void borrow(Path entries, Path target) {
    copy(entries, target, (link, table) -> Files.createSymbolicLink(link, table.toAbsolutePath()));
  }

  private static void copy(Path entries, Path target, Link link) {
    try (Stream<Path> files = Files.list(entries)) {
      Files.createDirectory(target);
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(file.getFileName());
        if (StoreCheck.isTable(file)) {
          link.make(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
