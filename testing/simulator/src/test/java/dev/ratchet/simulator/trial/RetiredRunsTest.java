package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Retired runs stay in a summary's bytes, and must still count wherever a run does. */
class RetiredRunsTest {
  private static final int RUNS = 3000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiredRunsOutlastTrimsRestartsAndAReseedOrAMount(boolean reseeds) {
    BusyCluster hospital =
        new BusyCluster(
            new BusyCluster.Shape(3, 1, 40, 200, 1),
            RUNS,
            Tuning.DEFAULT.withRetentionMillis(1000));
    Cluster cluster = hospital.cluster;
    if (reseeds) {
      cluster.world.dropOldLayers();
    }
    Machine machine = cluster.machine("s2");
    DiskImage snapshot = machine.snapshotDisk();
    List<RunId> retired = new ArrayList<>();
    for (int i = 0; i < RUNS; i++) {
      retired.add(cluster.world.facts.get(i).change().origin());
    }

    for (int restarts = 1; restarts <= 3; restarts++) {
      int before = Cluster.status(machine).runs();
      hospital.load(4 * SECOND);
      machine.crash();
      cluster.settle();
      assertThat(Cluster.status(machine).runs()).isEqualTo(before + 1);
    }
    cluster.revert(machine, snapshot);
    cluster.settle();

    assertThat(Cluster.status(machine).trimmedUsn() > RUNS).isEqualTo(reseeds);
    Replica replica = requireNonNull(machine.replica());
    assertThat(retired)
        .allMatch(run -> replica.covers(new SessionToken(run, 1, 0)))
        .noneMatch(run -> replica.covers(new SessionToken(run, 2, 0)));
  }

  @Test
  void ageAddsRunsToADataDirectory(@TempDir Path data) throws IOException {
    CommandLine age = new CommandLine(new AgeCommand());
    String[] arguments = {data.toString(), "--runs", "2500"};
    DiskLimits limits = DiskLimits.of(Long.MAX_VALUE, 0);
    assertThat(age.execute(arguments)).as("an empty directory").isEqualTo(2);
    try (DataDirectory directory = new DataDirectory(data, "cluster", limits)) {
      directory.current().close();
    }

    assertThat(age.execute(arguments)).isZero();

    try (DataDirectory directory = new DataDirectory(data, "cluster", limits);
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      assertThat(Ledger.open(disk).vector().size()).isEqualTo(2500);
    }
  }
}
