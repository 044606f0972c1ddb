package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three sites, ADG, BEH and CFI, with 40 ms between them. C leads its site out by way of D. */
class TwoSitesHistoriesTest {
  private static final List<String> SITE = List.of("C", "F", "I");
  private static final long ROUND_TRIP = 40 * MILLISECOND;

  private static Story threeSites(Story.Setting... settings) {
    Story story = Story.inSites(9, 3, settings);
    story.seconds(20);
    return story;
  }

  @Test
  void aWriteWaitsForAnotherSite() {
    Story story = threeSites();
    for (String server : List.of("A", "B", "C", "D", "E", "F", "G", "H", "I")) {
      assertThat(story.timeToSave(server)).isBetween(ROUND_TRIP, ROUND_TRIP + 10 * MILLISECOND);
    }
    story.settle();
  }

  @Test
  void aRevertedSiteWaitsForTheServerThatConfirmedItsLastWrite() {
    Story story = threeSites();
    List<DiskImage> snapshots = SITE.stream().map(story::snapshot).toList();
    story.network("CFID ABEGH");
    Fact write = story.save("I");
    assertThat(story.status("I").inSite().cutOff()).isFalse();

    story.network("D ABCEFGHI");
    revertSite(story, snapshots);

    assertThat(story.staysAtGate("I")).isTrue();
    assertThat(story.status("I").waitingFor()).contains(story.server("D").address());
    story.settle();
    assertThat(SITE).allMatch(server -> story.shows(server, write));
  }

  @Test
  void aRevertedSiteOfMostVotersLearnsOfNewVotersFromAnOldOneOutside() {
    Story story = Story.inSites(12, 2, Story.Setting.IMPATIENT_VOTERS);
    story.seconds(40);
    List<String> home = List.of("A", "C", "E", "G", "I", "K");
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    List<DiskImage> snapshots = home.stream().map(story::snapshot).toList();
    List<String> old = List.of("B", "F", "H");
    old.forEach(server -> story.server(server).crash());
    story.seconds(30);
    assertThat(story.voters("A")).isEqualTo("ACDEJ");
    story.server("D").crash();
    story.seconds(30);
    assertThat(story.voters("A")).isEqualTo("ACEJL");
    Fact write = story.save("A");
    assertThat(story.status("A").inSite().cutOff()).isFalse();

    home.forEach(server -> story.server(server).losePower());
    story.server("D").start();
    story.network("ABCDEFGHIK ACEGIKJL");
    old.forEach(server -> story.server(server).start());
    home.forEach(server -> story.revert(server, snapshots.get(home.indexOf(server))));
    story.until(() -> home.stream().allMatch(server -> story.shows(server, write)));
    story.settle();
  }

  @Test
  void aRemoteWitnessThatTheVotersDoNotKnowEndsNoCut() {
    Story story = threeSites();
    List<DiskImage> snapshots = SITE.stream().map(story::snapshot).toList();
    // A young clone is no member of its site, and so no deputy.
    story.cluster.launch("site1", story.snapshot("H"));
    story.settle();
    story.network("CFIJ ABDEGH");
    story.seconds(8);
    story.save("I");
    boolean cutOff = story.status("I").inSite().cutOff();

    story.network("J ABCDEFGHI");
    revertSite(story, snapshots);
    story.until(story.server("I")::serving);

    assertThat(cutOff).isTrue();
    story.settle();
  }

