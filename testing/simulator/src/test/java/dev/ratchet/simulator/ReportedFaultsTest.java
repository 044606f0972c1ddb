package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.trial.Meter;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Room;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Kinds of fault that users of other directories have reported. */
class ReportedFaultsTest {
  @Test
  void aRestoredServerMakesNoInternalWriteBeforeItHasFetchedItsOwnChanges() {
    Story story = Story.of(3);
    DiskImage backup = story.snapshot("A");
    Fact lost = story.save("A");
    story.network("BC");
    story.revert("A", backup);

    List<Outcome> outcomes = new ArrayList<>();
    story
        .server("A")
        .replica()
        .submit(
            new Write() {
              @Override
              public Verdict check(Draft draft) {
                throw new AssertionError("a keep-alive was stamped at the gate");
              }

              @Override
              public void finish(Outcome outcome) {
                outcomes.add(outcome);
              }
            });
    story.seconds(1);

    assertThat(outcomes).containsExactly(Outcome.NO_WITNESS);
    story.settle();
    assertThat(story.shows("A", lost)).isTrue();
  }

  @Test
  void aWriteAfterARestoreThatNothingDetectsHidesNoLostChange() {
    Story story = Story.of(3);
    DiskImage backup = story.snapshot("A");
    story.network("AB C");
    Fact lost = story.save("A");
    story.network("AC B");
    story.cluster.restore(story.server("A"), backup, "its old disk");
    story.until(story.server("A")::serving);
    Fact early = story.save("A");
    assertThat(story.shows("A", lost)).isFalse();

    story.settle();
    assertThat(story.shows("A", lost) && story.shows("B", early)).isTrue();
  }

  @Test
  void oneLostChangeComesBackWithNoTraffic() {
    Story story = Story.of(3);
    DiskImage snapshot = story.snapshot("A");
    UUID before = story.status("A").identity().invocationId();
    Fact lost = story.save("A");

    story.revert("A", snapshot);
    story.until(story.server("A")::serving);

    assertThat(story.shows("A", lost)).isTrue();
    assertThat(story.notices("A", Notice.FETCHED_BACK)).isEqualTo(1);
    assertThat(story.status("A").identity().invocationId()).isNotEqualTo(before);
  }

  @Test
  void aWitnessWhoseDiskFillsDoesNotConfirm() {
    for (Room room : List.of(Room.NEARLY_FULL, Room.FULL)) {
      Story story = Story.of(3);
      story.network("AB C");
      SimRequest write = story.send("A", SimEdit.Kind.MODIFY);
      if (room == Room.FULL) {
        // After the append, so that it is the sync that fails.
        story.until(() -> story.server("B").held().equals(story.server("A").held()));
      }
      story.server("B").setRoom(room);
      story.until(write::answered);

      assertThat(write.outcome()).isEqualTo(Outcome.UNKNOWN);
      story.settle();
    }
  }

  @Test
  void twoHundredRevertsNeedNoFullCopyAndLeaveTrafficFlat() {
    Story story = Story.of(5);
    story.server("C").crash();
    story.seconds(5);
    DiskImage snapshot = story.snapshot("A");
    long before = bytesOfSteadyLoad(story);
    long[] bytesOfRevert = new long[200];
    for (int i = 0; i < bytesOfRevert.length; i++) {
      Meter meter = new Meter(story.cluster.world);
      story.revert("A", snapshot);
      story.until(story.server("A")::serving);
      story.save("A", new SimSession(), SimEdit.Kind.ADD);
      story.seconds(0.3);
      meter.stop();
      snapshot = story.snapshot("A");
      story.save("A");
      bytesOfRevert[i] = meter.bytes();
    }
    story.seconds(15);

    assertThat(bytesOfSteadyLoad(story)).isLessThan(before * 11 / 10);
    // A hello names up to 256 earlier runs, at 18 bytes each, and a revert makes a few links.
    assertThat(bytesOfRevert[199]).isLessThan(bytesOfRevert[20] + 4 * 180 * 18);
    story.settle();
    for (String server : List.of("A", "B", "C", "D", "E")) {
      assertThat(story.notices(server, Notice.RESEEDING)).isZero();
    }
  }

  private static long bytesOfSteadyLoad(Story story) {
    Meter meter = new Meter(story.cluster.world);
    for (int i = 0; i < 300; i++) {
      story.save("B");
      story.seconds(0.1);
    }
    meter.stop();
    return meter.bytes();
  }
}
