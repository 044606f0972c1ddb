package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which sites link to which, by their distances and by what operators say. */
class TopologyHistoriesTest {

  @Test
  void equalLinesMakeAStarThatNeverMoves() {
    Story story = Story.inSites(12, 4);
    story.seconds(20);
    long moves = moves(story);

    story.seconds(150);

    assertThat(wanLinks(story)).isEqualTo("0-1 0-2 0-3");
    assertThat(moves(story)).isEqualTo(moves);
  }

  @Test
  void aSiteOfOneServerHasItsWitnessesInItsRegion() {
    Story story = twoRegions(1);

    for (String server : servers(story)) {
      assertThat(story.witnesses(server)).matches("ACE".contains(server) ? "[ACE]{2}" : "[BDF]{2}");
    }
    story.settle();
  }

  @Test
  void oneStreamCrossesBetweenRegionsAndNoWriteWaitsForIt() {
    Story story = twoRegions(3);

    assertThat(wanLinks(story)).isEqualTo("0-1 0-2 0-4 1-3 1-5");
    for (String server : servers(story)) {
      story.save(server);
      assertThat(story.timeToSave(server)).as(server).isLessThan(15 * MILLISECOND);
    }
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site0", "site1", "site2", "site5"})
  void losingASiteDelaysTheOthersOnceForUnderASecond(String lost) {
    Story story = twoRegions(3);
    List<Machine> gone = story.cluster.site(lost);
    gone.forEach(Machine::losePower);
    List<String> left =
        servers(story).stream().filter(server -> !gone.contains(story.server(server))).toList();

    for (int round = 0; round < 50; round++) {
      List<SimRequest> writes =
          left.stream().map(server -> story.send(server, SimEdit.Kind.MODIFY)).toList();
      story.seconds(round == 0 ? 0.8 : 0.2);
      assertThat(writes).as("round %d", round).allMatch(write -> write.outcome() == Outcome.SAVED);
    }
    story.settle();
  }

  @Test
  void jitterAndPassingCongestionMoveNoLinkButALongerRouteDoes() {
    Story story = Story.inSites(3, 3);
    Random random = new Random(1);
    long[] queue = {0};
    story.cluster.world.wires.lengthenWan((from, to) ->
        random.nextLong(4 * MILLISECOND) + (number(from) + number(to) == 2 ? queue[0] : 0));
    story.seconds(20);
    long moves = moves(story);

    for (int spell = 0; spell < 6; spell++) {
      queue[0] = 60 * MILLISECOND;
      story.seconds(50);
      queue[0] = 0;
      story.seconds(20);
    }
    assertThat(moves(story)).isEqualTo(moves);

    queue[0] = 60 * MILLISECOND;
    story.seconds(150);
    assertThat(story.serversIn("C", Notice.TOPOLOGY)).containsExactly("B");
  }

  @Test
  void costsAndForbiddenLinksOutweighDistances() {
    Story story = Story.inSites(12, 4);
    place(story, "K", "", "", "site0=never, site1=200");
    place(story, "J", "", "", "*=never, site2=30");
    story.seconds(30);

    assertThat(wanLinks(story)).isEqualTo("0-3 1-2 2-3");
    assertThat(story.status("J").warnings()).isEmpty();

    story.cluster.isolate(story.cluster.site("site2"));
    assertThat(story.attempt("B").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site0", "site1", "site2", "site5"})
  void aRingOfAllowedLinksClosesAroundALostSite(String lost) {
    Story story = Story.inSites(18, 6);
    for (int site = 0; site < 6; site++) {
      String ring = "*=never, site%d=10, site%d=10".formatted((site + 1) % 6, (site + 5) % 6);
      place(story, Character.toString('M' + site), "", "", ring);
    }
    story.seconds(30);
    String whole = wanLinks(story);
    List<Machine> gone = story.cluster.site(lost);
    List<String> left =
        servers(story).stream().filter(server -> !gone.contains(story.server(server))).toList();

    gone.forEach(Machine::losePower);
    story.seconds(8);

    for (String writer : left) {
      Fact write = story.save(writer);
      story.seconds(0.3);
      assertThat(left).as("show a write of " + writer).allMatch(other -> story.shows(other, write));
    }
    story.settle();
    story.seconds(45);
    assertThat(wanLinks(story)).isEqualTo(whole);
  }

  @Test
  void aForbiddenLinkThatNoOtherCanReplaceIsUsedWithAWarning() {
    Story story = Story.inSites(6, 2);
    place(story, "F", "", "", "*=never, nowhere=5");

    assertThat(story.attempt("F").outcome()).isEqualTo(Outcome.SAVED);
    assertThat(String.join(" ", story.status("F").warnings()))
        .contains("names nowhere", "forbidden link from site1 to site0 is in use");
  }

  @Test
  void sitesOnOneArrayAreNoSecondCopyForEachOther() {
    Story story = Story.inSites(9, 3);
    place(story, "G", "", "array", "");
    place(story, "H", "", "array", "");
    story.seconds(30);
    assertThat(wanLinks(story)).isEqualTo("0-2 1-2");
    List<String> onArray = List.of("A", "B", "D", "E", "G", "H");
    List<DiskImage> snapshots = onArray.stream().map(story::snapshot).toList();

    story.network("ABDEGH CFI");
    assertThat(story.attempt("H").outcome()).isEqualTo(Outcome.SAVED_ALONE);
    story.settle();
    Fact write = story.save("H");
    onArray.forEach(server -> story.revert(server, snapshots.get(onArray.indexOf(server))));

    story.until(story.server("H")::serving);
    assertThat(story.shows("H", write)).isTrue();
    story.settle();
  }

  @Test
  void sitesThatAllShareAnArrayStillWaitForEachOtherAndWarn() {
    Story story = Story.inSites(6, 2);
    place(story, "E", "", "array", "");
    place(story, "F", "", "array", "");

    assertThat(story.timeToSave("E")).isBetween(40 * MILLISECOND, SECOND);
    assertThat(story.status("E").warnings())
        .singleElement()
        .asString()
        .startsWith("All sites share storage");
  }

  @Test
  void witnessesAndVotersSpreadOverRooms() {
    Story story = Story.of(9);
    List<String> rooms = List.of("ABC", "DEF", "GHI");
    rooms.forEach(room ->
        room.chars().forEach(server -> place(story, Character.toString(server), room, "", "")));
    story.seconds(20);

    for (String room : rooms) {
      assertThat(story.voters("A").replaceAll("[^" + room + "]", "")).hasSizeBetween(1, 2);
      for (String server : room.chars().mapToObj(Character::toString).toList()) {
        assertThat(story.witnesses(server)).matches("[^" + room + "]{2}");
        assertThat(story.status(server).warnings()).isEmpty();
      }
    }
    List.of("A", "B", "C").forEach(server -> story.server(server).losePower());
    assertThat(story.timeToSave("E")).isLessThan(SECOND);
    story.settle();
  }

  @Test
  void aRoomWhoseLossWouldStopItsSiteIsNamed() {
    Story story = Story.of(3);
    place(story, "A", "cellar", "", "");
    assertThat(story.status("A").warnings()).isEmpty();

    place(story, "B", "cellar", "", "");

    assertThat(story.status("A").warnings())
        .singleElement()
        .asString()
        .startsWith("Losing the room cellar would stop the site site0");
  }

  /** The even sites and the odd ones are 6 ms from each other, and the two regions 80 ms. */
  private static Story twoRegions(int serversEach) {
    Story story = Story.inSites(6 * serversEach, 6);
    story.cluster.world.wires.lengthenWan(
        (from, to) -> (number(from) % 2 == number(to) % 2 ? -17 : 20) * MILLISECOND);
    story.seconds(45);
    return story;
  }

  private static void place(Story story, String server, String room, String storage, String links) {
    story.server(server).place(new Placement(room, storage, Placement.parseLinks(links)));
    story.restart(server);
    story.settle();
  }

  /** The pairs of sites between which changes stream. */
  private static String wanLinks(Story story) {
    Set<String> pairs = new TreeSet<>();
    for (String server : servers(story)) {
      int site = number(story.server(server).site());
      story.status(server).links().stream()
          .filter(link -> link.pulling() && site < number(link.site()))
          .forEach(link -> pairs.add(site + "-" + number(link.site())));
    }
    return String.join(" ", pairs);
  }

  private static long moves(Story story) {
    return servers(story).stream()
        .mapToLong(server -> story.notices(server, Notice.TOPOLOGY))
        .sum();
  }

  private static List<String> servers(Story story) {
    return IntStream.range(0, story.cluster.living().size())
        .mapToObj(i -> Character.toString('A' + i))
        .toList();
  }

  private static int number(String site) {
    return Integer.parseInt(site.substring("site".length()));
  }
}
