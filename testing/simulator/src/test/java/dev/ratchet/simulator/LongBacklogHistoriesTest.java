package dev.ratchet.simulator;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static dev.ratchet.simulator.world.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The site ACE is linked to BDF again, after it has saved many writes alone. */
class LongBacklogHistoriesTest {
  private static final List<String> HOME = List.of("A", "C", "E");

  private final Story story = Story.inSites(6, 2);

  @Test
  void writesAreSavedAloneUntilTheBacklogHasCrossedAndNoneWaitsLong() {
    healAfter(30);
    List<SimRequest> early = write(10);
    List<SimRequest> between = write(8);
    List<SimRequest> late = write(8);

    assertThat(early).allMatch(write -> write.outcome() == Outcome.SAVED_ALONE);
    assertThat(between).allMatch(SimRequest::succeeded);
    assertThat(late).allMatch(write -> write.outcome() == Outcome.SAVED);
    story.settle();
  }

  @Test
  void aSiteGoesOnSavingAloneForNoLongerThanItWasAlone() {
    healAfter(3);
    // It has been alone for four seconds, and stays so for the moment that a new link takes.
    assertThat(write(3)).allMatch(write -> write.outcome() == Outcome.SAVED_ALONE);
    story.seconds(1.5);
    SimRequest write = story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(2);
    SimRequest later = story.send("C", SimEdit.Kind.MODIFY);
    story.seconds(0.2);
    assertThat(List.of(write, later)).noneMatch(SimRequest::answered);

    story.until(write::answered);
    assertThat(write.outcome()).isEqualTo(Outcome.SAVED);
    story.settle();
  }

  @Test
  void aServerThatWasFrozenThroughTheHealSavesNothingAlone() {
    gatherBacklog(30);
    story.server("E").pause();
    story.cluster.heal();
    story.seconds(22);
    SimRequest write = story.send("E", SimEdit.Kind.MODIFY);
    story.server("E").resume();
    story.until(write::answered);

    assertThat(write.outcome()).isNotEqualTo(Outcome.SAVED_ALONE);
    story.settle();
  }

  @Test
  void aSiteThatIsRevertedMeanwhileLosesOnlyWhatItSaidWasAlone() {
    List<DiskImage> snapshots = HOME.stream().map(story::snapshot).toList();
    healAfter(30);
    assertThat(write(5)).allMatch(write -> write.outcome() == Outcome.SAVED_ALONE);
    for (int i = 0; i < HOME.size(); i++) {
      story.revert(HOME.get(i), snapshots.get(i));
    }
    story.settle();
  }

  private void healAfter(int secondsAlone) {
    gatherBacklog(secondsAlone);
    story.cluster.heal();
  }

  /** It takes about 13 s to cross. */
  private void gatherBacklog(int secondsAlone) {
    story.seconds(15);
    story.cluster.world.wires.slowWan(10_000);
    story.cluster.isolate(story.cluster.site("site0"));
    story.seconds(6);
    for (int i = 0; i < Tuning.DEFAULT.longBacklog() + 100; i++) {
      story.cluster.send(story.server("E"), new SimSession(), SimEdit.Kind.MODIFY, 450);
    }
    story.seconds(secondsAlone);
  }

  /** Ten a second, of which each is answered within a second. */
  private List<SimRequest> write(int seconds) {
    List<SimRequest> writes = new ArrayList<>();
    for (int i = 0; i < 10 * seconds; i++) {
      SimRequest write = story.send(HOME.get(i % HOME.size()), SimEdit.Kind.MODIFY);
      writes.add(write);
      assertThat(story.cluster.runUntil(write::answered, SECOND)).isTrue();
      story.cluster.run(Math.max(0, write.sentAt() + 100 * MILLISECOND - story.cluster.now()));
    }
    return writes;
  }
}
