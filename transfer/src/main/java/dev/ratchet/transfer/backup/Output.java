package dev.ratchet.transfer.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/** Writes files that hold password hashes: whole or not at all, and for their owner alone. */
public final class Output {
  /** Ends the name of a file that is being written. */
  public static final String PARTIAL = ".partial";

  private static final Duration SYNC_PAUSE = Duration.ofMillis(50);

  public interface Writer {
    void write(Path partial) throws IOException;
  }

  private Output() {}

  /** For a command's result. A signal leaves no part of it behind. */
  public static void create(Path file, Writer writer) throws IOException {
    add(
        file,
        partial -> {
          partial.toFile().deleteOnExit();
          writer.write(partial);
        });
  }

  /**
   * For a process that writes files without end, and deletes at its start what a signal has left.
   */
  public static void add(Path file, Writer writer) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path partial = Files.createTempFile(folder, file.getFileName() + ".", PARTIAL);
    // Opened first, so that it hears of every failed write, also of one that a hurried sync met.
    try (FileChannel channel = FileChannel.open(partial)) {
      Thread hurry = Thread.ofPlatform().daemon().start(() -> keepSyncing(partial));
      try {
        writer.write(partial);
      } finally {
        hurry.interrupt();
      }
      channel.force(true);
      Files.move(partial, file);
    } finally {
      Files.deleteIfExists(partial);
    }
    BackupFile.sync(folder);
  }

  /** Has the disk work while the file grows, and not only afterwards. */
  private static void keepSyncing(Path file) {
    try {
      while (true) {
        Thread.sleep(SYNC_PAUSE);
        BackupFile.sync(file);
      }
    } catch (IOException | InterruptedException e) {
      // The last sync is the one that counts.
    }
  }
}
