package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.ledger.Claims;
import dev.ratchet.replication.ledger.PoolRange;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories about servers that have heard of a restore or a removal, and then hear no more. */
class DismissalHistoriesTest {
  private static final List<String> OLD = List.of("A", "B", "C");

  @Test
  void serversThatMetARestoreStayClosedWithoutItUntilAnOperatorGivesItUp() {
    Story story = Story.of(5);
    story.network("ABC DE");
    restoreOnDAndE(story, story.snapshot("D"));
    story.cluster.heal();
    story.seconds(30);

    story.network("ABC DE");
    OLD.forEach(server -> powerCycle(story, server));
    story.seconds(40);
    for (String server : OLD) {
      assertThat(story.server(server).serving()).as(server).isFalse();
      assertThat(story.status(server).nextStep()).contains("not part of that restore");
    }

    OLD.forEach(server -> story.server(server).reopen());
    List.of("s3", "s4").forEach(story.server("A")::declareGone);
    story.until(() -> OLD.stream().map(story::server).allMatch(Machine::serving));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReopenSkipsThePoolsThatItsHostHasNoted(boolean metTheRestore) {
    Story story = Story.of(5);
    story.network("ABC DE");
    restoreOnDAndE(story, story.snapshot("D"));
    List<PoolRange> ranges = PoolRange.all(Tuning.DEFAULT.poolCount());
    BitSet noted = claims(story, "D").takenAndNext(Claims.NOTED_POOLS, ranges);
    if (metTheRestore) {
      story.cluster.heal();
      story.seconds(30);
    }
    story.network("ABC");
    story.server("A").notedPools().or(noted);
    List.of("A", "B", "C").forEach(server -> story.server(server).reopen());
    List.of("s3", "s4").forEach(story.server("A")::declareGone);
    story.seconds(5);

    assertThat(story.server("B").serving()).isTrue();
    assertThat(claims(story, "B").window(ranges.getFirst())).isNotEmpty();
    assertThat(claims(story, "B").lacking(noted, 0, Tuning.DEFAULT.poolCount())).isEmpty();
  }

  private static Claims claims(Story story, String server) {
    return story.server(server).replica().ledger().claims();
  }

  @Test
  void aDiskOfARestoreThatWasGivenUpKeepsNobodyClosed() {
    Story story = Story.of(5);
    story.network("ABC DE");
    restoreOnDAndE(story, story.snapshot("D"));
    story.seconds(5);
    DiskImage mistaken = story.snapshot("E");
    story.cluster.heal();
    story.seconds(30);
    story.server("D").crash();
    story.server("E").crash();
    OLD.forEach(server -> story.server(server).reopen());
    story.cluster.wipe(story.server("D"));
    story.cluster.wipe(story.server("E"));
    story.until(
        () -> Stream.of("A", "B", "C", "D", "E").map(story::server).allMatch(Machine::serving));
    story.seconds(5);

    story.revert("E", mistaken);
    story.seconds(30);
    story.restart("C");
    story.seconds(40);

    assertThat(story.server("C").serving()).isTrue();
    assertThat(story.server("E").serving()).isFalse();
  }

  @Test
  void aServerRemembersItsRemovalAmongPeersThatMissedIt() {
    Story story = Story.of(5);
    story.network("AB CDE");
    story.server("A").declareGone("s4");
    story.seconds(1);
    story.network("AB AE BE CD");
    story.seconds(20);
    assertThat(story.status("E").nextStep()).endsWith("ratchet readmit s4");

    story.network("AB CDE");
    powerCycle(story, "E");
    story.seconds(40);
    assertThat(story.status("E").nextStep()).endsWith("ratchet readmit s4");

    story.server("A").readmit("s4");
    story.settle();
  }

  @Test
  void aServerThatIsRevertedToBeforeAReadmissionHearsOfItFromTheReadmittedOne() {
    Story story = Story.of(3);
    story.server("C").crash();
    story.server("A").declareGone("s2");
    story.seconds(5);
    DiskImage monday = story.snapshot("A");
    story.server("A").readmit("s2");
    story.server("C").start();
    story.settle();
    story.server("B").crash();
    story.server("A").declareGone("s1");
    story.seconds(5);
    Fact write = story.save("C");

    story.revert("A", monday);
    story.until(() -> story.shows("A", write));
    story.seconds(5);
    story.save("A");
    story.save("C");
  }

  @Test
  void anEarlierReadmissionDoesNotOutweighASecondRemoval() {
    Story story = Story.of(3);
    story.server("A").declareGone("s2");
    story.seconds(5);
    story.server("A").readmit("s2");
    story.settle();
    story.network("AB C");
    story.server("A").declareGone("s2");
    story.seconds(5);

    story.network("ABC");
    story.seconds(20);
    assertThat(story.hasLink("A", "C")).isFalse();
    assertThat(story.status("C").nextStep()).endsWith("ratchet readmit s2");
  }

  private static void restoreOnDAndE(Story story, DiskImage backup) {
    List<Machine> machines = List.of(story.server("D"), story.server("E"));
    machines.forEach(machine -> machine.replaceDisk(new DiskImage()));
    machines.getFirst().restoreWhole(backup, story.cluster.world.random);
    machines.forEach(Machine::start);
    story.until(() -> machines.stream().allMatch(Machine::serving));
  }

  private static void powerCycle(Story story, String server) {
    story.server(server).crash();
    story.server(server).start();
  }
}
