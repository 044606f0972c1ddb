package dev.ratchet.cli.copy;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.archive.folder.Encryption;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Wording;
import dev.ratchet.transfer.backup.CheckedCopy;
import dev.ratchet.transfer.backup.Output;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet backup}. */
@Command(name = "backup", description = "Copy a serving server's data to one file, and check it.")
public final class BackupCommand implements Callable<Integer> {
  private static final DateTimeFormatter DATED_NAME =
      DateTimeFormatter.ofPattern("'ratchet-'uuuuMMdd'T'HHmmss.SSS'Z.backup'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final Pattern DATED = Pattern.compile("ratchet-\\d{8}T\\d{6}\\.\\d{3}Z\\.backup");

  @Mixin OneServer server = new OneServer();

  @Parameters(
      paramLabel = "FILE",
      description =
          "The new backup, a directory for one that is named by its time, or - for standard output.")
  Path target = Path.of("");

  @Mixin Recipients recipients = new Recipients();

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "After a complete backup into a directory, delete all but the newest N there.")
  @Nullable Integer keep;

  private List<String> lackingSites = List.of();

  @Override
  public Integer call() throws IOException {
    if (keep != null && (keep < 1 || !Files.isDirectory(target))) {
      throw new IllegalArgumentException(
          "--keep needs a number above 0, and a directory in place of FILE");
    }
    OneServer.Session session = server.connectToMostVoters();
    Encryption.Content plain = out -> download(session, out);
    Encryption encryption = recipients.encryption();
    Encryption.Content content = encryption == null ? plain : encryption.encrypted(plain);
    if (target.toString().equals("-")) {
      content.writeTo(
          new FileOutputStream(FileDescriptor.out)); // System.out would hide a full disk.
    } else {
      Path file =
          Files.isDirectory(target) ? target.resolve(DATED_NAME.format(Instant.now())) : target;
      Output.create(
          file,
          partial -> {
            try (OutputStream out = Files.newOutputStream(partial)) {
              content.writeTo(out);
            }
          });
      System.out.printf(
          "Backed up %s to %s (%s bytes).%s%n",
          session.server().name(),
          file,
          Wording.number(Files.size(file)),
          encryption == null ? " It is not encrypted; see --to." : "");
      if (keep != null && lackingSites.isEmpty()) {
        deleteOlder(file, keep);
      }
    }
    LackingSites.requireNone("backup", lackingSites);
    try {
      var _ = session.client().ask(session.server().adminUrl(), "backup/done", "", Note.class);
    } catch (IOException e) {
      System.err.println("The backup is good, but the status will not show it: " + e.getMessage());
    }
    return 0;
  }

  private void download(OneServer.Session session, OutputStream out) throws IOException {
    AdminClient.Download download = session.download("backup");
    lackingSites = download.lackingSites();
    try (InputStream in = download.body()) {
      CheckedCopy.copy(in, out);
    }
  }

  /** The new one always stays, even if a wrong clock has dated others later. */
  private void deleteOlder(Path made, int kept) throws IOException {
    try (Stream<Path> files = Files.list(target)) {
      for (Path old :
          files
              .filter(file ->
                  !file.equals(made) && DATED.matcher(file.getFileName().toString()).matches())
              .sorted(Comparator.reverseOrder())
              .skip(kept - 1L)
              .toList()) {
        Files.delete(old);
        System.out.println("Deleted " + old + ".");
      }
    }
  }
}
