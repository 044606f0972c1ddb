package dev.ratchet.simulator.trial;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.FileJournal;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.replication.record.ServerEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ratchet simulate age}: years of restarts and reverts for a lab, in a second. */
@Command(
    name = "age",
    description =
        "Add retired runs to a stopped lab server. Its whole cluster then keeps them for good.")
@SuppressWarnings("NullAway.Init")
public final class AgeCommand implements Callable<Integer> {
  private static final int RUNS_PER_BATCH = 1000;
  private static final int MOST_RUNS = 1_000_000;

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DATA", description = "The server's data directory.")
  Path data;

  @Option(names = "--runs", paramLabel = "N", required = true, description = "Such as 100000.")
  int runs;

  @Option(
      names = "--clones",
      paramLabel = "N",
      description = "Clones that have expired (default: 0).")
  int clones;

  @Option(
      names = "--pools",
      paramLabel = "N",
      description = "ID pools that are used up (default: 0).")
  int pools;

  @Override
  public Integer call() throws IOException {
    if (runs < 1 || runs > MOST_RUNS) {
      throw new ParameterException(spec.commandLine(), "use 1 to " + MOST_RUNS + " runs");
    }
    if (Math.min(clones, pools) < 0 || Math.max(clones, pools) > MOST_RUNS) {
      throw new ParameterException(
          spec.commandLine(), "use 0 to " + MOST_RUNS + " clones and pools");
    }
    if (!DataDirectory.isUsed(data)) {
      throw new ParameterException(spec.commandLine(), data + " is not a server's data directory");
    }
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      FileJournal journal = disk.journal();
      journal.append(leftovers(Ledger.open(disk)));
      history(journal.lastUsn(), runs, System.currentTimeMillis(), new SecureRandom())
          .forEach(journal::append);
      journal.awaitSync();
    } catch (IOException e) {
      spec.commandLine().getErr().println(spec.qualifiedName() + ": " + e.getMessage());
      return 1;
    }
    spec.commandLine().getOut().printf("Added %,d retired runs. Start the server.%n", runs);
    return 0;
  }

  private Batch leftovers(Ledger ledger) {
    long now = System.currentTimeMillis();
    String site = ledger.roster().active().stream().map(ServerEntry::site).findFirst().orElse("");
    List<Control> records = new ArrayList<>();
    for (int i = 0; i < clones; i++) {
      String address = "127.%d.%d.%d:7389".formatted(100 + (i >> 16), (i >> 8) & 255, i & 255);
      List<String> witnesses = ledger.roster().layout().serversOf(site).stream().limit(2).toList();
      records.add(
          new ServerEntry(
              address,
              site,
              "name=clone" + i,
              2,
              witnesses,
              UUID.randomUUID(),
              "it is a clone",
              now,
              now,
              true,
              Placement.NONE));
      records.add(new Control.Departure(address, 2, false));
    }
    if (pools > 0) {
      records.add(
          new Control.Claim(
              Arrays.stream(
                      ledger.claims().firstFree(pools, PoolRange.all(Tuning.DEFAULT.poolCount())))
                  .boxed()
                  .toList()));
    }
    SecureRandom names = new SecureRandom();
    RunId run = new RunId(names.nextLong(), names.nextLong());
    List<Change> changes = new ArrayList<>();
    for (Control record : records) {
      changes.add(
          new Change(
              new Stamp(0, now, run, changes.size() + 1L), changes.size(), true, record.encode()));
    }
    return new Batch(ledger.lastUsn(), now, changes, List.of(), List.of(), null);
  }

  /** One change from each of that many runs. It is a claim of no pool, which changes nothing. */
  static List<Batch> history(long afterUsn, int runs, long timeMillis, RandomGenerator names) {
    byte[] claim = new Control.Claim(List.of()).encode();
    List<Batch> batches = new ArrayList<>();
    for (int done = 0; done < runs; done += RUNS_PER_BATCH) {
      List<Change> changes = new ArrayList<>();
      for (int i = done; i < Math.min(runs, done + RUNS_PER_BATCH); i++) {
        RunId run = new RunId(names.nextLong(), names.nextLong());
        changes.add(new Change(new Stamp(0, timeMillis, run, 1), 0, true, claim));
      }
      batches.add(new Batch(afterUsn + done, timeMillis, changes, List.of(), List.of(), null));
    }
    return batches;
  }
}
