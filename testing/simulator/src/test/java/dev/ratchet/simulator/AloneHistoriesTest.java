package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.wire.Message.Flow;
import dev.ratchet.replication.wire.Message.WayOut;
import dev.ratchet.simulator.check.SitesStayLinked;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the site ACE does without BDF, and when it does not. */
class AloneHistoriesTest {
  private static final List<String> HOME = List.of("A", "C", "E");
  private static final List<String> FAR = List.of("B", "D", "F");

  private final Story story = Story.inSites(6, 2);

  AloneHistoriesTest() {
    story.seconds(15);
  }

  @Test
  void aShortPauseOfTheOtherSiteWaivesNothing() {
    List<DiskImage> snapshots = HOME.stream().map(story::snapshot).toList();
    FAR.forEach(server -> story.server(server).pause());
    SimRequest write = story.send("E", SimEdit.Kind.MODIFY);
    story.seconds(4.9);
    assertThat(write.answered()).isFalse();

    for (int i = 0; i < HOME.size(); i++) {
      story.revert(HOME.get(i), snapshots.get(i));
    }
    story.settle();
  }

  @Test
  void aSiteSavesAloneAfterFiveSecondsAndSaysSo() {
    cut();
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED);
  }

  @Test
  void theFiveSecondsBeginNoEarlierThanTheCut() {
    for (int millis = 0; millis < 50; millis += 10) {
      story.cluster.run(millis * MILLISECOND);
      story.network("ACE BDF");
      assertThat(story.timeToSave("E")).isGreaterThanOrEqualTo(5 * SECOND);
      story.settle();
    }
  }

  @Test
  void aServerThatHearsNoWayOutIsNotAloneWhileAMateHasOne() {
    story.network("ACE ABCDF");
    story.seconds(15);
    for (String mate : List.of("A", "C")) {
      story.cluster.world.wires.inject(
          story.server(mate), story.server("E"), new WayOut(Flow.CLOSED, 0));
    }
    for (int look = 0; look < 70; look++) {
      story.seconds(0.1);
      SitesStayLinked.require(List.of(story.server("E")));
    }
    story.settle();
  }

  @Test
  void anotherSiteThatIsOnlySlowWaivesNothing() {
    FAR.forEach(server -> story.server(server).setApplyRate(200));
    List<SimRequest> writes = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      writes.add(story.send(HOME.get(i % 3), SimEdit.Kind.MODIFY));
      story.cluster.run(MILLISECOND / 4);
    }
    story.seconds(20);

    SitesStayLinked.require(story.cluster.living());
    assertThat(writes).noneMatch(write -> write.outcome() == Outcome.SAVED_ALONE);
  }

  @Test
  void anotherSiteWhoseDisksAreAllFullCannotHoldTheCopy() {
    FAR.forEach(server -> story.server(server).setRoom(Room.NEARLY_FULL));
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();
  }

  @Test
  void anotherSiteWhoseDisksAreAllStuckCannotHoldTheCopy() {
    FAR.forEach(server -> story.server(server).slowSyncs(60 * SECOND));
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED_ALONE);
  }

  @Test
  void aBusySiteFailsNoReadAndNoWriteAsACutBeginsAndEnds() {
    List<SimRequest> requests = new ArrayList<>();
    for (int millis = 0; millis < 9000; millis++) {
      if (millis == 500) {
        cut();
      } else if (millis == 7000) {
        story.cluster.heal();
      }
      requests.add(story.send(HOME.get(millis % 3), SimEdit.Kind.MODIFY));
      requests.add(story.send(FAR.get(millis % 3), SimEdit.Kind.MODIFY));
      if (millis % 10 == 0) {
        requests.add(story.send(HOME.get(millis % 3), null));
        requests.add(story.send(FAR.get(millis % 3), null));
      }
      story.cluster.run(MILLISECOND);
    }
    story.seconds(3);

    assertThat(requests.stream().filter(request -> !request.succeeded()).count()).isZero();
    story.settle();
  }

  @Test
  void writesGoOnOverALineThatKeepsFailing() {
    List<SimRequest> writes = new ArrayList<>();
    for (int step = 0; step < 280; step++) {
      if (step % 70 == 0) {
        cut();
      } else if (step % 70 == 60) {
        story.cluster.heal();
      }
      writes.add(story.send(HOME.get(step % 3), SimEdit.Kind.MODIFY));
      story.seconds(0.1);
    }
    story.seconds(6);

    assertThat(writes).allMatch(SimRequest::succeeded);
    story.settle();
  }

  @Test
  void aSecondSiteJoinsUnderLoadWithNoPauseAndNothingSavedAlone() {
    Story one = Story.of(3);
    List<SimRequest> writes = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      if (step == 100) {
        one.cluster.launch("elsewhere", one.snapshot("A"));
      }
      writes.add(one.send(List.of("A", "B", "C").get(step % 3), SimEdit.Kind.MODIFY));
      one.cluster.run(MILLISECOND);
    }
    one.seconds(0.5);

    assertThat(writes).allMatch(write -> write.outcome() == Outcome.SAVED);
    one.settle();
  }

  @Test
  void aSecondSiteGetsAVoterThoughOneOfThreeIsDead() {
    Story one = secondSiteAfterAVotersDeath();

    assertThat(one.voters("A")).isEqualTo("ABD");
    assertThat(one.attempt("A").outcome()).isEqualTo(Outcome.SAVED);
    one.settle();
  }

  @Test
  void aSecondSiteCountsThoughTheVotersCannotChange() {
    Story one = secondSiteAfterAVotersDeath("B");

    assertThat(one.voters("A")).isEqualTo("ABC");
    assertThat(one.attempt("A").outcome()).isEqualTo(Outcome.SAVED);
    one.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"B", "D", "F"})
  void aServerAtItsGateIsASteadySecondSite(String survivor) {
    FAR.forEach(server -> story.server(server).crash());
    story.seconds(8);
    story.server(survivor).start();
    story.seconds(6);

    List<SimRequest> writes = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      writes.add(story.cluster.send(story.server("E"), new SimSession(), SimEdit.Kind.MODIFY, 700));
      story.seconds(0.1);
      SitesStayLinked.require(story.cluster.site("site0"));
    }

    assertThat(story.server(survivor).serving()).isFalse();
    assertThat(writes).allMatch(write -> write.outcome() == Outcome.SAVED);
    story.settle();
  }

  @Test
  void theFiveSecondsBeginWhenAConnectionStopsThatIsThenCut() {
    story.cluster.world.wires.delayNext(story.server("B"), story.server("A"), SECOND);
    story.seconds(0.03);
    long stoppedAt = story.cluster.now();
    SimRequest write = story.send("F", SimEdit.Kind.MODIFY);
    story.seconds(0.8);
    cut();

    story.until(write::answered);
    assertThat(story.cluster.now() - stoppedAt).isBetween(5 * SECOND, 5600 * MILLISECOND);
    story.settle();
  }

  private static Story secondSiteAfterAVotersDeath(String... restarted) {
    Story one = Story.of(3);
    one.server("C").dieForGood();
    one.seconds(1);
    List.of(restarted).forEach(one::restart);
    one.seconds(1);
    one.cluster.launch("elsewhere", one.snapshot("A"));
    one.seconds(90);
    return one;
  }

  @Test
  void aWriteThatWaitsTooLongForTheBacklogIsRefusedUnwritten() {
    healWithABacklogOf(90);
    SimRequest write = story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(61);

    assertThat(write.outcome()).isEqualTo(Outcome.BUSY);
  }

  @Test
  void aServerThatRestartsWhileItsSiteDrainsOpensWithAllThatWasSaved() {
    Fact last = healWithABacklogOf(40);
    for (String server : HOME) {
      story.restart(server);
      story.seconds(4);
      assertThat(story.shows(server, last)).isTrue();
    }
    assertDrains();
  }

  @Test
  void aSiteThatLosesPowerWhileItDrainsOpensWithAllThatWasSaved() {
    Fact last = healWithABacklogOf(40);
    HOME.forEach(server -> story.server(server).losePower());
    HOME.forEach(server -> story.server(server).start());
    story.seconds(4);

    assertThat(HOME).allMatch(server -> story.shows(server, last));
    assertDrains();
  }

  @Test
  void anOperatorsOrderSavesAloneUntilTheBacklogHasCrossed() {
    healWithABacklogOf(20);
    story.cluster.saveAlone("site0");
    story.seconds(0.1);
    assertThat(story.timeToSave("C")).isLessThan(SECOND / 10);
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED_ALONE);

    story.seconds(25);
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED);
    story.settle();
  }

  /** Returns the last write that the site saved alone. */
  private Fact healWithABacklogOf(int seconds) {
    story.cluster.world.wires.slowWan(10_000);
    cut();
    story.seconds(8);
    for (int i = 0; i < 5 * seconds; i++) {
      story.cluster.send(story.server("E"), new SimSession(), SimEdit.Kind.MODIFY, 20_000);
    }
    Fact last = story.save("E");
    story.cluster.heal();
    story.seconds(3);
    return last;
  }

  private void assertDrains() {
    SimRequest write = story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(5);
    assertThat(write.answered()).isFalse();
    story.cluster.runUntil(write::answered, 55 * SECOND);
    assertThat(write.outcome()).isEqualTo(Outcome.SAVED);
    story.settle();
  }

  private void cut() {
    List<Machine> site = story.cluster.site("site0");
    story.cluster.isolate(site);
  }
}
