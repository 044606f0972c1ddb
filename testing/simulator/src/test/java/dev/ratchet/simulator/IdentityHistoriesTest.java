package dev.ratchet.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.wire.Message.Gap;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.MemorySnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Histories in which the host's token and randomness do not tell a server what happened to it. */
class IdentityHistoriesTest {
  private static final int EVERY_READ = 100;

  @Test
  void aSnapshotThatReplaysTokenAndRandomnessNeverRepeatsAName() {
    Story story = Story.of(3);
    MemorySnapshot memory = memoryOf(story, "A");
    Set<UUID> identities = new HashSet<>();
    for (int i = 0; i < 4; i++) {
      story.server("A").replay(memory);
      story.until(story.server("A")::serving);
      identities.add(story.status("A").identity().invocationId());
      story.save("A");
      story.network("AB C");
      story.save("A");
      story.settle();
    }
    assertThat(identities).hasSize(4);
  }

  @Test
  void twoServersThatReplayTogetherTakeTheirNamesFromAThird() {
    Story story = Story.of(5);
    MemorySnapshot ofA = memoryOf(story, "A");
    MemorySnapshot ofB = memoryOf(story, "B");
    Set<RunId> runs = new HashSet<>();
    for (int i = 0; i < 4; i++) {
      story.network("AB CDE");
      story.server("A").replay(ofA);
      story.server("B").replay(ofB);
      story.seconds(0.2);
      story.settle();
      runs.add(story.status("A").run());
    }
    assertThat(runs).hasSize(4);
  }

  @Test
  void serversThatNeverMetTheLostRunExposeAnUnseenRevert() {
    Story story = Story.of(8);
    DiskImage poweredOff = runUnseenByMost(story);

    revertUnseenAmongStrangers(story, poweredOff);
  }

  /** H starts once with only A, B and C in reach. Returns its disk from before. */
  static DiskImage runUnseenByMost(Story story) {
    story.server("H").crash();
    DiskImage poweredOff = story.snapshot("H");
    story.seconds(5);
    story.network("ABCDEFG ABCH");
    story.server("H").start();
    story.until(story.server("H")::serving);
    story.seconds(1);
    story.server("H").crash();
    story.seconds(5);
    return poweredOff;
  }

  /** The others become a site of their own, of which none has had a link to that run. */
  static void revertUnseenAmongStrangers(Story story, DiskImage image) {
    for (String server : List.of("A", "B", "C")) {
      story.server(server).crash();
      story.seconds(5);
    }
    story.network("DEFGH");
    story.cluster.restore(story.server("H"), image, "its old disk");
    story.cluster.identities.expectNewIdentity(story.server("H"));
    assertThat(story.staysAtGate("H")).isTrue();
    story.settle();
  }

  @Test
  void theyAlsoExposeAnImageThatWasTakenWhileItServed() {
    Story story = Story.of(7);
    story.network("ABCDEF AFG");
    story.seconds(15);
    DiskImage running = story.snapshot("G");
    Fact write = story.strand("G");
    story.seconds(11);

    revertUnseen(story, running);

    assertThat(story.shows("G", write)).isTrue();
  }

  /** G's witnesses, A and F, are the only servers that have heard from it since the image. */
  private static void revertUnseen(Story story, DiskImage image) {
    story.network("ABCDEF BCDEG");
    story.cluster.restore(story.server("G"), image, "its old disk");
    story.cluster.identities.expectNewIdentity(story.server("G"));
    assertThat(story.staysAtGate("G")).isTrue();
    story.settle();
  }

  @Test
  void aGapInItsOwnChangesMakesAServerSuspect() {
    Story story = Story.of(3);
    UUID before = story.status("A").identity().invocationId();
    RunId run = story.status("A").run();

    story.cluster.world.wires.inject(
        story.server("B"), story.server("A"), new Gap(new RunId(1, 2)));
    story.seconds(1);
    assertThat(story.status("A").run()).as("the gap is in another run").isEqualTo(run);
    story.cluster.identities.expectNewIdentity(story.server("A"));
    story.cluster.world.wires.inject(story.server("B"), story.server("A"), new Gap(run));
    story.seconds(1);

    assertThat(story.status("A").identity().invocationId()).isNotEqualTo(before);
    story.settle();
  }

  private static MemorySnapshot memoryOf(Story story, String server) {
    return requireNonNull(story.server(server).snapshotMemory(EVERY_READ));
  }
}
