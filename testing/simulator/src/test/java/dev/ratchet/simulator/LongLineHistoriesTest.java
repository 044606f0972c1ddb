package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.check.SitesStayLinked;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sites ACE and BDF begin 40 ms apart, and their route then gets much longer. */
class LongLineHistoriesTest {
  private final Story story = Story.inSites(6, 2);
  private final Map<String, SimRequest> writes = new HashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {600, 1200, 2000})
  void aCutEndsThoughTheRouteHasBecomeLonger(int roundTrip) {
    story.seconds(15);
    write(1);
    stallWan();
    setRoundTrip(roundTrip);
    write(7);
    story.cluster.world.wires.heal();
    write(2 + 8 * roundTrip / 1000.0);

    writeInTwoSites(5);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"E", "F"})
  void newWritesWaitForTheSitesOwnBacklogAndAreThenInTwoSites(String loader) {
    story.seconds(15);
    story.cluster.world.wires.slowWan(1000);
    stallWan();
    write(6);
    List<SimRequest> photos = new ArrayList<>();
    while (photos.size() < 100) {
      photos.add(
          story.cluster.send(story.server(loader), new SimSession(), SimEdit.Kind.MODIFY, 200_000));
    }
    write(1);
    assertThat(photos).allMatch(photo -> photo.outcome() == Outcome.SAVED_ALONE);
    story.cluster.world.wires.heal();
    story.seconds(2);

    long journaled = story.cluster.world.facts.size();
    SimRequest held = story.send(loader, SimEdit.Kind.MODIFY);
    story.seconds(10);
    assertThat(held.answered()).isFalse();
    assertThat(story.status(loader).inSite().cutOff()).isTrue();
    for (int fact = (int) journaled; fact < story.cluster.world.facts.size(); fact++) {
      assertThat(story.cluster.world.facts.get(fact).edit()).isNull();
    }

    // What the other site saves meanwhile does not wait for that backlog, and is shown here.
    Fact incoming = story.save(loader.equals("E") ? "F" : "E");
    story.seconds(1);
    assertThat(story.shows(loader, incoming)).isTrue();
    assertThat(held.answered()).isFalse();

    story.until(held::answered);
    assertThat(held.outcome()).isEqualTo(Outcome.SAVED);
    write(1);
    writeInTwoSites(1);
  }

  /** Photos keep coming as fast as they cross, so wait after wait is long, and about as long. */
  @ParameterizedTest
  @ValueSource(strings = {"E", "F"})
  void aBacklogThatStaysWaivesNothingAndSmallWritesPassIt(String loader) {
    story.seconds(15);
    story.cluster.world.wires.slowWan(1000);
    stallWan();
    List<SimRequest> photos = new ArrayList<>();
    long longest = 0;
    while (photos.size() < 150) {
      if (photos.size() == 20) {
        story.cluster.world.wires.heal();
      }
      photos.add(
          story.cluster.send(story.server(loader), new SimSession(), SimEdit.Kind.MODIFY, 200_000));
      long wait = writeInTwoSites(0.2);
      // A write that the stall caught has waited for the stall.
      longest = photos.size() > 25 ? Math.max(longest, wait) : 0;
    }

    assertThat(longest).isLessThan(SECOND);
    assertThat(photos.get(140).answered()).as("the backlog has stayed").isFalse();
    writeInTwoSites(15);
    assertThat(photos).allMatch(photo -> photo.outcome() == Outcome.SAVED);
  }

  @ParameterizedTest
  @CsvSource({"A,600", "A,1200", "B,600", "B,1200"})
  void theNextServerTakesOverFromOneThatIsKilled(String end, int roundTrip) {
    lengthenGently(roundTrip);
    story.server(end).crash();

    assertThat(writeInTwoSites(15)).isLessThan(3 * MILLISECOND * roundTrip);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1200})
  void aShortPauseDoesNotSendTheLinkRoundTheFarSite(int roundTrip) {
    lengthenGently(roundTrip);
    story.server("A").pause();
    writeInTwoSites(0.3);
    story.server("A").resume();

    assertThat(writeInTwoSites(15)).isLessThan(3 * MILLISECOND * roundTrip);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {560, 580, 600, 620})
  void twoSitesDoNotBothGiveUpTheirDetours(int roundTrip) {
    lengthenGently(roundTrip);
    long cuts = story.notices("E", Notice.SITE_APART);
    story.network("BDF ACDEF");
    write(20);

    assertThat(story.notices("E", Notice.SITE_APART)).isLessThanOrEqualTo(cuts + 1);
    writeInTwoSites(1);
  }

  @Test
  void aRefreshWaitsForWhatTheOtherSiteHasJustSaved() {
    lengthenGently(800);
    List<Boolean> shown = new ArrayList<>();
    Fact write = story.save("E");
    assertThat(story.shows("F", write)).isFalse();
    story.server("F").replica().refresh(current -> shown.add(current && story.shows("F", write)));
    story.until(() -> !shown.isEmpty());

    assertThat(shown).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"C,E", "E,A", "A,E"})
  void aBrokenConnectionBehindPhotosStopsNoReads(String loader, String writer) {
    lengthenGently(400);
    story.cluster.world.wires.slowWan(1000);
    List<String> servers = List.of("A", "B", "C", "D", "E", "F");
    servers.forEach(story::warm);
    List<SimRequest> requests = new ArrayList<>();
    requests.add(story.send(writer, SimEdit.Kind.MODIFY));
    while (requests.size() < 40) {
      requests.add(
          story.cluster.send(story.server(loader), new SimSession(), SimEdit.Kind.MODIFY, 200_000));
    }
    for (int step = 0; step < 100; step++) {
      if (step == 10) {
        story.network("ACDEF BCDEF");
        story.cluster.world.wires.heal();
      }
      servers.forEach(server -> requests.add(story.send(server, null)));
      story.seconds(0.1);
    }
    story.until(() -> requests.stream().allMatch(SimRequest::answered));

    assertThat(requests).allMatch(SimRequest::succeeded);
  }

  @Test
  void aSiteWhoseLongLineFailsDoesNotRejoinAtEveryTurn() {
    story.seconds(15);
    stallWan();
    setRoundTrip(1200);
    write(2);
    story.cluster.world.wires.heal();
    write(15);
    story.seconds(5);
    story.network("ACE BDF");
    story.send("C", SimEdit.Kind.MODIFY);
    story.until(() -> story.server("C").replica().siteStatus().cutOff());
    List<Message> news = new ArrayList<>();
    story.cluster.world.wires.tap((from, _, message, _) -> {
      if (from.equals(story.server("C")) && message instanceof Message.WanNews) {
        news.add(message);
      }
    });
    for (int i = 0; i < 20; i++) {
      // The word of a mate that has yet to notice.
      story.cluster.world.wires.inject(
          story.server("A"), story.server("C"), new Message.WanNews(Message.Standing.LINKED, 1200));
      story.seconds(0.002);
    }
    assertThat(news).hasSizeLessThanOrEqualTo(2);
    story.settle();
  }

  private void stallWan() {
    for (Machine near : story.cluster.site("site0")) {
      for (Machine far : story.cluster.site("site1")) {
        story.cluster.world.wires.cut(near, far);
        story.cluster.world.wires.cut(far, near);
      }
    }
  }

  private void setRoundTrip(int millis) {
    story.cluster.world.wires.lengthenWan((millis - 40) * MILLISECOND / 2);
  }

  private void lengthenGently(int roundTrip) {
    story.seconds(15);
    for (int millis = 40; millis <= roundTrip; millis += 20) {
      setRoundTrip(millis);
      story.seconds(0.1);
    }
    story.seconds(15);
    write(2);
  }

  private long write(double seconds) {
    return write(seconds, () -> {});
  }

  private long writeInTwoSites(double seconds) {
    return write(seconds, () -> SitesStayLinked.require(story.cluster.living()));
  }

  /** A client in each site sends one write after another. Returns the longest wait. */
  private long write(double seconds, Runnable check) {
    long longest = 0;
    for (int step = 0; step < seconds * 20; step++) {
      for (String server : List.of("E", "F")) {
        SimRequest last = writes.get(server);
        if (last == null || last.succeeded()) {
          writes.put(server, story.send(server, SimEdit.Kind.MODIFY));
        } else {
          longest = Math.max(longest, story.cluster.now() - last.sentAt());
        }
      }
      story.seconds(0.05);
      check.run();
    }
    return longest;
  }
}
