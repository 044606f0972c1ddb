package dev.ratchet.simulator.trial;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.Wires;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large backlogs, which travel as layers, or as packed blocks where those fail. */
class BulkPathTest {
  private static final int WRITES = 2000;
  private static final int BACKLOG = 12_000;

  /** A small budget makes a backlog take time. */
  private static final Tuning SLOW =
      new Tuning(
          3_600_000,
          20_000,
          2048,
          999_000,
          1000,
          200_000,
          2,
          1 << 19,
          600_000,
          60_000,
          3_600_000,
          Timing.DEFAULT);

  private final BusyCluster hospital =
      new BusyCluster(new BusyCluster.Shape(12, 3, 40, WRITES, 1), 0, SLOW);
  private final Cluster cluster = hospital.cluster;
  private final Machine last = cluster.world.machines().getLast();

  @Test
  void aRevertedServerGetsBlocksAndReportsItsProgress() {
    cluster.world.failSeals();
    DiskImage snapshot = last.snapshotDisk();
    writeBacklog();
    List<PackedChanges> blocks = new ArrayList<>();
    cluster.world.wires.tap((_, to, message, _) -> {
      if (message instanceof Changes sent && sent.block() instanceof PackedChanges block) {
        assertThat(to).isEqualTo(last);
        blocks.add(block);
      }
    });
    cluster.revert(last, snapshot);
    last.setApplyRate(4000);
    hospital.load(SECOND);
    hospital.loadUntil(() -> Cluster.status(last).nextStep().contains("left"), 5 * SECOND);

    assertThat(Cluster.status(last).nextStep())
        .matches("Catching up: [\\d,]+ of [\\d,]+ changes .* s left\\.");
    assertThat(blocks.stream().mapToInt(PackedChanges::count).sum()).isGreaterThan(BACKLOG / 3);
    cluster.settle();
    assertThat(Cluster.status(last).catchUp()).isNull();
  }

  @Test
  void theSourcesOpenSegmentComesAsBlocksToo() {
    cluster.world.failSeals();
    DiskImage snapshot = last.snapshotDisk();
    writeBacklog();
    List<Changes> plain = new ArrayList<>();
    cluster.world.wires.tap((_, to, message, _) -> {
      if (to.equals(last)
          && message instanceof Changes sent
          && sent.block() instanceof PlainChanges) {
        plain.add(sent);
      }
    });
    cluster.revert(last, snapshot);
    cluster.runUntil(last::serving, 30 * SECOND);

    assertThat(last.serving()).isTrue();
    assertThat(plain.stream().mapToInt(sent -> sent.block().count()).sum()).isLessThan(100);
    cluster.settle();
  }

  @Test
  void aCloneKeepsItsWitnessesWhileOthersOpenBeforeIt() {
    cluster.world.failSeals();
    DiskImage image = last.snapshotDisk();
    writeBacklog();
    Machine slow = cluster.launch(last.site(), image.copy());
    slow.setApplyRate(2000);
    List<String> lists = new ArrayList<>();
    cluster.world.watch(
        new Observer() {
          @Override
          public void noted(Machine machine, Notice notice, String text) {
            if (machine.equals(slow) && notice == Notice.WITNESSES && !slow.serving()) {
              lists.add(text);
            }
          }
        });
    List<Machine> quick = new ArrayList<>();
    while (quick.size() < 6) {
      cluster.run(SECOND / 2);
      quick.add(cluster.launch(last.site(), last.snapshotDisk()));
    }
    cluster.runUntil(slow::serving, 30 * SECOND);

    assertThat(quick).allMatch(Machine::serving);
    assertThat(lists).hasSize(1);
    cluster.settle();
  }

