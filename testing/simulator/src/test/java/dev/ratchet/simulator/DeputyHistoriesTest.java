package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The WAN link of the site ACEG moves while the voters B and D of the site BDFH are away. */
class DeputyHistoriesTest {

  private static final List<String> HOME = List.of("A", "C", "E", "G");

  @ParameterizedTest
  @ValueSource(strings = {"B D", "A B D", "B D F", "A B D F"})
  void aSiteSavesInTwoWhileItReachesAnyServerOfTheOther(String lost) {
    for (Consumer<Machine> fault :
        List.<Consumer<Machine>>of(Machine::crash, Machine::pause, Machine::losePower)) {
      Story story = twoSites();
      Stream.of(lost.split(" ")).map(story::server).forEach(fault);

      savesInTwoSites(story, "G");
      story.settle();
    }
  }

  @Test
  void twoSitesThatReachFewVotersSaveInEachOtherThroughRestarts() {
    Story story = Story.inSites(9, 3);
    story.seconds(20);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    story.network("ABDG CEFHI");
    story.seconds(5);

    for (String gateway : List.of("C", "E")) {
      story.restart(gateway);
      story.seconds(3);
      savesInTwoSites(story, "I");
      savesInTwoSites(story, "H");
    }
    story.settle();
  }

  @Test
  void aRevertedSiteWaitsForADeputyThatNoVoterKnewAsAWitness() {
    Story story = twoSites();
    List<DiskImage> snapshots = HOME.stream().map(story::snapshot).toList();
    story.network("ACEGH BDF");
    SimRequest write = story.attempt("G");
    assertThat(write.outcome()).isEqualTo(Outcome.SAVED);
    story.seconds(5);
    assertThat(story.members("B")).isEqualTo("BDF");

    HOME.forEach(server -> story.server(server).losePower());
    story.network("ABCDEFG H");
    HOME.forEach(server -> story.revert(server, snapshots.get(HOME.indexOf(server))));

    assertThat(story.staysAtGate("G")).isTrue();
    assertThat(story.status("G").waitingFor()).containsExactly(story.server("H").address());
    story.settle();
    assertThat(HOME).allMatch(server -> story.shows(server, write.fact()));
  }

  @Test
  void aRevertedSiteDoesNotWaitForAServerThatHadDiedBefore() {
    Story story = twoSites();
    List<DiskImage> snapshots = HOME.stream().map(story::snapshot).toList();
    story.server("H").losePower();
    story.seconds(5);
    Fact write = story.save("G");

    HOME.forEach(server -> story.revert(server, snapshots.get(HOME.indexOf(server))));

    story.until(() -> story.shows("G", write));
    story.settle();
  }

  @Test
  void theLossOfOneOfThreeSitesLeavesTheOthersSavingInTwo() {
    Story story = Story.inSites(9, 3);
    story.seconds(3);
    story.network("ADG BCEFHI");

    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED);
    assertThat(story.attempt("F").outcome()).isEqualTo(Outcome.SAVED);
    story.settle();
  }

  /** The next two histories leave the same disks in reach. See journal/deputies.md. */
  @Test
  void aSiteWhoseOnlyWayOutIsALongAbsentSiteSaysThatItSavesAlone() {
    Story story = afterALongCutOfTheThirdSite();
    story.network("ADG BCEFHI");
    story.seconds(6);

    SimRequest write = story.attempt("E");
    assertThat(write.outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.until(() -> story.shows("F", write.fact()));
    assertThat(story.attempt("F").outcome()).isEqualTo(Outcome.SAVED);
    story.cluster.heal();
    story.seconds(5);
    assertThat(story.attempt("E").outcome()).isEqualTo(Outcome.SAVED);
    story.settle();
  }

  @Test
  void aRevertedSiteDoesNotWaitForALongAbsentSite() {
    Story story = afterALongCutOfTheThirdSite();
    List<String> site = List.of("B", "E", "H");
    List<DiskImage> snapshots = site.stream().map(story::snapshot).toList();
    Fact write = story.save("E");
    site.forEach(server -> story.revert(server, snapshots.get(site.indexOf(server))));

    story.until(() -> story.shows("E", write));
    story.settle();
  }

  /** The site CFI is no deputy of BEH any more, and its vote has gone to ADG. */
  private static Story afterALongCutOfTheThirdSite() {
    Story story = Story.inSites(9, 3, Story.Setting.IMPATIENT_VOTERS);
    story.seconds(2);
    story.network("ABDEGH CFI");
    story.seconds(13);
    assertThat(story.voters("E")).isEqualTo("ABDEG");
    return story;
  }

  private static Story twoSites() {
    Story story = Story.inSites(8, 2);
    story.seconds(15);
    assertThat(story.voters("A")).isEqualTo("ABCDE");
    return story;
  }

  private static void savesInTwoSites(Story story, String server) {
    for (int write = 0; write < 12; write++) {
      assertThat(story.attempt(server).outcome()).isEqualTo(Outcome.SAVED);
      story.seconds(0.7);
    }
  }
}