  @Test
  void aCutOffSitePausesOnceAndSaysSoUntilItIsBack() {
    Story story = threeSites();
    long warnings = story.notices("I", Notice.SITE_APART);
    story.cluster.isolate(SITE.stream().map(story::server).toList());

    assertThat(story.timeToSave("I")).isBetween(5 * SECOND, 5600 * MILLISECOND);
    for (int i = 0; i < 30; i++) {
      assertThat(story.timeToSave(SITE.get(i % 3))).isLessThan(10 * MILLISECOND);
      story.seconds(0.3);
    }
    assertThat(SITE).allMatch(server -> story.status(server).inSite().cutOff());
    assertThat(story.notices("I", Notice.SITE_APART)).isEqualTo(warnings + 1);
    assertThat(story.status("A").inSite().cutOff()).isFalse();

    Fact last = story.save("I");
    story.cluster.heal();
    story.until(() -> !story.status("I").inSite().cutOff());
    assertThat(story.cluster.site("site0")).anyMatch(server -> server.held().get(last.index()));
    assertThat(story.timeToSave("I")).isGreaterThan(ROUND_TRIP);
    story.settle();
  }

  @Test
  void aYoungCloneIsEnoughOfASecondSite() {
    Story story = Story.of(3);
    story.cluster.launch("elsewhere", story.snapshot("A"));
    story.settle();

    assertThat(story.voters("A")).contains("D").hasSize(3);
    assertThat(story.timeToSave("A")).isGreaterThan(ROUND_TRIP);
  }

  @Test
  void anIdleSiteNoticesThatItIsCutOff() {
    Story story = threeSites();
    story.cluster.isolate(SITE.stream().map(story::server).toList());
    story.seconds(5.6);

    assertThat(SITE).allMatch(server -> story.status(server).inSite().cutOff());
    story.settle();
  }

  @Test
  void aShortCutIsWorthNoWarningAndWaivesNothing() {
    Story story = threeSites();
    long warnings = story.notices("I", Notice.SITE_APART);
    story.cluster.isolate(SITE.stream().map(story::server).toList());
    SimRequest write = story.send("I", SimEdit.Kind.MODIFY);
    story.seconds(4.5);
    story.cluster.heal();
    story.seconds(10);

    assertThat(write.outcome()).isEqualTo(Outcome.SAVED);
    assertThat(story.notices("I", Notice.SITE_APART)).isEqualTo(warnings);
  }

