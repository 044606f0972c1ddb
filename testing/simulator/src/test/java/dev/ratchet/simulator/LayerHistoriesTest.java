package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.FEW_LAYERS;
import static dev.ratchet.simulator.Story.Setting.SHORT_RETENTION;
import static dev.ratchet.simulator.Story.Setting.SMALL_BACKLOGS;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.check.ServiceGoesOn;
import dev.ratchet.simulator.world.Damage;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories in which a server mounts another's layers. */
class LayerHistoriesTest {
  /** Longer than an undisturbed fetch, and the opening that follows it. */
  private static final int CATCH_UP_MILLIS = 12;

  @Test
  void aServerThatIsOlderThanEveryJournalMountsLayersAndTakesNoCopy() {
    Story story = Story.of(5, SHORT_RETENTION);
    List<Fact> missed = beginFetch(story);
    story.until(story.server("E")::serving);
    assertThat(missed).allMatch(write -> story.shows("E", write));
    assertThat(story.notices("E", Notice.MOUNTED)).isOne();
    assertThat(story.notices("E", Notice.RESEEDING)).isZero();
    story.settle();
    assertThat(story.status("E").lastUsn()).isEqualTo(story.status("A").lastUsn());
  }

  @Test
  void anOldCopyRepairsADamagedServerThatHasMounted() {
    Story story = Story.of(5, SMALL_BACKLOGS);
    DiskImage backup = story.snapshot("A");
    List<Fact> missed = beginFetch(story);
    story.settle();
    assertThat(story.notices("E", Notice.MOUNTED)).isPositive();
    story.seconds(10);
    Fact last = story.save("E");

    List<String> all = List.of("A", "B", "C", "D", "E");
    all.forEach(server -> story.server(server).crash());
    story.server("E").findDamage(EnumSet.of(Damage.STORE), 0);
    story.revert("A", backup);
    story.until(() -> !story.server("E").awaitsRepair());

    assertThat(Stream.concat(missed.stream(), Stream.of(last)))
        .allMatch(write -> story.server("E").held().get(write.index()));
  }

  @Test
  void suchARepairLeavesOutTheIntentsThatWereEnacted() {
    Story story = Story.of(5, SMALL_BACKLOGS);
    DiskImage backup = story.snapshot("A");
    beginFetch(story);
    story.settle();
    Fact conditional = story.save("E", new SimSession(), SimEdit.Kind.CONDITIONAL);
    story.seconds(10);

    List.of("A", "B", "C", "D", "E").forEach(server -> story.server(server).crash());
    story.server("E").findDamage(EnumSet.of(Damage.STORE), 0);
    story.revert("A", backup);
    story.until(() -> !story.server("E").awaitsRepair());

    assertThat(story.server("E").held().get(conditional.index())).isTrue();
  }

  @Test
  void layersThatDoNotReachBackFarEnoughAreNotMounted() {
    Story story = Story.of(5, SHORT_RETENTION, FEW_LAYERS);
    List<Fact> missed = leaveBehind(story);
    story.until(story.server("E")::serving);
    assertThat(missed).allMatch(write -> story.shows("E", write));
    assertThat(story.notices("E", Notice.MOUNTED)).isZero();
  }

  @Test
  void aMountThatTheStoreHadYetToKeepIsAppliedAgain() {
    Story story = Story.of(5, SHORT_RETENTION);
    story.server("E").holdBackFlushes();
    List<Fact> missed = beginFetch(story);
    story.until(story.server("E")::serving);
    story.seconds(1);
    story.restart("E");
    story.until(story.server("E")::serving);
    assertThat(missed).allMatch(write -> story.shows("E", write));
    assertThat(story.notices("E", Notice.FETCHING)).isOne();
  }

  /** Each needs the other's answer, and B can give none before it has what A had mounted. */
  @Test
  void aServerWithoutTheTimeSuppliesAMountThatItsStoreHadYetToKeep() {
    Story story = Story.of(2, SMALL_BACKLOGS);
    DiskImage oldA = story.snapshot("A");
    DiskImage oldB = story.snapshot("B");
    List<Fact> writes = Stream.generate(() -> story.save("B")).limit(20).toList();
    story.server("A").holdBackFlushes();
    story.revert("A", oldA);
    story.until(story.server("A")::serving);
    assertThat(story.notices("A", Notice.MOUNTED)).isPositive();
    story.seconds(1);

    story.server("A").losePower();
    story.server("B").setClockError(60_000);
    story.revert("B", oldB);
    story.server("A").start();
    story.until(() -> story.server("A").serving() && story.server("B").serving());
    assertThat(story.status("A").knowsTime()).isFalse();
    assertThat(writes).allMatch(write -> story.shows("A", write) && story.shows("B", write));
    story.server("B").setClockError(0);
    story.settle();
  }

