package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Hang;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Catch-ups beside a server that stays sick, and holds a loan, a slot or a place in a chain. */
class SickHoldersTest {
  private static final int GATE_BACKLOG = 100;
  private static final int HEAL_BACKLOG = 2000;
  private static final long RETENTION_MILLIS = 3_600_000;

  private Cluster cluster;
  private List<Machine> near;
  private List<Machine> far;
  private final List<Machine> sick = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"FETCH_WRITE", "FETCH_SYNC", "READYING", "JOURNAL", "slow", "lossy"})
  void aRevertedServerOpensBesideSickClones(String fault) {
    found(3, 1, RETENTION_MILLIS);
    Machine reverted = near.getLast();
    DiskImage weekly = reverted.snapshotDisk();
    write(near, 3000);
    addSick(3, "site0", weekly, fault);
    write(near, 3000);

    cluster.revert(reverted, weekly);

    assertThat(cluster.runUntil(reverted::serving, 15 * SECOND)).isTrue();
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FETCH_WRITE", "FETCH_SYNC", "READYING", "JOURNAL", "slow"})
  void aSiteHealsBesideSickClones(String fault) {
    found(6, 2, RETENTION_MILLIS);
    DiskImage weekly = far.getFirst().snapshotDisk();
    write(far, 3000);
    addSick(3, "site1", weekly, fault);

    cutAndWrite(2 * HEAL_BACKLOG);

    assertHealed(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FETCH_SYNC", "JOURNAL"})
  void aBacklogCrossesBesideSickNewServers(String fault) {
    found(4, 2, RETENTION_MILLIS);
    addSick(4, "site0", new DiskImage(), fault);

    cutAndWrite(HEAL_BACKLOG / 2);

    assertHealed(10);
  }

  /** They wait at their gates for the heal, and so are the first to fetch over the WAN. */
  @ParameterizedTest
  @ValueSource(strings = {"UPLOAD", "READYING+UPLOAD"})
  void aSiteHealsThoughItsClonesPassNothingOn(String fault) {
    found(6, 2, RETENTION_MILLIS);
    DiskImage weekly = far.getFirst().snapshotDisk();
    cutAndWrite(2 * HEAL_BACKLOG);
    for (int i = 0; i < 3; i++) {
      afflict(cluster.launch("site1", weekly.copy()), fault);
    }
    cluster.isolate(cluster.site("site1"));
    cluster.run(5 * SECOND);

    assertHealed(15);
  }

  /** The first fetches over the WAN, and the others from it. */
  @ParameterizedTest
  @CsvSource({
    "6, 0, FETCH_WRITE, 25",
    "6, 1, FETCH_WRITE, 25",
    "6, 2, FETCH_WRITE, 25",
    "6, 0, FETCH_SYNC, 15",
    "6, 1, FETCH_SYNC, 15",
    "6, 0, READYING, 15",
    "6, 0, slow, 25",
    "6, 1, slow, 25",
    "6, 2, slow, 25",
    "6, 0, JOURNAL, 15",
    "6, 0, UPLOAD, 10",
    "6, 0, READYING+UPLOAD, 20",
    "4, 0, UPLOAD, 10",
    "4, 0, READYING+UPLOAD, 50",
    "6, 0, lossy, 30",
    "6, 1, lossy, 30",
    "6, 0, starved, 15",
    "4, 0, FETCH_WRITE, 25",
    "4, 1, FETCH_WRITE, 25",
    "4, 0, FETCH_SYNC, 25",
    "4, 1, READYING, 50"
  })
  void aSiteHealsThoughAMemberIsSick(int servers, int age, String fault, int seconds) {
    found(servers, 2, RETENTION_MILLIS);
    cutAndWrite(5 * HEAL_BACKLOG);

    afflict(far.get(age), fault);

    assertHealed(seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"READYING", "FETCH_SYNC", "slow"})
  void aSiteOfTwoSavesWhileItsDroppedMemberFetchesWhatItMissed(String fault) {
    found(4, 2, RETENTION_MILLIS);
    cutAndWrite(5 * HEAL_BACKLOG);
    Machine sound = far.getFirst();
    Machine behind = far.getLast();
    int changes = near.getFirst().entries().cardinality();
    behind.pause();
    cluster.heal();
    assertThat(cluster.runUntil(() -> sound.entries().cardinality() >= changes, 30 * SECOND))
        .isTrue();
    cluster.run(5 * SECOND);

    afflict(behind, fault);
    behind.resume();

    for (int second = 0; second < 15; second++) {
      cluster.run(SECOND);
      SimRequest write = cluster.send(sound, new SimSession(), SimEdit.Kind.MODIFY, 0);
      assertThat(cluster.runUntil(write::succeeded, 2 * SECOND)).as("write %d", second).isTrue();
    }
    cluster.settle();
  }

  @ParameterizedTest
  @CsvSource({"SEAL, 25", "UPLOAD, 25", "lossy, 30"})
  void aSiteHealsThoughItsSourceIsSick(String fault, int seconds) {
    found(6, 2, RETENTION_MILLIS);
    cutAndWrite(5 * HEAL_BACKLOG);

    afflictFirstSource(fault);

    assertHealed(seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SEAL", "UPLOAD", "lossy"})
  void aRevertedServerLeavesASickSource(String fault) {
    found(4, 1, RETENTION_MILLIS);
    Machine reverted = near.getLast();
    DiskImage weekly = reverted.snapshotDisk();
    write(near, 20_000);
    afflictFirstSource(fault);

    cluster.revert(reverted, weekly);

    assertThat(cluster.runUntil(reverted::serving, 20 * SECOND)).isTrue();
    assertThat(sick).hasSize(1);
    cluster.settle();
  }

  @Test
  void aCopyThatHangsKeepsNoJournalFromBeingTrimmed() {
    found(3, 1, 1000);
    addSick(3, "site0", new DiskImage(), "FETCH_SYNC");
    write(near, 1000);
    long written = Cluster.status(near.getFirst()).lastUsn();

    cluster.run(45 * SECOND);

    assertThat(near).allMatch(machine -> Cluster.status(machine).trimmedUsn() > written / 2);
    cluster.settle();
  }

  @Test
  void theStatusNamesABorrowerThatHangs() {
    found(3, 1, RETENTION_MILLIS);
    DiskImage weekly = near.getLast().snapshotDisk();
    write(near, 1000);

    addSick(1, "site0", weekly, "FETCH_SYNC");

    assertThat(near.stream().flatMap(machine -> Cluster.status(machine).warnings().stream()))
        .containsExactly("Its files go too slowly to s3, so it supplies others too.");
    assertThat(Cluster.status(sick.getFirst()).warnings().toString()).contains("too slowly");
    cluster.settle();
    assertThat(cluster.living()).allMatch(machine -> Cluster.status(machine).warnings().isEmpty());
  }

  private void found(int servers, int sites, long retentionMillis) {
    Tuning tuning =
        new Tuning(
            retentionMillis,
            20_000,
            2048,
            999_000,
            GATE_BACKLOG,
            HEAL_BACKLOG,
            2,
            64 << 20,
            600_000,
            60_000,
            3_600_000,
            Timing.DEFAULT);
    BusyCluster busy =
        new BusyCluster(new BusyCluster.Shape(servers, sites, sites, 40, 1000, 16, 1), 0, tuning);
    cluster = busy.cluster;
    near = busy.byAge().stream().filter(machine -> machine.site().equals("site0")).toList();
    far = busy.byAge().stream().filter(machine -> machine.site().equals("site1")).toList();
  }

  private void addSick(int count, String site, DiskImage image, String fault) {
    for (int i = 0; i < count; i++) {
      afflict(cluster.launch(site, image.copy()), fault);
      cluster.run(SECOND);
    }
    cluster.run(4 * SECOND);
  }

  private void afflictFirstSource(String fault) {
    cluster.world.wires.tap((_, to, message, _) -> {
      if (message instanceof LayerAsk && sick.isEmpty()) {
        afflict(to, fault);
      }
    });
  }

  private void afflict(Machine machine, String fault) {
    sick.add(machine);
    switch (fault) {
      case "slow" -> machine.slowFetches(20 * SECOND);
      case "lossy" -> machine.losePackets(30);
      case "starved" -> machine.starve(10);
      default ->
          Pattern.compile("\\+").splitAsStream(fault).map(Hang::valueOf).forEach(machine::hang);
    }
  }

  private void cutAndWrite(int changes) {
    cluster.isolate(cluster.site("site1"));
    // Until the links have closed, so that they deliver none of the backlog at the heal.
    cluster.run(15 * SECOND);
    write(near, changes);
  }

  private void write(List<Machine> servers, int changes) {
    for (int i = 0; i < changes; i++) {
      cluster.send(servers.get(i % servers.size()), new SimSession(), SimEdit.Kind.MODIFY, 150);
      cluster.run(i % 100 == 0 ? 10 * MILLISECOND : 0);
    }
    cluster.run(SECOND);
  }

  /** Every sound server shows the backlog in time, and then saves a write. */
  private void assertHealed(int seconds) {
    int changes = near.getFirst().entries().cardinality();
    cluster.heal();
    assertThat(
            cluster.runUntil(
                () -> sound().stream().allMatch(it -> it.entries().cardinality() >= changes),
                seconds * SECOND))
        .as("the sound servers show the backlog")
        .isTrue();
    cluster.run(5 * SECOND);
    List<SimRequest> writes =
        sound().stream()
            .map(it -> cluster.send(it, new SimSession(), SimEdit.Kind.MODIFY, 0))
            .toList();
    assertThat(cluster.runUntil(() -> writes.stream().allMatch(SimRequest::succeeded), 5 * SECOND))
        .as("they save writes")
        .isTrue();
    cluster.settle();
  }

  private List<Machine> sound() {
    return cluster.living().stream().filter(machine -> !sick.contains(machine)).toList();
  }
}
