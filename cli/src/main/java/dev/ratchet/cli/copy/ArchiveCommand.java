package dev.ratchet.cli.copy;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Encryption;
import dev.ratchet.archive.follow.Archiver;
import dev.ratchet.archive.follow.Servers;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet archive}. */
@Command(
    name = "archive",
    description = {
      "Keep a backup, and every saved change since, in a folder, until this is stopped.",
      "It prints 'In step' once the folder has all that was saved. Run it outside the servers' storage."
    })
public final class ArchiveCommand implements Callable<Integer> {
  /** About eight minutes of them. */
  private static final int PIECES_A_FILE = 600;

  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Parameters(
      arity = "0..1",
      paramLabel = "FOLDER",
      description = "A new folder, or an archive to go on with.")
  @Nullable Path folder;

  @Mixin Recipients recipients = new Recipients();

  @Option(
      names = "--keep",
      paramLabel = "DURATION",
      description = "How far back a moment can be restored. Default: 14d.")
  String keep = "14d";

  @Option(
      names = "--backup-every",
      paramLabel = "DURATION",
      description = "How often it takes a new backup. Default: 1d.")
  String backupEvery = "1d";

  @Option(
      names = "--retire",
      description = "Only tell the cluster that its archive has been stopped for good.")
  boolean retire;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (retire == (folder != null)) {
      throw new ConfigException("give either a folder or --retire");
    } else if (folder == null) {
      ClusterOptions.Connection connection = cluster.connect();
      new OneServer.Session(connection.client(), connection.server(null)).command("archive/retire");
      return 0;
    }
    var terms =
        new Archiver.Terms(duration("--backup-every", backupEvery), duration("--keep", keep));
    Encryption encryption = recipients.encryption();
    if (encryption == null) {
      System.err.println("The archive is not encrypted; see --to.");
    }
    Servers servers = new AdminPorts(cluster, folder);
    CountDownLatch ended = new CountDownLatch(1);
    try (ArchiveFolder files = new ArchiveFolder(folder, encryption, PIECES_A_FILE)) {
      Archiver archiver = new Archiver(servers, files, terms, System.out::println);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(archiver, ended)));
      archiver.run();
    } finally {
      ended.countDown();
    }
    return 0;
  }

  private static void stop(Archiver archiver, CountDownLatch ended) {
    archiver.stop();
    try {
      var _ = ended.await(STOP_LIMIT.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Duration duration(String option, String text) {
    try {
      return Values.duration(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(option + " needs " + e.getMessage());
    }
  }
}
