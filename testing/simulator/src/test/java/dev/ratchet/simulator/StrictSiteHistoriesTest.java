package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two sites that refuse writes while cut off, ACEG and BDFH, lose the WAN with writes in flight.
 */
class StrictSiteHistoriesTest {
  private static final List<String> HOME = List.of("A", "C", "E", "G");
  private static final List<String> FAR = List.of("B", "D", "F", "H");

  @Test
  void aWriteThatNeverLeftTheSiteIsNotShown() {
    Story story = twoSites();
    cut(story);
    SimRequest write = story.attempt("C");

    assertThat(write.outcome()).isEqualTo(Outcome.UNKNOWN);
    readsGoOn(story, HOME);
    story.settle();
  }

  @Test
  void aPauseOfTheWriterShowsNothingThatNeverLeftTheSite() {
    for (int size = 2; size <= 4; size++) {
      List<String> home = HOME.subList(0, size);
      for (String writer : home) {
        for (double seconds : List.of(0.7, 3.0)) {
          Story story = Story.inSites(2 * size, 2, Story.Setting.STRICT);
          story.seconds(3);
          cut(story);
          assertThat(story.attempt(writer).outcome()).isEqualTo(Outcome.UNKNOWN);

          story.server(writer).pause();
          story.seconds(0.2);
          SimRequest read = story.send(home.get((home.indexOf(writer) + 1) % size), null);
          story.seconds(seconds);
          story.server(writer).resume();

          readsGoOn(story, home);
          assertThat(read.succeeded())
              .as("one of two cannot go on alone without the voters")
              .isEqualTo(size > 2 || seconds < 2);
          story.settle();
        }
      }
    }
  }

  @Test
  void aBusySiteGoesOnReadingAndShowsNothingThatOnlyItHolds() {
    for (int millis = 100; millis < 108; millis++) {
      Story story = twoSites();
      load(story, HOME, millis);
      cut(story);
      load(story, HOME, 50);
      story.seconds(1);

      readsGoOn(story, HOME);
      story.settle();
    }
  }

  @Test
  void aSessionThatOnlyReadOutlastsItsSiteThoughChangesCameInJustBeforeTheCut() {
    Story story = twoSites();
    load(story, HOME, 100);
    cut(story);
    story.seconds(1);
    SimSession session = new SimSession();
    story.until(story.cluster.send(story.server("D"), session, null, 0)::succeeded);

    FAR.forEach(server -> story.server(server).losePower());
    for (String server : HOME) {
      SimRequest read = story.cluster.send(story.server(server), session.copy(), null, 0);
      story.until(read::answered);
      assertThat(read.succeeded()).isTrue();
    }
    story.settle();
  }

  @Test
  void aSessionThatOnlyReadOutlastsItsSiteThoughTheWanLinkMovedUnderLoad() {
    readsOutlastTheFarSiteAfterAPause("A", 75, 40);
    readsOutlastTheFarSiteAfterAPause("B", 101, 40);
  }

  @Test
  void aSessionThatOnlyReadOutlastsItsSiteThoughThatHadTwoAnchorsAtTheCut() {
    readsOutlastTheFarSiteAfterAPause("B", 124, 90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "B", "C", "D"})
  void aSessionThatOnlyReadOutlastsItsSiteThoughAServerPausedJustBeforeTheCut(String paused) {
    for (int writes : List.of(3, 40, 130)) {
      for (int writesLeft : List.of(10, 45, 110)) {
        readsOutlastTheFarSiteAfterAPause(paused, 300 - writesLeft - writes, writes);
      }
    }
  }

  /** ACE write every 10 ms up to the cut. One end of the WAN link sleeps through some writes. */
  private static void readsOutlastTheFarSiteAfterAPause(String end, int firstWrite, int writes) {
    List<String> far = FAR.subList(0, 3);
    Story story = Story.inSites(6, 2, Story.Setting.STRICT);
    story.seconds(10);
    story.cluster.world.wires.lengthenWan(50 * MILLISECOND);
    story.seconds(3);
    for (int i = 0; i < 300; i++) {
      story.send(HOME.get(i % 3), SimEdit.Kind.MODIFY);
      story.seconds(0.01);
      if (i == firstWrite) {
        story.server(end).pause();
      } else if (i == firstWrite + writes) {
        story.server(end).resume();
      }
    }
    cut(story);
    story.seconds(4);
    List<SimSession> sessions = new ArrayList<>();
    for (String server : far) {
      sessions.add(new SimSession());
      story.until(story.cluster.send(story.server(server), sessions.getLast(), null, 0)::succeeded);
    }

    far.forEach(server -> story.server(server).losePower());
    for (SimSession session : sessions) {
      SimRequest read = story.cluster.send(story.server("A"), session.copy(), null, 0);
      story.until(read::answered);
      assertThat(read.succeeded()).isTrue();
    }
    story.settle();
  }

