package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.wire.Message.Pulse;
import dev.ratchet.simulator.cluster.Cluster;
import dev.ratchet.simulator.world.Conditions;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories about what a start must hear before it opens. */
class StartHistoriesTest {
  @Test
  void twoOutdatedServersDoNotOpenOnEachOthersWord() {
    Story story = Story.of(5);
    missWrite(story, "DE", "A");
    story.network("ABC DE");
    start(story, "DE");

    assertThat(story.staysAtGate("D") && story.staysAtGate("E")).isTrue();
    assertThat(story.status("D").waitingFor()).containsExactlyInAnyOrder("s0", "s1", "s2");
    story.settle();
  }

  @Test
  void copiedFilesThatAreDueASummaryWaitAloneForTheirFirstRun() {
    Tuning usual = Tuning.DEFAULT;
    Tuning eager =
        new Tuning(
            usual.retentionMillis(),
            0,
            usual.poolSize(),
            usual.poolCount(),
            usual.bulkBacklog(),
            usual.healBacklog(),
            usual.bulkSlots(),
            usual.bulkBytesPerSecond(),
            usual.probationMillis(),
            usual.voterPatienceMillis(),
            usual.expiryMillis(),
            usual.timing());
    Cluster cluster = new Cluster(1, Conditions.CALM, eager, true);
    cluster.found(3, 1, Cluster.Start.COPIED, Cluster.poolsTaken(1));
    Machine copy = cluster.machine("s1");
    copy.start();

    assertThat(cluster.runUntil(copy::serving, SECOND)).isFalse();
    cluster.settle();
    assertThat(copy.snapshotDisk().summaryBytes()).isPositive();
  }

  @Test
  void oneServerThatStayedUpAloneIsNoEvidence() {
    Story story = Story.of(5);
    story.network("ABC DE");
    missWrite(story, "E", "A");
    start(story, "E");

    assertThat(story.staysAtGate("E")).isTrue();
    story.settle();
  }

  @Test
  void aRevertedServerDoesNotMakeAMajority() {
    Story story = Story.of(3);
    DiskImage oldB = story.snapshot("B");
    missWrite(story, "C", "A");
    story.network("A BC");
    story.revert("B", oldB);
    start(story, "C");

    assertThat(story.staysAtGate("C")).isTrue();
    story.settle();
  }

  @Test
  void aStartNamesTheMemberThatAnsweredOnlyAsASuspect() {
    Story story = Story.of(3);
    story.server("A").crash();
    story.server("C").crash();
    story.revert("B", story.snapshot("B"));
    story.server("C").start();
    story.seconds(3);
    story.server("B").dieForGood();
    story.seconds(3);

    assertThat(story.status("C").waitingFor()).contains("s1");
  }

  @Test
  void aMajorityAtTheGateStillCatchesUpWithAServerThatServes() {
    Story story = Story.of(5);
    missWrite(story, "CDE", "A");
    story.server("B").crash();
    start(story, "CDE");
    story.until(
        () -> story.hasLink("C", "A") && story.hasLink("D", "A") && story.hasLink("E", "A"));

    // A keeps up its heartbeat, but is too busy to supply anyone.
    story.server("A").pause();
    for (int beat = 0; beat < 20; beat++) {
      for (String to : List.of("C", "D", "E")) {
        story.cluster.world.wires.inject(
            story.server("A"), story.server(to), new Pulse(true, false, 0, true, true));
      }
      story.seconds(0.25);
    }

    assertThat(story.server("D").serving()).isFalse();
    story.settle();
  }

  @Test
  void aSiteThatRebootsWithoutItsWanOpensOnceAQuorumAnswers() {
    Story story = Story.inSites(15, 3);
    story.seconds(30);
    Fact write = story.save("A");
    story.seconds(1);
    story.network("ADGJM BCEFHIKLNO");
    "ADGJM".chars().forEach(letter -> server(story, letter).losePower());

    start(story, "ADG");
    assertThat(story.staysAtGate("A")).isTrue();
    start(story, "J");

    assertThat(story.staysAtGate("D")).isFalse();
    assertThat(story.shows("D", write)).isTrue();
    story.seconds(8);
    story.save("D");
    story.settle();
  }

  @Test
  void discardedClonesDoNotCountAgainstTheMajority() {
    Story story = Story.of(3).withClones(3);
    "DEF".chars().forEach(letter -> server(story, letter).dieForGood());
    story.seconds(5);
    "ABC".chars().forEach(letter -> server(story, letter).losePower());
    start(story, "AB");

    assertThat(story.staysAtGate("A")).isFalse();
    story.settle();
  }

  @Test
  void serversThatAreEachAloneInTheirSiteOpenWithMostOfTheCluster() {
    Story story = Story.inSites(5, 5);
    "ABCDE".chars().forEach(letter -> server(story, letter).losePower());
    start(story, "AB");
    assertThat(story.staysAtGate("A")).isTrue();
    start(story, "C");

    assertThat(story.staysAtGate("A")).isFalse();
    story.settle();
  }

  @Test
  void aRevertThatIsSeenWaitsForAnotherSite() {
    Story story = Story.inSites(7, 2);
    story.seconds(30);
    assertThat(story.voters("G")).isEqualTo("ABCDE");
    DiskImage oldG = story.snapshot("G");
    story.network("ACEG BDF");
    story.seconds(10);
    Fact remote = story.save("B");

    story.cluster.reads.expect(story.server("G"), remote);
    story.revert("G", oldG);

    assertThat(story.staysAtGate("G")).isTrue();
    assertThat(story.status("G").waitingFor()).contains("s1", "s3");
    story.settle();
  }

  /** Stops some servers, and saves a write that they must show when they next open. */
  private static void missWrite(Story story, String stopped, String writer) {
    stopped.chars().forEach(letter -> server(story, letter).crash());
    story.seconds(5);
    Fact write = story.write(writer);
    stopped.chars().forEach(letter -> story.cluster.reads.expect(server(story, letter), write));
  }

  private static void start(Story story, String servers) {
    servers.chars().forEach(letter -> server(story, letter).start());
  }

  private static Machine server(Story story, int letter) {
    return story.server(Character.toString(letter));
  }
}
