package dev.ratchet.cli.copy;

import dev.ratchet.archive.restore.Undone;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DirectoryLock;
import dev.ratchet.lab.Disks;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.FoundingTicket;
import dev.ratchet.server.setup.Restoration;
import dev.ratchet.transfer.backup.BackupFile;
import dev.ratchet.transfer.backup.StoredEntries;
import dev.ratchet.transfer.storage.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet restore}. */
@Command(
    name = "restore",
    description = {
      "Unpack a backup into a stopped server's empty data directory.",
      "The server then passes the gate, and fetches what is newer, as after any revert.",
      "To take the whole directory back to the backup instead, use --whole.",
      "With --archive and --until, that takes it back to any moment."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final String SCRATCH = "tmp-restore-";

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The backup.")
  @Nullable Path given;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The server to restore. Default: /etc/ratchet/ratchet.conf.")
  Path config = ClusterOptions.DEFAULT_CONFIG;

  @Option(names = "--data", paramLabel = "DIR", description = "Instead, this data directory.")
  @Nullable Path data;

  @Option(
      names = "--whole",
      description =
          "Give up every change since the backup. Use it on one server, and start all others with empty data directories: their old disks can no longer join.")
  boolean whole;

  @Mixin PastDirectory past = new PastDirectory();

  @Override
  public Integer call() throws IOException {
    if (past.isArchive() && !whole) {
      throw new ConfigException(
          "--archive needs --whole; to bring back single entries, see 'ratchet recover --help'");
    }
    Path file = past.backup(given);
    try (BackupFile backup = past.key.open(file)) {
      BackupFile.Manifest manifest = backup.manifest();

      Path target =
          (data != null ? data : dataOfSameCluster(file, manifest)).toAbsolutePath().normalize();
      DataDirectory.createPrivate(target);
      requireEmpty(target);
      // It appears by one rename, so neither a server nor a rerun finds half of a restore.
      Path scratch = Files.createTempDirectory(target, SCRATCH);
      String time;
      List<String> undone;
      try (var _ = DirectoryLock.forUnpacking(scratch)) {
        Path partial = Files.createDirectory(scratch.resolve("data"));
        Undone later = new Undone();
        time = past.unpack(backup, partial, later);
        // Before 0.4.0, a server backed up its damage too.
        Verification.ofStore(DataDirectory.entriesOf(DataDirectory.stateIn(partial)));
        undone = past.isArchive() ? applyChanges(partial, later) : List.of();
        Config server =
            (whole || data == null) && Files.exists(config) ? Config.load(config) : null;
        FoundingTicket ticket =
            FoundingTicket.issue(data == null ? server : null, System.err::println);
        if (whole) {
          Restoration.beginEpoch(partial, server, ticket);
        } else {
          ticket.putIn(DataDirectory.stateIn(partial));
        }
        Path state = DataDirectory.stateIn(partial);
        Files.setPosixFilePermissions(state, PosixFilePermissions.fromString("rwx------"));
        DataDirectory.restore(state, target);
        if (whole && Files.exists(DataDirectory.historyIn(partial))) {
          Files.move(DataDirectory.historyIn(partial), DataDirectory.historyIn(target));
        }
      } finally {
        Disks.delete(scratch);
      }
      System.out.printf(
          "Restored %s as of %s into %s. %s%n",
          past.isArchive() ? "the directory" : Wording.safe(manifest.server()),
          Wording.safe(time),
          target,
          whole
              ? "Start the server, and then the others with empty data directories."
              : "Start the server. It will fetch all later changes from any server that has them; to give those up, restore with --whole.");
      if (!undone.isEmpty()) {
        System.out.println(
            "That has undone these disables, deletes, resets, and removals and expiries in groups. Make them again if they were right:");
        undone.forEach(System.out::println);
      }
    }
    return 0;
  }

  /** Otherwise every server that copies this one would apply them too. Returns what is undone. */
  private static List<String> applyChanges(Path data, Undone later) throws IOException {
    try (StoredEntries entries = StoredEntries.inPlace(data)) {
      if (!entries.isWhole()) {
        throw new IOException("the archive's backup is damaged: its journal is not whole");
      }
      entries.directory().flush();
      return later.lines(entries.directory());
    }
  }

  /** What a killed restore has left does not count, and is deleted. */
  private static void requireEmpty(Path target) throws IOException {
    List<Path> found = list(target).stream().filter(path -> !path.endsWith("lost+found")).toList();
    if (!found.stream().allMatch(path -> path.getFileName().toString().startsWith(SCRATCH))) {
      throw new IOException(
          target + " is not empty; stop its server and move the old files aside first");
    }
    for (Path abandoned : found) {
      try (var _ = DirectoryLock.forUnpacking(abandoned)) {
        Disks.delete(abandoned);
      }
    }
  }

  private Path dataOfSameCluster(Path file, BackupFile.Manifest manifest) throws IOException {
    Config server = Config.load(config);
    String cluster = Credentials.load(server.credentials()).clusterId().toString();
    if (!cluster.equals(manifest.cluster())) {
      throw new IOException(
          "%s is a backup of another cluster (%s) than that of the credentials in %s"
              .formatted(file, Wording.safe(manifest.cluster()), server.credentials()));
    }
    return server.data();
  }

  private static List<Path> list(Path directory) throws IOException {
    try (var paths = Files.list(directory)) {
      return paths.toList();
    }
  }
}