  @Test
  void aSiteThatLosesPowerInTheCutOpensAgainUnlessTheCutCaughtWrites() {
    for (boolean caught : List.of(false, true)) {
      Story story = twoSites();
      load(story, HOME, 100);
      story.seconds(caught ? 0 : 1);
      cut(story);
      story.seconds(1);
      HOME.forEach(server -> story.server(server).losePower());
      HOME.forEach(server -> story.server(server).start());
      story.seconds(10);

      if (caught) {
        assertThat(HOME).noneMatch(server -> story.server(server).serving());
        assertThat(story.status("C").nextStep()).endsWith("ratchet save-alone site0");
        story.cluster.saveAlone("site0");
        story.seconds(3);
      }
      readsGoOn(story, HOME);
      story.settle();
    }
  }

  @Test
  void aServerThatStartsInTheCutCatchesUpOnWritesThatHadLeftTheSite() {
    Story story = twoSites();
    story.server("G").crash();
    load(story, List.of("A", "C", "E"), 100);
    story.seconds(1);
    cut(story);
    story.seconds(7);
    story.server("G").start();
    story.until(story.server("G")::serving);

    readsGoOn(story, HOME);
    story.settle();
  }

  @Test
  void aServerThatThawsBesideASilentOneShowsNothingThatNeverLeftTheSite() {
    Story story = twoSites();
    cut(story);
    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.UNKNOWN);
    story.server("C").pause();
    story.seconds(3);
    story.server("E").pause();
    story.server("C").resume();
    for (int round = 0; round < 3; round++) {
      story.send("C", null);
      story.seconds(2.5);
    }
    story.settle();
  }

  @Test
  void aServerThatLagsAsTheCutBeginsShowsAsMuchAsItsMates() {
    for (int millis = 30; millis < 120; millis += 20) {
      Story story = twoSites();
      load(story, HOME, 100);
      story.server("H").pause();
      load(story, HOME, millis);
      cut(story);
      story.seconds(0.3);
      story.server("H").resume();
      story.seconds(6);

      readsGoOn(story, FAR);
      story.settle();
    }
  }

  @Test
  void aWholeClusterThatLosesPowerUnderLoadOpensAgain() {
    Story story = twoSites();
    load(story, List.of("A", "B", "G", "H"), 100);
    story.cluster.living().forEach(Machine::losePower);
    story.cluster.living().forEach(Machine::start);
    story.seconds(3);

    assertThat(story.cluster.living()).allMatch(Machine::serving);
    story.settle();
  }

  @Test
  void anOperatorsOrderLetsItSaveUntilTheHeal() {
    Story story = twoSites();
    cut(story);
    story.seconds(6);
    story.cluster.saveAlone("site0");
    story.seconds(0.1);
    assertThat(story.attempt("C").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();

    cut(story);
    story.seconds(6);
    assertThat(story.attempt("C").outcome()).isEqualTo(Outcome.CUT_OFF);
  }

  private static Story twoSites() {
    Story story = Story.inSites(8, 2, Story.Setting.STRICT);
    story.seconds(3);
    return story;
  }

  private static void load(Story story, List<String> servers, int millis) {
    for (int i = 0; i < 4 * millis; i++) {
      story.send(servers.get(i % servers.size()), SimEdit.Kind.MODIFY);
      story.cluster.run(MILLISECOND / 4);
    }
  }

  private static void cut(Story story) {
    story.cluster.isolate(story.cluster.site("site0"));
  }

  private static void readsGoOn(Story story, List<String> servers) {
    for (int round = 0; round < 3; round++) {
      List<SimRequest> reads = servers.stream().map(server -> story.send(server, null)).toList();
      story.seconds(2.5);
      assertThat(reads).allMatch(SimRequest::succeeded);
    }
  }
}
