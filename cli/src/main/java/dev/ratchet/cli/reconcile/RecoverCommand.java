package dev.ratchet.cli.reconcile;

import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.cli.copy.PastDirectory;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Standings;
import dev.ratchet.reconcile.api.Recovering;
import dev.ratchet.reconcile.recover.BackupEntries;
import dev.ratchet.reconcile.recover.Recovery;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.setup.Scratch;
import dev.ratchet.transfer.backup.BackupFile;
import dev.ratchet.transfer.backup.StoredEntries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet recover}. */
@Command(
    name = "recover",
    description =
        "Put chosen entries or attributes from a backup or an archive back into the running cluster.")
public final class RecoverCommand implements Callable<Integer> {
  @Mixin OneServer server = new OneServer();

  @Parameters(
      arity = "1..*",
      paramLabel = "[FILE] DN",
      description =
          "The backup, unless --archive is given, and then the entries, by the names that they have there. It is unpacked in $TMPDIR for the time.")
  List<String> words = List.of();

  @Option(names = "--subtree", description = "Also the entries below them.")
  boolean subtree;

  @Option(
      names = "--attribute",
      paramLabel = "NAME",
      split = ",",
      description =
          "Only these attributes. A live entry's password and locks are set only if named.")
  List<String> attributes = List.of();

  @Option(names = "--dry-run", description = "List what would change, and write nothing.")
  boolean dryRun;

  @Mixin PastDirectory past = new PastDirectory();

  @Override
  public Integer call() throws IOException {
    List<String> names = past.isArchive() ? words : words.subList(1, words.size());
    if (names.isEmpty()) {
      throw new ConfigException("give the backup, and then the entries' DNs");
    }
    Path backup = past.backup(past.isArchive() ? null : Path.of(words.getFirst()));
    ClusterOptions.Connection connection = server.target.connect();
    OneServer.Session session =
        new OneServer.Session(connection.client(), connection.server(server.name));
    OutcomeReport report = new OutcomeReport();
    try (Scratch scratch = Scratch.forBackup()) {
      Path unpacked = scratch.folder;
      try (BackupFile source = past.key().open(backup, scratch)) {
        if (!source.manifest().cluster().equals(server.target.clusterId(connection))) {
          throw new IOException(backup + " is a backup of another cluster");
        }
        var _ = past.unpack(source, unpacked, null);
      }
      try (StoredEntries entries = StoredEntries.open(unpacked, unpacked)) {
        if (!entries.isWhole()) {
          throw new IOException(backup + " is damaged: its journal is not whole");
        }
        BackupEntries old = new BackupEntries(entries.directory());
        new Recovery(old, new OverHttp(session), attributes, dryRun)
            .run(old.choose(names, subtree), report::add);
      }
    }
    return report.finish(dryRun);
  }

  private record OverHttp(OneServer.Session session) implements Recovering {
    @Override
    public Standings survey(Tasks request) throws IOException {
      return session.post("recover/survey", request, Standings.class);
    }

    @Override
    public Result renumber(Renumbering request) throws IOException {
      return session.post("recover/renumber", request, Result.class);
    }

    @Override
    public Results bringBack(Tasks request) throws IOException {
      return session.post("recover/bring-back", request, Results.class);
    }

    @Override
    public Results exchange(Tasks request) throws IOException {
      return session.post("recover/exchange", request, Results.class);
    }

    @Override
    public Results amend(Tasks request) throws IOException {
      return session.post("recover/amend", request, Results.class);
    }
  }
}