  /** Two of the three voters that agreed to C's trim forget that, and one of them shows no sign. */
  @Test
  void twoSidesThatHaveBothTrimmedConverge() {
    Story story = Story.of(5, SHORT_RETENTION);
    DiskImage oldD = story.snapshot("D");
    DiskImage oldE = story.snapshot("E");
    story.network("AB CDE");
    story.seconds(4);
    Fact right = saveAndTrim(story, "C");
    story.network("ABDE C");
    story.cluster.restore(story.server("D"), oldD, "its old disk");
    story.revert("E", oldE);
    story.seconds(10);
    Fact left = saveAndTrim(story, "A");
    story.seconds(5);
    story.settle();
    assertThat(story.shows("C", left) && story.shows("A", right)).isTrue();
  }

  @Test
  void aServerThatMountedSuppliesTheOthersWhenItsSourcesHaveGone() {
    Story story = Story.of(5, SMALL_BACKLOGS, FEW_LAYERS);
    story.network("AB CDE");
    story.server("C").losePower();
    List<Fact> writes = Stream.generate(() -> story.strand("A")).limit(20).toList();
    story.network("ABC DE");
    story.server("C").start();
    story.until(() -> story.notices("C", Notice.MOUNTED) > 0);
    story.seconds(3);
    story.server("A").losePower();
    story.server("B").losePower();
    story.network("CDE");
    if (!story.cluster.runUntil(
            () -> story.server("E").held().get(writes.getLast().index()), 20 * SECOND)
        || story.notices("E", Notice.RESEEDING) > 0) {
      throw ServiceGoesOn.never(
          story.server("E"), "got what its mate had mounted, short of a whole copy");
    }
    story.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"power", "pause", "cut", "revert", "full"})
  void eitherPartyFailsAtAnyStage(String fault) {
    for (int millis = 0; millis < CATCH_UP_MILLIS; millis++) {
      disturb(fault, millis, true);
      disturb(fault, millis, false);
    }
  }

  /** The source goes on writing meanwhile. */
  private static void disturb(String fault, int millis, boolean source) {
    Story story = Story.of(5, SHORT_RETENTION);
    Map<String, DiskImage> old = new HashMap<>();
    List.of("A", "B", "C", "D", "E").forEach(server -> old.put(server, story.snapshot(server)));
    List<Fact> missed = beginFetch(story);
    String supplier = story.serversIn("E", Notice.FETCHING).getFirst();
    String victim = source ? supplier : "E";
    for (int now = 0; now < CATCH_UP_MILLIS; now++) {
      if (now == millis) {
        switch (fault) {
          case "power" -> {
            story.server(victim).losePower();
            story.server(victim).start();
          }
          case "pause" -> story.server(victim).pause();
          case "cut" -> story.network("ABCDE".replace(victim, ""));
          case "revert" -> story.revert(victim, old.get(victim));
          default -> story.server(victim).setRoom(Room.NEARLY_FULL);
        }
      }
      story.send(supplier, SimEdit.Kind.MODIFY);
      story.seconds(0.001);
    }
    story.seconds(4);
    story.settle();
    assertThat(missed).allMatch(write -> story.shows("E", write));
  }

  private static Fact saveAndTrim(Story story, String server) {
    Fact write = story.save(server);
    for (int i = 0; i < 6; i++) {
      story.save(server);
    }
    story.until(() -> story.status(server).trimmedUsn() >= write.change().originUsn());
    return write;
  }

  private static List<Fact> beginFetch(Story story) {
    List<Fact> missed = leaveBehind(story);
    story.until(() -> story.notices("E", Notice.FETCHING) > 0);
    return missed;
  }

  /** Returns a write of E's own, and a delete that the others have trimmed as E starts. */
  private static List<Fact> leaveBehind(Story story) {
    story.save("A", new SimSession(), SimEdit.Kind.ADD);
    Fact own = story.save("E");
    story.server("E").losePower();
    story.seconds(4);
    Fact delete = story.save("A", new SimSession(), SimEdit.Kind.DELETE);
    for (int i = 0; i < 12; i++) {
      story.save("ABCD".substring(i % 4, i % 4 + 1));
    }
    story.seconds(8);
    story.server("E").start();
    return List.of(own, delete);
  }
}
