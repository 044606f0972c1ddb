package dev.ratchet.admin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.StoreSettings;
import dev.ratchet.ldif.Exporter;
import dev.ratchet.server.Server;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;

/** Backups and exports. Both stream from a checkpoint, so each shows one instant. */
public final class Copies {
  private static final long EXPORT_CACHE_BYTES = 128 << 20;

  private interface Use {
    void of(Path checkpoint, OutputStream out) throws IOException;
  }

  private Copies() {}

  static Reply backup(Server server) {
    var manifest =
        new BackupFile.Manifest(
            server.secret().clusterId().toString(),
            server.config().address(),
            Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
    return stream(server, (checkpoint, out) -> BackupFile.write(manifest, checkpoint, out));
  }

  static Reply export(Server server, boolean withConfig) {
    return stream(server, (checkpoint, out) -> export(checkpoint, out, withConfig));
  }

  /** Writes as LDIF the entries of a checkpoint or of an unpacked backup. */
  public static void export(Path checkpoint, OutputStream out, boolean withConfig)
      throws IOException {
    Path entries = checkpoint.resolve("state-1").resolve("entries");
    Directory directory = Directory.open(entries, StoreSettings.forMemory(EXPORT_CACHE_BYTES));
    try {
      Exporter.write(directory, checkpoint, out, withConfig);
    } finally {
      directory.abandon();
    }
  }

  /** The server's next start sweeps away a checkpoint of this name that a crash has left. */
  private static Reply stream(Server server, Use use) {
    if (!server.serving()) {
      throw Refusal.notServing();
    }
    return new Reply(
        200,
        Reply.BINARY,
        0,
        out -> {
          Path checkpoint = server.config().data().resolve("tmp-" + UUID.randomUUID());
          try {
            server.checkpoint(checkpoint).join();
            use.of(checkpoint, out);
          } finally {
            if (Files.exists(checkpoint)) {
              try (var paths = Files.walk(checkpoint)) {
                for (Path path : paths.toList().reversed()) {
                  Files.delete(path);
                }
              }
            }
          }
        });
  }
}
