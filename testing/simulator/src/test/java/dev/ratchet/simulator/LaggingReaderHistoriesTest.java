package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A server that lags, among restarts, pauses and cuts, answers nothing stale. C reads, and A
 * writes.
 */
class LaggingReaderHistoriesTest {
  @Test
  void aWriterThatOnlyItsLinkMadeKnownIsNotForgottenWithThatLink() {
    Story story = Story.of(3);
    story.server("C").setRoom(Room.NEARLY_FULL);
    story.seconds(1);
    story.cluster.launch("site0", story.snapshot("A"));
    story.until(story.server("D")::serving);
    keepReading(story, 1);
    SimRequest write = story.send("D", SimEdit.Kind.MODIFY);
    keepReading(story, 0.3);
    assertThat(write.succeeded()).isTrue();

    story.network("ABC ABD");
    story.cluster.world.wires.heal();
    story.until(() -> !story.hasLink("C", "D"));
    keepReading(story, 1);
    story.settle();
  }

  /** A and C are one site, and B and D the other. */
  private static Story pair() {
    Story story = Story.inSites(4, 2);
    story.seconds(4);
    story.warm("C");
    return story;
  }

  private static Story site(int servers) {
    Story story = Story.of(servers);
    story.seconds(4);
    story.warm("C");
    return story;
  }

  @Test
  void aServerWithAFullDiskStaysBusyWhenItsMateRestarts() {
    Story story = pair();
    story.server("C").setRoom(Room.NEARLY_FULL);
    story.seconds(4);
    Fact write = story.save("A");
    story.restart("A");
    story.until(story.server("A")::serving);
    for (int i = 0; i < 10; i++) {
      assertThat(read(story).succeeded()).isFalse();
    }
    assertThat(story.status("C").inSite().behind()).isTrue();

    story.server("C").setRoom(Room.PLENTY);
    story.seconds(5);
    assertAnswersWith(story, write);
  }

  @Test
  void aLongPauseEndsTheExcusesOfServersThatWereFrozenBefore() {
    for (double seconds : List.of(0.7, 8.0)) {
      Story story = site(3);
      List.of("A", "B").forEach(server -> story.server(server).pause());
      keepReading(story, 0.7);
      story.server("C").pause();
      story.server("C").setApplyRate(10);
      List.of("A", "B").forEach(server -> story.server(server).resume());
      Fact write = story.save("A");
      story.seconds(seconds);
      SimRequest first = story.send("C", null);
      story.server("C").resume();
      story.until(first::answered);
      assertAnswersWith(story, write);
    }
  }

  @Test
  void aThawedServerShowsWhatItsOnlyMateSavedBeforeARestart() {
    Story story = pair();
    story.server("C").pause();
    story.server("C").setApplyRate(10);
    story.seconds(4);
    Fact write = story.save("A");
    story.restart("A");
    story.until(story.server("A")::serving);
    story.seconds(1);
    story.server("C").resume();
    keepReading(story, 0.5);
    assertAnswersWith(story, write);
  }

  @Test
  void aSlowServerShowsWhatItsOnlyMateSavedBeforeARestart() {
    Story story = pair();
    story.server("C").setApplyRate(1);
    Fact write = story.save("A");
    story.restart("A");
    story.until(story.server("A")::serving);
    keepReading(story, 0.5);
    story.server("C").setApplyRate(1000);
    story.seconds(3);
    assertAnswersWith(story, write);
  }

  @Test
  void aServerThatHasJustOpenedTakesNoProxysWord() {
    Story story = site(3);
    story.server("C").crash();
    story.seconds(1);
    story.server("B").setApplyRate(1);
    story.save("A");
    story.server("C").setApplyRate(100);
    story.server("C").start();
    story.until(() -> !story.status("C").witnesses().isEmpty());
    story.seconds(0.002);
    assertThat(story.server("C").serving()).isFalse();
    story.stall("A", "C");
    story.server("C").setApplyRate(1);
    Fact write = story.save("A");
    keepReading(story, 0.3);
    story.cluster.heal();
    List.of("B", "C").forEach(server -> story.server(server).setApplyRate(1000));
    story.seconds(3);
    assertAnswersWith(story, write);
  }

