package dev.ratchet.cli.copy;

import dev.ratchet.admin.copy.Copies;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.disk.DirectoryLock;
import dev.ratchet.interop.exporting.ExportWarning;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.setup.Scratch;
import dev.ratchet.transfer.backup.BackupFile;
import dev.ratchet.transfer.backup.Output;
import dev.ratchet.transfer.backup.StoredEntries;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet export}. */
@Command(
    name = "export",
    description =
        "Write the directory as LDIF, as of one instant, from a server, a backup, an archive or files.")
public final class ExportCommand implements Callable<Integer> {
  @Mixin OneServer server = new OneServer();

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Read this backup, with no server. It is unpacked in $TMPDIR for the time.")
  @Nullable Path backup;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Read a stopped server's data directory, or a damaged-TIME folder in it.")
  @Nullable Path data;

  @Option(names = "--out", paramLabel = "FILE", description = "Default: standard output.")
  @Nullable Path file;

  @Option(
      names = "--no-config",
      description =
          "Leave out cn=schema and cn=config, and write the entries as OpenLDAP takes them.")
  boolean noConfig;

  private boolean whole = true;
  private List<String> lackingSites = List.of();

  @Mixin PastDirectory past = new PastDirectory();

  @Override
  public Integer call() throws IOException {
    if (data != null && (backup != null || past.isArchive())) {
      throw new IOException(
          "give " + (backup != null ? "--backup" : "--archive") + " or --data, not both");
    }
    if (file == null) {
      export(new FileOutputStream(FileDescriptor.out)); // System.out would hide a full disk.
    } else {
      Output.create(
          file,
          partial -> {
            try (OutputStream out = Files.newOutputStream(partial)) {
              export(out);
            }
          });
    }
    if (!whole) {
      throw new IOException(
          "the export is written, but the journal is damaged or missing, so it may lack the last"
              + " writes that its server had shown");
    }
    LackingSites.requireNone("export", lackingSites);
    return 0;
  }

  private void export(OutputStream out) throws IOException {
    ExportWarning watched = new ExportWarning(out);
    write(watched);
    watched.found().ifPresent(warning -> System.err.println("ratchet: " + Wording.safe(warning)));
  }

  private void write(OutputStream out) throws IOException {
    if (!past.isArchive() && backup == null && data == null) {
      var download = server.connect().download("export?config=" + (noConfig ? "no" : "yes"));
      lackingSites = download.lackingSites();
      try (InputStream in = download.body()) {
        BackupFile.copy(in, out);
      }
      return;
    }
    try (Scratch scratch = Scratch.forBackup()) {
      Path unpacked = scratch.folder;
      Instant asOf = Instant.now();
      if (data == null) {
        try (BackupFile source = past.key.open(past.backup(backup), scratch)) {
          asOf = Instant.parse(past.unpack(source, unpacked, null));
          lackingSites = past.isArchive() ? List.of() : source.manifest().lackingSites();
        }
      }
      Copies.noteLackingSites(lackingSites, out);
      Path files = data == null ? unpacked : data;
      try (var _ = DirectoryLock.forReading(files);
          StoredEntries entries = StoredEntries.open(files, unpacked)) {
        Exporter.write(entries.directory(), unpacked, out, !noConfig, asOf.toEpochMilli());
        whole = entries.isWhole();
      }
    }
  }
}
