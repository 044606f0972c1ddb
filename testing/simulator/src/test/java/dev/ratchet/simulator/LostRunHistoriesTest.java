package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.simulator.check.ReadsMoveForward;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.MemorySnapshot;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import org.junit.jupiter.api.Test;

/** Records of lost runs come back, with higher versions than those in use. */
class LostRunHistoriesTest {
  @Test
  void aListOfALostRunDoesNotHideTheOneInUse() {
    Story story = withClinic();
    DiskImage old = story.snapshot("E");
    String listed = story.witnesses("E");
    String witness = listed.substring(0, 1);
    String stranger = without(listed, "ABCD").substring(0, 1);
    String rest = without(stranger, "ABCD");
    story.network(rest + " E" + stranger);
    story.until(() -> story.witnesses("E").equals(stranger));
    story.seconds(1);

    // With their disks nearly full, the rest answer each gate but learn nothing from E.
    setRoom(story, rest, Room.NEARLY_FULL);
    story.network(rest + "E E" + stranger);
    for (int i = 0; i < 2; i++) {
      story.server("E").changeToken();
      story.seconds(4);
    }
    story.server("E").losePower();
    story.network(rest);
    story.seconds(0.1);
    story.network(rest + "E");
    setRoom(story, rest, Room.PLENTY);
    story.revert("E", old);
    story.until(story.server("E")::serving);
    story.save("E");

    story.network("E" + witness + " " + without(witness, "ABCD"));
    story.seconds(6);
    story.save("E");
    story.network(without(witness, "ABCDE"));
    story.revert("E", old);
    story.seconds(10);
    assertThat(story.status("E").waitingFor()).contains(story.server(witness).address());
    story.settle();
  }

  @Test
  void aLoneServerThatIsResumedUnderItsOldTokenAnswersOnlyOnceItHasAsked() {
    Story story = withClinic();
    story.warm("E");
    MemorySnapshot snapshot = story.server("E").snapshotMemory(Integer.MAX_VALUE);
    story.restart("E");
    story.until(story.server("E")::serving);
    Fact write = story.save("E");
    story.seconds(1);
    requireSilenceOnceResumed(story, snapshot, write);
  }

  @Test
  void noStartIsQuickEnoughForALoneServerToSleepThrough() {
    Story story = withClinic();
    story.warm("E");
    MemorySnapshot snapshot = story.server("E").snapshotMemory(Integer.MAX_VALUE);
    story.restart("E");
    story.until(story.server("E")::serving);
    requireSilenceOnceResumed(story, snapshot, story.save("E"));
  }

  @Test
  void aLoneServerThatIsResumedAtItsGateAsksAgainToo() {
    Story story = withClinic();
    story.restart("E");
    story.seconds(0.9);
    assertThat(story.server("E").serving()).isFalse();
    MemorySnapshot snapshot = story.server("E").snapshotMemory(Integer.MAX_VALUE);
    story.restart("E");
    story.until(story.server("E")::serving);
    requireSilenceOnceResumed(story, snapshot, story.save("E"));
  }

  private static void requireSilenceOnceResumed(Story story, MemorySnapshot snapshot, Fact write) {
    story.network("ABCD");
    story.server("E").resumeUnseen(snapshot);
    story.until(story.server("E")::serving);
    SimRequest read = story.cluster.readAll(story.server("E"));
    story.seconds(10);
    if (read.succeeded()) {
      throw new Violation(ReadsMoveForward.NAME, "E answered without " + write);
    }
    assertThat(story.status("E").nextStep()).contains("it was paused");
    story.settle();
  }

  @Test
  void aLoneServerThatWasOnlyPausedGoesOnInTheSameRun() {
    Story story = withClinic();
    RunId run = story.status("E").run();
    story.server("E").pause();
    story.seconds(2);
    story.server("E").resume();
    assertThat(story.read("E").succeeded()).isTrue();
    assertThat(story.status("E").run()).isEqualTo(run);
  }

  @Test
  void aRemovalOutlastsAnyNumberOfListsThatItHadNotSeen() {
    Story story = Story.of(3);
    story.network("A BC");
    story.server("A").declareGone("s2");
    while (story.server("B").replica().ledger().roster().version("s2") < 1100) {
      story.restart("C");
      story
          .server("C")
          .place(new Placement("room" + story.cluster.now(), "", Placement.NONE.linkCosts()));
      story.seconds(0.5);
    }
    story.cluster.heal();
    story.seconds(10);
    assertThat(story.status("C").nextStep()).endsWith("ratchet readmit s2");
  }

  private static Story withClinic() {
    Story story = Story.of(4);
    story.cluster.launch("clinic", new DiskImage());
    story.settle();
    story.seconds(20);
    return story;
  }

  private static String without(String some, String all) {
    return all.replaceAll("[" + some + "]", "");
  }

  private static void setRoom(Story story, String servers, Room room) {
    servers.chars().forEach(server -> story.server(Character.toString(server)).setRoom(room));
  }
}
