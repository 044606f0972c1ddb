package dev.ratchet.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells a lab that was copied or moved as a whole from one whose servers' data was put back.
 * Servers that all run on copies wait for an operator. A copy of a whole lab begins a history of
 * its own, so there the lab is that operator.
 */
final class LabPlace {
  private static final String NOTE = ".place";

  private LabPlace() {}

  static boolean isNew(Path directory) throws IOException {
    Path note = directory.resolve(NOTE);
    return !Files.exists(note) || !Files.readString(note).equals(fingerprint(directory));
  }

  static void remember(Path directory) throws IOException {
    Files.writeString(directory.resolve(NOTE), fingerprint(directory));
  }

  /** The order counts only once the servers ask for it, so it is repeated until one serves. */
  static void reopen(Path directory, List<LabServer> servers) {
    if (servers.stream().anyMatch(server -> !server.readOnly() && server.serving())) {
      return;
    }
    try {
      new ProcessBuilder(Lab.launcher().toString(), "reopen", "--lab", directory.toString())
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** No tool can give a copy its original's inode and ctime. */
  private static String fingerprint(Path directory) throws IOException {
    Path file = directory.resolve("admin-password");
    return Files.getAttribute(file, "unix:ino") + "@" + Files.getAttribute(file, "unix:ctime");
  }
}
