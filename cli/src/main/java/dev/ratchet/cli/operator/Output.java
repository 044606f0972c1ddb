package dev.ratchet.cli.operator;

import dev.ratchet.admin.BackupFile;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Writes files that hold password hashes: whole or not at all, and for their owner alone. */
final class Output {
  interface Writer {
    void write(Path partial) throws IOException;
  }

  private Output() {}

  static void create(Path file, Writer writer) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path partial = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    writer.write(partial);
    BackupFile.sync(partial);
    Files.move(partial, file);
    BackupFile.sync(folder);
  }
}
