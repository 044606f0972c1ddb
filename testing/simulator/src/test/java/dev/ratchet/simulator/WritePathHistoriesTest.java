package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.MemorySnapshot;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Histories about the write path, sessions and memory snapshots. */
class WritePathHistoriesTest {
  /** More than the steps of one write at one server, and than the token reads of one step. */
  private static final int STEPS = 5;

  private static final int READS = 4;

  @Test
  void aSessionWaitsForWhatIsShownNotWhatIsDurable() {
    Story story = Story.of(3);
    story.stall("B", "A");
    story.stall("B", "C");
    SimSession session = story.cluster.newSession();
    Fact write = story.save("A", session, SimEdit.Kind.MODIFY);
    story.seconds(0.1);
    assertThat(story.server("B").held().get(write.index())).isTrue();

    SimRequest read = story.cluster.send(story.server("B"), session, null, 0);
    story.until(read::answered);

    assertThat(read.succeeded()).as("busy, since no witness has confirmed B").isFalse();
    story.settle();
  }

  @Test
  void aWriteThatIsJournaledButNotConfirmedHasAnUnknownOutcome() {
    Story story = Story.of(3);
    story.warm("A");
    story.stall("A", "B");
    story.stall("A", "C");

    assertThat(story.attempt("A").outcome()).isEqualTo(Outcome.UNKNOWN);
    story.network("BC");
    story.seconds(0.1);
    SimRequest refused = story.cluster.sendPastLeases(story.server("A"), SimEdit.Kind.MODIFY);
    story.until(refused::answered);
    assertThat(refused.outcome()).isEqualTo(Outcome.NO_WITNESS);
    story.settle();
  }

  @Test
  void aPowerCutNeverReusesTheNameOfAChange() {
    Story story = Story.of(3);
    UUID invocationId = story.status("A").identity().invocationId();
    for (int i = 0; i < 5; i++) {
      story.warm("A");
      story.send("A", SimEdit.Kind.MODIFY);
      story.network("BC");
      story.server("A").losePower();
      story.settle();
    }
    assertThat(story.status("A").identity().invocationId()).isEqualTo(invocationId);
  }

  @Test
  void aPowerCutAsAListIsWrittenKeepsTheInvocationId() {
    Story story = Story.of(3);
    UUID invocationId = story.status("A").identity().invocationId();
    story.network("AB C");
    story.until(() -> story.witnesses("A").equals("B"));
    story.server("A").losePower();
    story.seconds(0.1);

    story.settle();
    assertThat(story.status("A").identity().invocationId()).isEqualTo(invocationId);
  }

  @Test
  void noPositionHasTwoMeaningsWhereverMemoryIsReverted() {
    Story story = Story.of(3);
    for (int step = 0; step < 2 * STEPS; step++) {
      for (int reads = 0; reads < READS; reads++) {
        story.warm("A");
        story.warm("B");
        story.send("B", SimEdit.Kind.MODIFY);
        story.send("A", SimEdit.Kind.ADD);
        MemorySnapshot snapshot = snapshotAfterSteps(story, "A", step, reads);
        Fact later = story.save("A");
        story.server("A").resumeFrom(snapshot);
        story.send("A", SimEdit.Kind.ADD);
        story.cluster.settle();
        assertThat(story.shows("A", later)).isTrue();
      }
    }
  }

  @Test
  void aMemoryCloneDoesNotConfirmInItsOriginalsName() {
    for (int step = 0; step < STEPS; step++) {
      for (int reads = 0; reads < READS; reads++) {
        Story story = Story.of(3);
        DiskImage oldA = story.snapshot("A");
        story.network("AB C");
        story.warm("A");
        SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
        MemorySnapshot snapshot = snapshotAfterSteps(story, "B", step, reads);
        story.server("B").losePower();
        story.cluster.cloneMemory("site0", snapshot);
        story.seconds(0.002);

        story.network("ABC D");
        story.revert("A", oldA);
        story.server("B").start();
        story.until(story.server("A")::serving);

        assertThat(!write.succeeded() || story.shows("A", write.fact())).isTrue();
      }
    }
  }

  @Test
  void aRevertedMemoryAnswersNoRead() {
    Story story = Story.of(3);
    story.warm("A");
    MemorySnapshot snapshot = story.server("A").snapshotMemory(READS);
    story.save("A");
    story.server("A").resumeFrom(snapshot);
    story.seconds(0.0001);

    assertThat(story.send("A", null).answered()).isFalse();
    story.settle();
  }

  private static MemorySnapshot snapshotAfterSteps(
      Story story, String server, int steps, int reads) {
    Machine machine = story.server(server);
    long until = machine.steps() + steps;
    story.until(() -> machine.steps() >= until);
    return machine.snapshotMemory(reads);
  }
}
