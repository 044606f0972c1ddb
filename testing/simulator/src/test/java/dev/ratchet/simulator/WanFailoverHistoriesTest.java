package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.ReplicaStatus.LinkStatus;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.simulator.check.SitesStayLinked;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave each site some way to another. The sites refuse writes while cut off. */
class WanFailoverHistoriesTest {

  @Test
  void anotherServerTakesOverFromOneThatHasLostOnlyItsWan() {
    for (String groups : List.of("BDF ACDEF", "ACE BCDEF")) {
      Story story = settled(6, 2);
      story.network(groups);
      everyoneSaves(story);
      story.settle();
    }
  }

  @Test
  void aSiteThatLosesItsLineToTheOldestGoesByAYoungerOneUntilThatIsBack() {
    Story story = settled(9, 3);
    story.network("ADGCFI BEHCFI");
    everyoneSaves(story);

    story.settle();
    story.seconds(15);
    assertThat(wanStreams(story)).isEqualTo(4);
  }

  @Test
  void threeDeadServersOfOneSiteCutNoOtherOff() {
    Story story = settled(12, 3);
    List.of("A", "D", "G").forEach(server -> story.server(server).crash());
    // Spare pulls can by chance stand in for a link, but not for a minute.
    for (int look = 0; look < 600; look++) {
      story.seconds(0.1);
      SitesStayLinked.require(story.cluster.site("site1"));
      SitesStayLinked.require(List.of(story.server("J")));
    }
    story.save("B");
    story.settle();
  }

  @Test
  void aSlowLineCutsNoSiteOff() {
    for (int kilobytes : List.of(100, 8000)) {
      for (String writer : List.of("E", "F")) {
        Story story = settled(6, 2);
        story.cluster.world.wires.slowWan(1000);
        List<SimRequest> photos = new ArrayList<>();
        while (photos.size() < 8000 / kilobytes) {
          photos.add(
              story.cluster.send(
                  story.server(writer), new SimSession(), SimEdit.Kind.MODIFY, kilobytes * 1000));
        }
        while (!photos.stream().allMatch(SimRequest::answered)) {
          story.seconds(0.05);
          SitesStayLinked.require(story.cluster.living());
        }
        assertThat(photos).allMatch(SimRequest::succeeded);
      }
    }
  }

  @Test
  void aNewLinksFirstWordGoesAheadOfThePhotoThatFillsIt() {
    Story story = settled(6, 2);
    story.cluster.world.wires.slowWan(1000);
    story.warm("C");
    List<String> sent = new ArrayList<>();
    story.cluster.world.wires.tap((from, to, message, bytes) -> {
      if (from.site().equals("site0") && to.site().equals("site1")) {
        if (message instanceof Message.WayOut way && way.flow().works()) {
          sent.add("word");
        } else if (bytes > 1_000_000) {
          sent.add("photo");
        }
      }
    });
    story.server("A").pause();
    story.cluster.send(story.server("C"), new SimSession(), SimEdit.Kind.MODIFY, 12_000_000);
    // So C gets the request for the link and the pull in one turn.
    story.seconds(0.02);
    story.server("C").pause();
    story.seconds(0.2);
    story.server("C").resume();
    for (int look = 0; look < 200; look++) {
      story.seconds(0.1);
      SitesStayLinked.require(story.cluster.living());
    }

    assertThat(sent).startsWith("word").contains("photo");
  }

  /** The new link's own messages wait behind the photo, which takes eight seconds to cross. */
  @ParameterizedTest
  @CsvSource({"A,E,F", "A B,E,F", "A C,F,E", "B D,F,E"})
  void takingOverASlowLineCutsNoSiteOff(String lost, String writer, String other) {
    Story story = settled(6, 2);
    story.cluster.world.wires.slowWan(1000);
    List<SimRequest> writes = new ArrayList<>();
    writes.add(
        story.cluster.send(story.server(writer), new SimSession(), SimEdit.Kind.MODIFY, 8_000_000));
    story.seconds(1);
    writes.add(story.send(other, SimEdit.Kind.MODIFY));
    Stream.of(lost.split(" ")).map(story::server).forEach(Machine::pause);
    story.seconds(0.6);
    Stream.of(lost.split(" ")).map(story::server).forEach(Machine::resume);
    while (!writes.stream().allMatch(SimRequest::answered)) {
      story.seconds(0.05);
      SitesStayLinked.require(story.cluster.living());
    }
    assertThat(writes).allMatch(SimRequest::succeeded);
  }

  @Test
  void aCutInOneDirectionPausesWritesOnce() {
    for (boolean outward : List.of(true, false)) {
      Story story = Story.inSites(6, 2);
      story.seconds(20);
      for (Machine near : story.cluster.site("site0")) {
        for (Machine far : story.cluster.site("site1")) {
          story.cluster.world.wires.cut(outward ? near : far, outward ? far : near);
        }
      }
      assertThat(story.timeToSave("E")).isBetween(5 * SECOND, 6 * SECOND);
      for (int i = 0; i < 40; i++) {
        story.seconds(0.5);
        assertThat(story.timeToSave("E")).isLessThan(SECOND / 10);
        assertThat(story.timeToSave("F")).isLessThan(SECOND / 10);
      }
      story.settle();
    }
  }

  @Test
  void votersThatHearOfEachOtherThroughAThirdSiteAreNotReplaced() {
    Story story = Story.inSites(9, 3, Story.Setting.IMPATIENT_VOTERS, Story.Setting.SMALL_POOLS);
    story.seconds(30);
    long proposals = story.proposals();
    story.network("ADGCFI BEHCFI");
    story.seconds(30);

    for (String server : List.of("G", "H", "I")) {
      for (long adds = story.status(server).idsInReserve(); adds >= 0; adds--) {
        story.save(server, new SimSession(), SimEdit.Kind.ADD);
      }
    }
    SitesStayLinked.require(story.cluster.living());
    assertThat(story.proposals()).isEqualTo(proposals);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADGCFI BEHCFI", "ADGBEH CFIBEH"})
  void votersGetTimeToHearOfEachOtherWhenTheThirdSiteReturns(String brokenLine) {
    Story story = Story.inSites(9, 3, Story.Setting.IMPATIENT_VOTERS, Story.Setting.SMALL_POOLS);
    story.seconds(30);
    long proposals = story.proposals();
    story.network("ADG BEH CFI");
    story.seconds(30);
    story.network(brokenLine);
    story.seconds(30);

    assertThat(story.proposals()).isEqualTo(proposals);
    story.settle();
  }

  private static Story settled(int servers, int sites) {
    Story story = Story.inSites(servers, sites, Story.Setting.STRICT);
    story.seconds(20);
    return story;
  }

  private static void everyoneSaves(Story story) {
    story.seconds(8);
    SitesStayLinked.require(story.cluster.living());
    for (int i = 0; i < story.cluster.living().size(); i++) {
      story.save(Character.toString('A' + i));
    }
  }

  private static long wanStreams(Story story) {
    return story.cluster.living().stream()
        .flatMap(machine ->
            machine.replica().status().links().stream()
                .filter(link -> !link.site().equals(machine.site())))
        .filter(LinkStatus::pulling)
        .count();
  }
}