  @Test
  void aServerWhoseDiskHadNoRoomIsNoProxyAtOnce() {
    Story story = site(3);
    story.server("B").setRoom(Room.NEARLY_FULL);
    story.seconds(2);
    List.of("B", "C").forEach(server -> story.server(server).setApplyRate(1));
    Fact write = story.save("A");
    story.stall("A", "B");
    story.stall("A", "C");
    story.server("B").setRoom(Room.PLENTY);
    keepReading(story, 0.3);
    story.cluster.heal();
    List.of("B", "C").forEach(server -> story.server(server).setApplyRate(1000));
    story.seconds(3);
    assertAnswersWith(story, write);
  }

  @Test
  void aServerWithoutAWitnessStaysBusyWhenTheWriterRestarts() {
    for (double secondsDown : List.of(0.0, 2.0)) {
      Story story = site(3).withClones(1);
      story.seconds(4);
      story.network("CD ABD");
      story.seconds(3);
      Fact write = story.save("D");
      story.server("D").crash();
      story.seconds(secondsDown);
      story.server("D").start();
      story.until(story.server("D")::serving);
      for (int i = 0; i < 6; i++) {
        assertThat(read(story).succeeded()).isFalse();
      }
      assertThat(story.status("C").inSite().refusal()).contains("too few");

      story.server("C").setApplyRate(10);
      story.cluster.heal();
      keepReading(story, 5);
      assertAnswersWith(story, write);
    }
  }

  @Test
  void aRestartedWritersLeaseDoesNotStandForItsEarlierRun() {
    Story story = site(5);
    story.server("C").setApplyRate(1);
    story.seconds(1);
    Fact write = story.save("A");
    List.of("B", "D", "E").forEach(server -> story.stall("C", server));
    story.restart("A");
    story.until(story.server("A")::serving);
    story.seconds(0.01);
    story.send("A", SimEdit.Kind.MODIFY);
    story.seconds(0.01);
    story.cluster.heal();
    keepReading(story, 0.5);
    story.server("C").setApplyRate(1000);
    story.seconds(3);
    assertAnswersWith(story, write);
  }

  @Test
  void aThawedServerShowsTheWritesOfOneThatItHasNeverMet() {
    Story story = site(5);
    story.server("C").pause();
    story.cluster.launch("site0", story.snapshot("A"));
    story.until(story.server("F")::serving);
    Fact write = story.save("F");
    story.seconds(0.001);
    story.server("C").setRoom(Room.NEARLY_FULL);
    story.server("C").resume();
    keepReading(story, 1);
    story.server("C").setRoom(Room.PLENTY);
    assertAnswersWith(story, write);
  }

  @Test
  void aSlowDiskDoesNotCutOffItsSite() {
    for (String slow : List.of("A", "C", "E")) {
      Story story = Story.inSites(6, 2, Story.Setting.STRICT);
      story.seconds(4);
      story.server(slow).slowSyncs(1000 * MILLISECOND);
      List<String> others =
          Stream.of("A", "B", "C", "D", "E", "F").filter(name -> !name.equals(slow)).toList();
      for (int i = 0; i < 40; i++) {
        others.forEach(server -> story.send(server, SimEdit.Kind.MODIFY));
        story.seconds(0.1);
      }
      for (int i = 0; i < 200; i++) {
        assertThat(story.timeToSave(others.get(i % 5))).isLessThan(200 * MILLISECOND);
      }
      story.server(slow).slowSyncs(0);
      story.settle();
    }
  }

  @Test
  void aBrokenConnectionExcusesNobody() {
    Story story = pair();
    story.server("C").setApplyRate(1);
    Fact write = story.save("A");
    story.network("ABD BCD");
    story.cluster.heal();
    keepReading(story, 0.2);
    assertAnswersWith(story, write);
  }

  @Test
  void aWriteWaitsUntilHalfOfTheSiteShowsIt() {
    Story story = site(3);
    story.server("B").setApplyRate(4);
    story.server("C").setApplyRate(2);
    story.stall("A", "C");
    story.cluster.world.scheduler.after(330 * MILLISECOND, story.cluster::heal);
    assertShownWhileReadThroughout(story);
  }

  @Test
  void aReaderThatOnlyAThirdServerHearsStillCountsAsPartOfTheSite() {
    Story story = site(3);
    story.network("AB BC");
    keepReading(story, 8);
    story.server("B").setApplyRate(4);
    story.server("C").setApplyRate(2);
    assertShownWhileReadThroughout(story);
  }