  @Test
  void aBlockWithAGapStopsThePull() {
    cluster.world.failSeals();
    DiskImage snapshot = last.snapshotDisk();
    writeBacklog();
    Map<Machine, Changes> sentBy = new HashMap<>();
    cluster.world.wires.tap((from, _, message, _) -> {
      if (message instanceof Changes sent && sent.block() instanceof PackedChanges) {
        sentBy.put(from, sent);
      }
    });
    cluster.revert(last, snapshot);
    assertThat(hospital.loadUntil(() -> !sentBy.isEmpty(), 5 * SECOND)).isTrue();
    Change afterGap = new Change(new Stamp(1, 1, new RunId(1, 1), 9), 8, false, new byte[3]);
    sentBy.forEach((source, sent) ->
        cluster.world.wires.inject(
            source,
            last,
            new Changes(
                sent.stream(), PackedChanges.of(List.of(afterGap)), 1, 1, 0, false, List.of())));

    assertThatThrownBy(() -> cluster.run(SECOND))
        .hasMessageContainingAll("raised an alarm", "follows 8, but this server holds up to 0");
    assertThat(cluster.world.facts.firstNamedLike(afterGap)).isNull();
  }

  @Test
  void aRevertedSitePullsItsBacklogOverTheWanOnce() {
    List<Machine> site = hospital.site(last.site());
    List<DiskImage> snapshots = site.stream().map(Machine::snapshotDisk).toList();
    writeBacklog();
    Meter meter = new Meter(cluster.world);
    for (int i = 0; i < site.size(); i++) {
      cluster.revert(site.get(i), snapshots.get(i));
    }
    hospital.loadUntil(() -> site.stream().allMatch(Machine::serving), 30 * SECOND);
    meter.stop();

    assertThat(site).allMatch(Machine::serving);
    assertThat(meter.backlogOverWanTo(site)).isLessThan(BACKLOG * 5 / 4);
    cluster.settle();
  }

  @Test
  void clonesFormChainsSoThatEachServerSendsTheBacklogOnce() {
    DiskImage image = last.snapshotDisk();
    writeBacklog();
    Map<Machine, Integer> sent = new HashMap<>();
    cluster.world.wires.tap(
        new Wires.Tap() {
          @Override
          public void sent(Machine from, Machine to, Message message, int bytes) {}

          @Override
          public void layerArrived(Machine from, Machine to, List<Fact> changes) {
            sent.merge(from, changes.size(), Integer::sum);
          }
        });
    cluster.world.wires.slowFiles(1000);
    List<Machine> clones =
        Stream.generate(() -> cluster.launch(last.site(), image.copy())).limit(16).toList();
    assertThat(cluster.runUntil(() -> clones.stream().allMatch(Machine::serving), 30 * SECOND))
        .isTrue();
    assertThat(sent).hasSize(clones.size());
    assertThat(sent.values()).allMatch(changes -> changes < BACKLOG * 5 / 4);
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "revert", "cut"})
  void clonesOutliveTheirRelay(String fault) {
    DiskImage image = last.snapshotDisk();
    writeBacklog();
    List<Machine> clones = new ArrayList<>();
    while (clones.size() < 16) {
      clones.add(cluster.launch(last.site(), image.copy()));
    }
    List<Machine> relays = new ArrayList<>();
    cluster.world.wires.tap((from, _, message, _) -> {
      if (message instanceof LayerReply && clones.contains(from) && !from.serving()) {
        relays.add(from);
      }
    });
    assertThat(hospital.loadUntil(() -> relays.size() > 4, 10 * SECOND)).isTrue();
    Machine relay = relays.getFirst();
    switch (fault) {
      case "crash" -> relay.crash();
      case "pause" -> relay.pause();
      case "revert" -> cluster.revert(relay, image.copy());
      default -> cluster.isolate(List.of(relay));
    }
    clones.remove(relay);
    cluster.runUntil(() -> clones.stream().allMatch(Machine::serving), 30 * SECOND);

    assertThat(clones).allMatch(Machine::serving);
    cluster.settle();
  }

  private void writeBacklog() {
    hospital.load(BACKLOG * SECOND / WRITES);
    cluster.run(SECOND);
  }
}