  @Test
  void aStrictSiteRefusesWritesWhileItIsCutOff() {
    Story story = threeSites(Story.Setting.STRICT);
    story.network("CFI ABDEGH");

    assertThat(story.attempt("I").outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(story.attempt("I").outcome()).isEqualTo(Outcome.CUT_OFF);
    SimRequest read = story.send("F", null);
    story.seconds(0.01);
    assertThat(read.succeeded()).isTrue();
    story.settle();

    // I journals a photo ahead of a write of C's, and the cut catches the photo.
    story.cluster.world.wires.slowWan(1000);
    SimRequest photo =
        story.cluster.send(story.server("I"), new SimSession(), SimEdit.Kind.MODIFY, 2 << 20);
    story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(0.3);
    story.network("CFI ABDEGH");
    story.send("I", null);
    story.until(photo::answered);
    assertThat(photo.outcome()).isEqualTo(Outcome.UNKNOWN);
    story.settle();
  }

  @Test
  void losingEitherEndOfTheWanLinkCutsNoSiteOff() {
    for (String end : List.of("C", "D")) {
      Story story = threeSites();
      story.server(end).crash();
      assertThat(story.timeToSave("I")).isLessThan(3 * ROUND_TRIP);
      story.settle();
      story.seconds(15);

      story.server(end).pause();
      assertThat(story.timeToSave("I")).isLessThan(3 * ROUND_TRIP + 125 * MILLISECOND);
      assertThat(story.status("I").inSite().cutOff()).isFalse();
      story.settle();
    }
  }

  @Test
  void aRefreshBringsWhatAnotherSiteHasJustSaved() {
    Story story = threeSites();
    story.save("I");
    for (String writer : List.of("H", "G", "B")) {
      Fact write = story.save(writer);
      assertThat(story.shows("I", write)).isFalse();
      List<Boolean> shown = new ArrayList<>();
      story.server("I").replica().refresh(_ -> shown.add(story.shows("I", write)));
      story.until(() -> !shown.isEmpty());
      assertThat(shown).containsExactly(true);
    }
  }

  @Test
  void aRefreshSaysSoIfTheServerCannotShowWhatItHolds() {
    Story story = threeSites();
    story.save("I");
    story.server("I").setApplyRate(1);
    for (int i = 0; i < 5; i++) {
      story.save("B");
    }
    List<Boolean> current = new ArrayList<>();
    story.server("I").replica().refresh(current::add);
    story.until(() -> !current.isEmpty());
    assertThat(current).containsExactly(false);
  }

  @Test
  void aSessionOutlastsTheLossOfItsSite() {
    Story story = threeSites();
    List<DiskImage> snapshots = SITE.stream().map(story::snapshot).toList();
    story.save("F");
    story.save("F");
    // Or the reader's own position might reach another site, and do in place of the point.
    story.network("CFI ABDEGH");
    SimRequest read = story.cluster.send(story.server("I"), story.cluster.newSession(), null, 0);
    story.until(read::succeeded);

    revertSite(story, snapshots);
    story.settle();
  }

  @Test
  void aSessionThatOnlyReadOutlastsItsSiteThoughThatAddedControlRecordsWhileCutOff() {
    Story story = threeSites();
    List<DiskImage> snapshots = SITE.stream().map(story::snapshot).toList();
    story.save("F");
    story.settle();
    long offSite = story.status("I").appliedUsn();
    story.network("CFI ABDEGH");
    story.restart("F");
    story.seconds(7);
    assertThat(story.status("I").appliedUsn()).isGreaterThan(offSite);
    SimRequest read = story.cluster.send(story.server("I"), story.cluster.newSession(), null, 0);
    story.until(read::succeeded);

    revertSite(story, snapshots);
    story.settle();
  }

  @Test
  void aSessionThatOnlyReadOutlastsItsSiteThoughThatRestartedWhileCutOff() {
    Story story = threeSites();
    List<DiskImage> snapshots = SITE.stream().map(story::snapshot).toList();
    story.save("F");
    story.settle();
    story.network("CFI ABDEGH");
    SITE.forEach(server -> story.server(server).losePower());
    SITE.forEach(server -> story.server(server).start());
    story.seconds(10);
    SimRequest read = story.cluster.send(story.server("I"), story.cluster.newSession(), null, 0);
    story.until(read::succeeded);

    revertSite(story, snapshots);
    story.settle();
  }

  @Test
  void aServerDoesNotCoverAnOffSitePointOfItsOwnWhileItIsStillApplyingIt() {
    Story story = threeSites();
    story.server("C").setApplyRate(4);
    Fact write = story.save("F");

    assertThat(
            story
                .server("C")
                .replica()
                .covers(story.server("F").replica().sessionToken(story.status("F").appliedUsn())))
        .isFalse();
    assertThat(story.shows("C", write)).isFalse();
    story.settle();
  }

  @Test
  void aThawedServerWhoseSiteHasDiedRefusesUntilTheDeadAreRemoved() {
    Story story = threeSites();
    story.warm("I");
    story.server("I").pause();
    story.cluster.isolate(List.of(story.server("I")));
    Fact write = story.save("F");
    story.server("C").crash();
    story.server("F").crash();
    story.cluster.heal();
    story.server("I").resume();

    assertThat(story.read("I").succeeded()).as("a third of a site cannot go on").isFalse();
    Stream.of("C", "F")
        .map(story::server)
        .forEach(dead -> {
          dead.dieForGood();
          story.server("I").declareGone(dead.address());
        });
    story.seconds(8);
    assertThat(story.read("I").succeeded()).isTrue();
    assertThat(story.shows("I", write)).isTrue();
    story.settle();
  }

  private static void revertSite(Story story, List<DiskImage> snapshots) {
    for (int i = 0; i < SITE.size(); i++) {
      story.revert(SITE.get(i), snapshots.get(i));
    }
  }
}
