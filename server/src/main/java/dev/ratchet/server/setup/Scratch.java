package dev.ratchet.server.setup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.ratchet.disk.DirectoryLock;
import dev.ratchet.disk.DurableFiles;
import dev.ratchet.disk.RefusedException;
import dev.ratchet.platform.Cleanup;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A folder that is large enough for an unpacked backup. It goes when the command ends, or after a
 * kill when the next one begins.
 */
public final class Scratch implements AutoCloseable {
  /**
   * Made under the lock, so a folder that has it and is not locked has lost its command. No folder
   * of an operator's has a child of this name.
   */
  private static final String CONTENT = "scratch-that-ratchet-may-delete";

  public final Path folder;
  private final Cleanup cleanup;
  private final Closeable lock;

  public static Scratch forBackup() throws IOException {
    return new Scratch("ratchet-export");
  }

  public static Scratch forWarmUp() throws IOException {
    return new Scratch("ratchet-warm-up");
  }

  private Scratch(String prefix) throws IOException {
    this(Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp")), prefix);
  }

  Scratch(Path temporary, String prefix) throws IOException {
    Path own = Files.createTempDirectory(temporary, prefix);
    // After a signal the command is still making files, which it cannot once the folder has moved.
    cleanup = new Cleanup(() -> end(Files.move(own, Path.of(own + ".ended"))));
    deleteAbandoned(temporary, prefix, own);
    lock = DirectoryLock.forUnpacking(own);
    folder = Files.createDirectory(own.resolve(CONTENT));
  }

  private static void deleteAbandoned(Path temporary, String prefix, Path own) {
    try (var others = Files.newDirectoryStream(temporary, prefix + "*")) {
      others.forEach(other -> deleteIfAbandoned(other, own));
    } catch (IOException | DirectoryIteratorException unlisted) {
      // A shared directory need not be readable.
    }
  }

  private static void deleteIfAbandoned(Path other, Path own) {
    try {
      if (Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(own))
          && Files.isDirectory(other, NOFOLLOW_LINKS)
          && Files.exists(other.resolve(CONTENT))) {
        try (var _ = DirectoryLock.forUnpacking(other)) {
          delete(other);
        }
      }
    } catch (IOException | UncheckedIOException | RefusedException inUse) {
      // Its own command deletes it.
    }
  }

  /** The content goes while the lock's file is there, so that no other command begins on it. */
  private static void end(Path own) throws IOException {
    if (Files.exists(own.resolve(CONTENT))) {
      delete(own.resolve(CONTENT));
    }
    try {
      delete(own);
    } catch (DirectoryNotEmptyException | NoSuchFileException taken) {
      // Another command has put a lock of its own there, and deletes the rest.
    }
  }

  private static void delete(Path tree) throws IOException {
    DurableFiles.deleteChildren(tree);
    Files.deleteIfExists(tree);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      cleanup.close();
    }
  }
}
