package dev.ratchet.simulator;

import static dev.ratchet.simulator.Story.Setting.EQUAL_DRAWS;
import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Write;
import dev.ratchet.simulator.world.DiskImage;
import dev.ratchet.simulator.world.SimEdit;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.SimSession;
import org.junit.jupiter.api.Test;

/** How many IDs a server holds for a cut, and what restarts, reverts and copies cost. */
class ReserveTest {
  private static final int POOL = 2048;

  @Test
  void twoIdleServersHoldEnoughForTenMinutesOfAWholeClustersAdds() {
    Story story = Story.of(7);
    story.network("ABCDE FG");

    assertThat(story.status("F").idsInReserve() + story.status("G").idsInReserve())
        .isGreaterThan(450 * 600);
    story.seconds(5);
    assertThat(story.useUpPools("F")).isEqualTo(60);
    story.settle();
  }

  @Test
  void anAddIsRefusedAtOnceWhenNoIdCanBeHad() {
    Story story = Story.inSites(6, 3, EQUAL_DRAWS);
    story.seconds(20);
    story.network("AD BCEF");
    story.seconds(8);
    story.useUpPools("D");
    story.seconds(1);
    story.warm("D");

    SimRequest add = story.send("D", SimEdit.Kind.ADD);
    story.cluster.run(MILLISECOND);

    assertThat(add.outcome()).isEqualTo(Write.Outcome.NO_IDS);
    assertThat(story.status("D").lacksIds()).isTrue();
    story.save("D");
    story.settle();
    assertThat(story.status("D").lacksIds()).isFalse();
  }

  @Test
  void aCrashLoopClaimsOnlyOnDemandOrOnceARunHasLasted() {
    Story story = Story.of(3);
    for (int i = 0; i < 10; i++) {
      restart(story, "C");
    }
    assertThat(story.status("C").idsInReserve()).isZero();

    story.save("C", new SimSession(), SimEdit.Kind.ADD);
    story.seconds(1);
    assertThat(story.status("C").idsInReserve()).isEqualTo(POOL - 1);

    restart(story, "C");
    story.seconds(30);
    assertThat(story.status("C").idsInReserve()).isEqualTo(POOL);
  }

  @Test
  void aCopyOfAServerThatKeptRestartingIsNoCrashLoop() {
    Story story = Story.of(3);
    for (int i = 0; i < 10; i++) {
      restart(story, "C");
    }
    story.cluster.launch("site0", story.snapshot("C"));
    story.until(story.server("D")::serving);
    story.seconds(1);
    assertThat(story.status("D").idsInReserve()).isGreaterThan(POOL);

    restart(story, "D");
    assertThat(story.status("D").idsInReserve()).isGreaterThan(POOL);
  }

  /** A revert takes the journal's record of earlier runs with it, so no crash loop is seen. */
  @Test
  void endlessRevertsSpendATwentiethOfThePoolsAndThenOneEach() {
    Story story = Story.of(3);
    DiskImage snapshot = story.snapshot("C");
    long spent = 0;
    for (int i = 0; i < 220; i++) {
      story.revert("C", snapshot);
      story.until(story.server("C")::serving);
      story.seconds(0.7);
      spent += story.status("C").idsInReserve() / POOL;
    }

    assertThat(story.status("C").idsInReserve()).isEqualTo(POOL);
    assertThat(spent).isBetween(40_000L, 999_000L / 20);
  }

  private static void restart(Story story, String server) {
    story.restart(server);
    story.until(story.server(server)::serving);
    story.seconds(1);
  }
}
