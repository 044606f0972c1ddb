package dev.ratchet.admin.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.http.Reply;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.Server;
import dev.ratchet.transfer.backup.BackupFile;
import dev.ratchet.transfer.backup.StoredEntries;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Backups and exports. Both stream from a checkpoint, so each shows one instant. */
public final class Copies {
  private static final int COMPRESSION_LEVEL = -1;
  private static final int COMPRESSING_THREADS = 2;

  private interface Use {
    void of(Path checkpoint, Reply.Sink sink) throws IOException;
  }

  private Copies() {}

  public static Reply backup(Server server, List<String> lackingSites, boolean withHistory) {
    var manifest =
        new BackupFile.Manifest(
            server.secret().clusterId().toString(),
            server.config().address(),
            Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
            lackingSites);
    return stream(
        server,
        lackingSites,
        withHistory,
        Reply.BINARY,
        (checkpoint, sink) -> BackupFile.write(manifest, checkpoint, sink::open));
  }

  /** Compressing costs less than sending all of the text in small chunks, even on one machine. */
  public static Reply export(
      Server server, List<String> lackingSites, boolean withConfig, boolean compressed) {
    long now = server.handle().orElseThrow(HttpRefusal::notServing).timeMillis();
    return stream(
        server,
        lackingSites,
        /* withHistory= */ false,
        compressed ? ClusterAccess.ZSTD : Reply.BINARY,
        (checkpoint, sink) -> {
          OutputStream out = sink.open(Reply.UNKNOWN_LENGTH);
          if (compressed) {
            try (var zstd = new ZstdOutputStreamNoFinalizer(keptOpen(out), COMPRESSION_LEVEL)) {
              export(
                  checkpoint, lackingSites, zstd.setWorkers(COMPRESSING_THREADS), withConfig, now);
            }
          } else {
            export(checkpoint, lackingSites, out, withConfig, now);
          }
        });
  }

  /** Closing the response would make an export that failed look whole. */
  private static OutputStream keptOpen(OutputStream out) {
    return new BufferedOutputStream(out) {
      @Override
      public void close() throws IOException {
        flush();
      }
    };
  }

  /** The comments with which an export begins. */
  public static void noteLackingSites(List<String> sites, OutputStream out) throws IOException {
    for (String site : sites) {
      String comment = "# This export may lack the last writes of the site " + Wording.safe(site);
      out.write((comment + ".\n\n").getBytes(UTF_8));
    }
  }

  private static void export(
      Path checkpoint, List<String> lackingSites, OutputStream out, boolean withConfig, long now)
      throws IOException {
    noteLackingSites(lackingSites, out);
    try (StoredEntries entries = StoredEntries.withoutJournal(checkpoint)) {
      Exporter.write(entries.directory(), checkpoint, out, withConfig, now);
    }
  }

  /** The server's next start sweeps away a checkpoint of this name that a crash has left. */
  private static Reply stream(
      Server server, List<String> lackingSites, boolean withHistory, String type, Use use) {
    if (!server.serving()) {
      throw HttpRefusal.notServing();
    }
    return new Reply(
        200,
        type,
        Map.of(
            ClusterAccess.LACKING_SITE_HEADER,
            lackingSites.stream().map(AdminClient::encode).toList()),
        sink -> {
          Path checkpoint = server.config().data().resolve("tmp-" + UUID.randomUUID());
          try {
            if (withHistory) {
              // First, so that it has no change that the journal lacks.
              DataDirectory.createPrivate(checkpoint);
              server
                  .history()
                  .orElseThrow(HttpRefusal::notServing)
                  .checkpoint(DataDirectory.historyIn(checkpoint));
            }
            server.checkpoint(checkpoint).join();
            use.of(checkpoint, sink);
          } catch (CompletionException e) {
            throw e.getCause() instanceof UncheckedIOException failure
                ? failure.getCause()
                : new IOException(e.getCause());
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