  @Test
  void aServerThatOnlyTheOthersHearCountsAgainstTheirStandingIn() {
    Story story = site(4);
    story.network("ABD ACD");
    keepReading(story, 8);
    story.server("C").setApplyRate(2);
    story.server("D").setApplyRate(2);
    story.stall("C", "A");
    story.cluster.world.scheduler.after(330 * MILLISECOND, story.cluster::heal);
    assertShownWhileReadThroughout(story);
  }

  @Test
  void aRestartedServerAsksAMateWithASlowDiskForItsLease() {
    Story story = pair();
    story.server("A").slowSyncs(600 * MILLISECOND);
    for (int i = 0; i < 10; i++) {
      story.save("C");
    }
    story.restart("C");
    story.until(story.server("C")::serving);
    story.seconds(2);
    story.warm("C");
    story.server("C").setApplyRate(1);
    Fact write = story.save("A");
    story.server("A").slowSyncs(0);
    assertAnswersWith(story, write);
  }

  @Test
  void aThawedWriterWaitsUntilAnotherServerHasHeardIt() {
    Story story = pair();
    story.warm("A");
    story.server("C").setApplyRate(1);
    story.cluster.world.wires.delayNext(story.server("A"), story.server("C"), 1300 * MILLISECOND);
    SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
    story.server("A").pause();
    keepReading(story, 1);
    story.server("A").resume();
    while (!write.answered()) {
      keepReading(story, 0.002);
    }
    assertAnswersWith(story, write.fact());
  }

  @Test
  void aServerThatWasFrozenDoesNotVouchForWhatWasSavedMeanwhile() {
    Story story = site(3);
    story.server("B").pause();
    keepReading(story, 1.2);
    story.server("B").setApplyRate(1);
    story.server("C").setApplyRate(2);
    Fact write = story.save("A");
    story.stall("A", "B");
    story.stall("A", "C");
    story.cluster.world.scheduler.after(300 * MILLISECOND, story.cluster::heal);
    story.server("B").resume();
    keepReading(story, 0.3);
    assertAnswersWith(story, write);
  }

  @Test
  void aSessionFromAnotherSiteWaitsForWhatIsShownNotWhatIsDurable() {
    Story story = Story.inSites(3, 2);
    story.seconds(10);
    story.server("B").setApplyRate(1);
    SimSession session = story.cluster.newSession();
    Fact write = story.save("A", session, SimEdit.Kind.MODIFY);
    story.seconds(0.01);
    assertThat(story.server("B").held().get(write.index())).isTrue();

    SimRequest read = story.cluster.send(story.server("B"), session, null, 0);
    story.until(read::answered);

    assertThat(read.succeeded()).isTrue();
    story.settle();
  }

  @Test
  void aFrozenMateHoldsUpReadsOnceAndAKilledOneHardly() {
    Story story = pair();
    story.server("A").pause();
    story.seconds(0.2);
    assertThat(timeToRead(story)).isLessThan(950 * MILLISECOND);
    for (int i = 0; i < 50; i++) {
      story.seconds(0.2);
      assertThat(timeToRead(story)).isLessThan(MILLISECOND);
    }
    story.settle();
    story.server("A").crash();
    story.seconds(0.001);
    assertThat(timeToRead(story)).isLessThan(550 * MILLISECOND);
    story.settle();
  }

  private static void assertShownWhileReadThroughout(Story story) {
    SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
    while (!write.answered()) {
      keepReading(story, 0.002);
    }
    assertThat(write.succeeded()).isTrue();
    assertAnswersWith(story, write.fact());
  }

  private static void keepReading(Story story, double seconds) {
    for (double left = seconds; left > 0; left -= 0.002) {
      story.send("C", null);
      story.seconds(0.002);
    }
  }

  private static void assertAnswersWith(Story story, Fact write) {
    assertThat(read(story).succeeded()).isTrue();
    assertThat(story.shows("C", write)).isTrue();
    story.server("B").setApplyRate(1000);
    story.server("C").setApplyRate(1000);
    story.settle();
  }

  private static long timeToRead(Story story) {
    long began = story.cluster.now();
    assertThat(read(story).succeeded()).isTrue();
    return story.cluster.now() - began;
  }

  private static SimRequest read(Story story) {
    SimRequest read = story.send("C", null);
    story.until(read::answered);
    return read;
  }
}
