package dev.ratchet.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a revert makes servers forget must not be lost to a trim. */
class ForgottenHistoriesTest {

  @Test
  void theSurvivorOfLostVotersIsHeardBeforeAnyoneElseTrims() {
    // F is a young clone, and so no member that the gates would wait for.
    Story story =
        Story.of(5, Story.Setting.SHORT_RETENTION, Story.Setting.FEW_LAYERS).withClones(1);
    List<String> lost = List.of("B", "C", "D");
    List<DiskImage> snapshots = lost.stream().map(story::snapshot).toList();
    story.network("BCDF AE");
    story.seconds(5);
    Fact theirs = story.save("F");
    outlastJournal(story, "F");

    story.network("ABCDE F");
    lost.forEach(server -> story.revert(server, snapshots.get(lost.indexOf(server))));
    story.seconds(5);
    Fact ours = story.save("B");
    outlastJournal(story, "B");

    story.settle();
    assertThat(story.shows("A", theirs) && story.shows("F", ours)).isTrue();
    long trims = story.notices("A", Notice.TRIMMED);
    outlastJournal(story, "A");
    assertThat(story.notices("A", Notice.TRIMMED)).isGreaterThan(trims);
  }

  @Test
  void revertedVotersGrantOnlyPoolsThatNoForgottenClaimCanHave() {
    Story story = Story.of(6);
    List<String> lost = List.of("B", "C", "D");
    List<DiskImage> snapshots = lost.stream().map(story::snapshot).toList();
    story.network("ABCDE F");
    story.seconds(5);
    lost.forEach(server -> story.revert(server, snapshots.get(lost.indexOf(server))));
    story.until(story.server("B")::serving);

    long id = story.save("B", new SimSession(), SimEdit.Kind.ADD).edit().subject();

    assertThat((id - Tuning.ID_FLOOR) / Tuning.DEFAULT.poolSize())
        .isGreaterThan(Tuning.DEFAULT.poolCount() / 2);
    story.settle();
  }

  @Test
  void aCopyExposesAnUnseenRevertToo() {
    revertUnseenToBeforeATrim(Story.of(8, Story.Setting.SHORT_RETENTION, Story.Setting.FEW_LAYERS));
  }

  @Test
  void aMountExposesAnUnseenRevertToo() {
    revertUnseenToBeforeATrim(Story.of(8, Story.Setting.SHORT_RETENTION));
  }

  private static void revertUnseenToBeforeATrim(Story story) {
    DiskImage poweredOff = IdentityHistoriesTest.runUnseenByMost(story);
    outlastJournal(story, "B");

    IdentityHistoriesTest.revertUnseenAmongStrangers(story, poweredOff);
  }

  private static void outlastJournal(Story story, String writer) {
    for (int i = 0; i < 20; i++) {
      story.save(writer);
      story.seconds(0.5);
    }
  }
}
