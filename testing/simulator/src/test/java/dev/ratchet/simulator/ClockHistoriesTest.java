package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.check.DatesAreRight;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Scheduler;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which clocks are wrong. */
class ClockHistoriesTest {
  private static final long DAY_MILLIS = 86_400_000;

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, 700, -700, -DAY_MILLIS})
  void writesAreDatedInTheirOrderAcrossACut(long error) {
    Story story = Story.inSites(4, 2);
    story.network("AC BD");
    story.seconds(60);
    story.server("A").setClockError(error);
    assertDatedInOrder(story, "B", "A", "D", "C", "A", "B");
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void aCutDoesNotLetAFewWrongClocksOutvoteARightOne(long error) {
    Story story = Story.inSites(5, 2);
    story.server("C").setClockError(error);
    story.server("E").setClockError(error);
    story.seconds(10);
    story.network("ACE BD");
    story.seconds(60);
    assertDatedInOrder(story, "B", "A", "D");
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void aSlowAnswerGivesAWrongClockNoRoom(long error) {
    for (double phase = 0; phase < 2; phase += 0.5) {
      Story story = Story.of(3);
      story.server("A").setClockError(error);
      story.seconds(4 + phase);
      // The delay is on the way that widens the reading towards A's clock.
      for (String other : List.of("A", "B")) {
        story.stall(error < 0 ? "C" : other, error < 0 ? other : "C");
      }
      story.server("C").setClockError(Long.signum(error) * 50L);
      story.seconds(2);
      story.cluster.heal();
      story.seconds(0.01);
      assertIsRight(story, "A");
    }
  }

  @Test
  void theFirstWriteAfterAStartIsDatedInOrder() {
    Story story = Story.of(3);
    story.server("A").setClockError(-DAY_MILLIS);
    Fact before = story.save("B");
    story.seconds(0.1);
    story.restart("A");
    story.until(story.server("A")::serving);
    assertThat(timeOf(story.save("A"))).isGreaterThan(timeOf(before));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseThatTheUptimeHidesLeavesNoClockBehind(boolean setsWallClock) {
    Story story = Story.of(3);
    story.server("A").pause();
    story.seconds(4);
    story.server("A").resumeHidden(setsWallClock);
    story.seconds(setsWallClock ? 0 : 2);
    assertDatedInOrder(story, "B", "A", "C");
  }

  @Test
  void noWriteThatAHiddenPauseHasDatedEarlyIsAcknowledged() {
    for (double seconds : new double[] {0.7, 0.9, 1.4, 2.1, 4, 12}) {
      for (Story story : List.of(Story.of(2), Story.of(3), Story.inSites(7, 2))) {
        // Also so that the pause meets the questions for the time in each phase.
        story.seconds(3 + 3 * seconds);
        story.server("A").pause();
        story.seconds(seconds);
        story.server("A").resumeHidden(false);
        for (int saved = 0, tries = 0; saved < 3; tries++) {
          assertThat(tries).isLessThan(20);
          SimRequest write = story.attempt("A");
          if (write.succeeded()) {
            DatesAreRight.require(story.server("A"), write.fact());
            saved++;
          }
        }
      }
    }
  }

  @Test
  void norIsOneOfASiteThatWasPausedAsAWhole() {
    for (double seconds : new double[] {0.7, 4}) {
      Story story = Story.inSites(8, 2);
      story.cluster.world.wires.lengthenWan(40 * MILLISECOND);
      story.seconds(1);
      // The other site has most voters, whose clocks stay right.
      List<Machine> site = story.cluster.site("site1");
      site.forEach(Machine::pause);
      story.seconds(seconds);
      site.forEach(machine -> machine.resumeHidden(false));
      Map<SimRequest, Machine> open = new LinkedHashMap<>();
      int saved = 0;
      for (int turn = 0; turn < 60; turn++) {
        Machine server = site.get(turn % site.size());
        open.put(story.send(Story.letter(server.address()), SimEdit.Kind.MODIFY), server);
        story.seconds(0.01);
        for (SimRequest write : open.keySet().stream().filter(SimRequest::succeeded).toList()) {
          DatesAreRight.require(open.remove(write), write);
          saved++;
        }
      }
      assertThat(saved).isPositive();
    }
  }

  /**
   * A known issue, so the check is expected to fail. B cannot tell this from a jump of its own
   * clock, which must not move the time.
   */
  @Test
  void aServerThatStartsWithOnlyAPausedOneToAskTakesItsTime() {
    Story story = startedBesideAPausedServer();
    assertThat(story.server("B").replica().timeMillis())
        .isCloseTo(story.server("A").replica().timeMillis(), within(50L));
    assertThatThrownBy(() -> assertIsRight(story, "B")).hasMessageContaining("wrongly by -");
  }

  @Test
  void theTimeThatAStartTookFromAPausedServerIsPutRightByTheNextVoter() {
    Story story = startedBesideAPausedServer();
    story.server("C").start();
    story.seconds(3);
    assertIsRight(story, "A");
    assertIsRight(story, "B");
  }

  private static Story startedBesideAPausedServer() {
    Story story = Story.of(3);
    story.server("C").crash();
    story.server("A").pause();
    story.server("B").crash();
    story.seconds(3);
    story.server("B").start();
    story.server("A").resumeHidden(false);
    story.seconds(5);
    return story;
  }

  @Test
  void aNewClustersServerDoesNotTakeTheTimeOfAPausedOne() {
    for (String roles : List.of("ABC", "ACB", "BAC", "BCA", "CAB", "CBA")) {
      Story story = Story.unstarted(3);
      story.cluster.world.machines().forEach(Machine::start);
      story.until(() -> story.cluster.world.machines().stream().allMatch(Machine::serving));
      story.seconds(0.2);
      story.server(roles.substring(2)).crash();
      story.network("A B C");
      Machine paused = story.server(roles.substring(1, 2));
      paused.pause();
      story.seconds(3);
      paused.resumeHidden(false);
      story.seconds(3);
      story.network("ABC");
      story.seconds(5);
      assertIsRight(story, roles.substring(0, 1));
    }
  }

  @Test
  void twoSitesThatGoByTheirOwnClocksBothSave() {
    Story story = sitesWithTimesOfTheirOwn();
    for (int turn = 0; turn < 5; turn++) {
      for (String server : List.of("A", "B")) {
        assertThat(story.attempt(server).succeeded()).as(server).isTrue();
      }
      story.seconds(3);
    }
  }

  @Test
  void aSiteThatGoesByItsOwnClocksStillNoticesAHiddenPause() {
    Story story = sitesWithTimesOfTheirOwn();
    story.server("A").pause();
    story.seconds(4);
    long before = timeOf(story.save("D"));
    story.server("A").resumeHidden(false);
    for (int saved = 0, tries = 0; saved < 3; tries++) {
      assertThat(tries).isLessThan(20);
      SimRequest write = story.attempt("A");
      if (write.succeeded()) {
        assertThat(timeOf(write.fact())).isGreaterThan(before - 100);
        saved++;
      }
    }
  }

  /** The third site is dead, and the other two voters' clocks disagree. */
  private static Story sitesWithTimesOfTheirOwn() {
    Story story = Story.inSites(6, 3);
    List.of("C", "F").forEach(name -> story.server(name).crash());
    story.seconds(20);
    List<String> living = List.of("A", "D", "B", "E");
    living.forEach(name -> story.server(name).crash());
    List.of("B", "E").forEach(name -> story.server(name).setClockError(1200));
    living.forEach(name -> story.server(name).start());
    story.seconds(20);
    return story;
  }

  @Test
  void ofTwoServersNeitherFollowsTheOther() {
    Story story = Story.of(2);
    long before = timeOf(story.save("B"));
    story.server("A").setClockError(DAY_MILLIS);
    story.seconds(10);
    assertThat(timeOf(story.save("B")) - before).isBetween(10_000L, 11_000L);
  }

  @Test
  void aClockThatIsAheadTrimsNothingEarlyAndIsReported() {
    Story story = Story.of(3);
    for (int i = 0; i < 10; i++) {
      story.save("A");
    }
    story.server("A").setClockError(DAY_MILLIS);
    story.seconds(130);
    assertThat(story.notices("A", Notice.TRIMMED)).isZero();
    assertThat(story.notices("A", Notice.OPERATOR)).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void aServerThatStartsInACutTakesTheTimeFromItsMate(long error) {
    Story story = Story.inSites(4, 2);
    story.network("AC BD");
    story.seconds(10);
    for (String server : List.of("A", "C")) {
      story.server(server).crash();
      story.server(server).setClockError(error);
      story.server(server).start();
      story.until(story.server(server)::serving);
      assertDatedInOrder(story, "B", server, "D");
      story.server(server).setClockError(0);
      story.seconds(6);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeDoesNotGoBackWithMostVotersWhileOneIsRight(boolean restart) {
    Story story = Story.of(3);
    for (String server : List.of("B", "C")) {
      story.server(server).setClockError(-DAY_MILLIS);
    }
    if (restart) {
      List.of("B", "C").forEach(story::restart);
    }
    story.seconds(10);

    for (String server : List.of("A", "B", "C")) {
      assertIsRight(story, server);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3000, DAY_MILLIS})
  void norWhileOneIsAhead(long error) {
    Story story = Story.of(3);
    story.server("A").setClockError(error);
    story.seconds(10);
    List.of("B", "C").forEach(server -> story.server(server).setClockError(-DAY_MILLIS));
    story.seconds(10);

    for (String server : List.of("A", "B", "C")) {
      assertIsRight(story, server);
    }
  }

  @Test
  void theTimeDoesNotGoBackWhileAVoterIsOutOfReach() {
    Story story = Story.inSites(4, 2);
    story.network("AC BD");
    story.seconds(10);
    List.of("A", "C").forEach(server -> story.server(server).setClockError(-DAY_MILLIS));
    story.seconds(10);

    assertIsRight(story, "A");
  }

  @Test
  void aSiteWhoseClocksAreAllWrongGoesByTheVoters() {
    Story story = Story.inSites(9, 3);
    story.seconds(20);
    for (String server : List.of("C", "F", "I")) {
      story.server(server).setClockError(DAY_MILLIS);
    }
    List.of("C", "F", "I").forEach(story::restart);
    story.seconds(10);

    for (String server : List.of("C", "F", "I")) {
      assertIsRight(story, server);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void theTimeFollowsOnceAllClocksAreSetRight(long error) {
    Story story = Story.of(7);
    story.cluster.living().forEach(machine -> machine.setClockError(error));
    story.seconds(15);
    story.cluster.living().forEach(machine -> machine.setClockError(0));
    story.seconds(15);

    assertIsRight(story, "A");
    assertIsRight(story, "G");
  }

  @Test
  void twoServersThatStartWithClocksThatDisagreeTakeNoWrites() {
    Story story = Story.of(2);
    story.server("A").setClockError(DAY_MILLIS);
    story.cluster.living().forEach(Machine::crash);
    story.cluster.living().forEach(Machine::start);
    story.seconds(5);
    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.NO_TIME);
    assertThat(story.attempt("B").outcome()).isEqualTo(Outcome.NO_TIME);
    assertThat(story.status("B").knowsTime()).isFalse();

    story.server("A").setClockError(0);
    story.seconds(3);
    assertIsRight(story, "A");
  }

  @Test
  void aPauseThatAnUptimeHidesInACutSetsNobodyBack() {
    Story story = Story.inSites(9, 3);
    story.network("CFI ABDEGH");
    story.seconds(10);
    story.server("F").pause();
    story.seconds(4);
    story.server("F").resumeHidden(false);
    story.seconds(5);

    for (String server : List.of("C", "F", "I")) {
      assertIsRight(story, server);
    }
  }

  @Test
  void aStartOnASlowClockDatesNothingBeforeItsJournalsEnd() {
    Story story = Story.of(3);
    long last = timeOf(story.save("A"));
    story.server("A").crash();
    story.server("A").setClockError(-DAY_MILLIS);
    story.network("BC");
    story.server("A").start();
    story.seconds(1);

    assertThat(story.server("A").replica().timeMillis()).isGreaterThanOrEqualTo(last);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerWithoutTheTimeDatesNoArrivalTooEarly(boolean isInItsJournal) {
    Story story = Story.of(3);
    Machine slow = story.server("A");
    slow.hangStore(Scheduler.SECOND);
    story.network(isInItsJournal ? "ABC" : "BC");
    Fact write = story.save("B");
    story.cluster.living().forEach(Machine::crash);
    story.network("ABC");
    story.seconds(60);
    slow.setClockError(-DAY_MILLIS);
    slow.start();
    story.cluster.world.scheduler.after(Scheduler.SECOND, story.server("B")::start);

    story.until(() -> slow.entries().get(write.index()));
    assertThat(slow.replica().knowsTime()).isFalse();
    assertThat(slow.replica().timeMillis()).isGreaterThan(timeOf(write) + 60_000);
  }

  private static void assertIsRight(Story story, String server) {
    DatesAreRight.require(story.server(server), story.save(server));
  }

  private static void assertDatedInOrder(Story story, String... servers) {
    long last = 0;
    for (String server : servers) {
      story.seconds(0.2);
      long time = timeOf(story.save(server));
      assertThat(time).as(server).isGreaterThan(last);
      last = time;
    }
  }

  private static long timeOf(Fact write) {
    return write.change().stamp().timeMillis();
  }
}
