package dev.ratchet.cli.operator;

import dev.ratchet.lab.Disks;
import dev.ratchet.server.Cleanup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A folder that is large enough for an unpacked backup. It goes when the command ends. */
final class Scratch implements AutoCloseable {
  final Path folder;
  private final Cleanup cleanup;

  Scratch() throws IOException {
    Path temporary = Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));
    folder = Files.createTempDirectory(temporary, "ratchet-export");
    // After a signal the command is still making files, which it cannot once the folder has moved.
    cleanup = new Cleanup(() -> Disks.delete(Files.move(folder, Path.of(folder + ".ended"))));
  }

  @Override
  public void close() throws IOException {
    cleanup.close();
  }
}
