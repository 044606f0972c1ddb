package dev.ratchet.directory.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A machine of four cores, on simulated time. */
class SpareTimeTest {
  private static final long STEP_NANOS = 50_000_000;

  private double clients;
  private double rewrite;
  private double fold;
  private long nanos;
  private final SpareTime spare =
      new SpareTime(() -> Math.max(0, 4 - clients - rewrite - fold), 4, 0);

  @Test
  void theFoldTakesWhatClientsLeaveOfHalfTheCores() {
    run(1.4, false);
    assertThat(fold).isCloseTo(0.6, within(0.05));

    run(0, false);
    assertThat(fold).isEqualTo(1);
  }

  @Test
  void itGivesWayToClientsButNeverStops() {
    run(0, true);
    assertThat(rewrite + fold).isCloseTo(2, within(0.001));

    run(4, true);
    assertThat(new double[] {rewrite, fold})
        .containsOnly(new double[] {SpareTime.LEAST_SHARE}, within(0.001));
  }

  @Test
  void aRewriteComesBeforeTheFold() {
    run(2.3, true);

    assertThat(rewrite).isCloseTo(0.6, within(0.05));
    assertThat(fold).isCloseTo(SpareTime.LEAST_SHARE, within(0.001));
  }

  @Test
  void rewritesShareWhatIsSpareAndWhatTheyGetAtLeast() {
    clients = 1.5;
    assertThat(runThreeRewrites()).isCloseTo(1.5, within(0.05));

    clients = 0;
    assertThat(runThreeRewrites()).isCloseTo(3, within(0.05));

    clients = 4;
    assertThat(runThreeRewrites()).isCloseTo(0.5, within(0.001));
  }

  private double runThreeRewrites() {
    for (int step = 0; step < 160; step++) {
      nanos += STEP_NANOS;
      rewrite =
          Stream.of("a", "b", "c")
              .mapToDouble(each -> 1 / (1 + spare.restOf(each, 0.5, nanos)))
              .sum();
    }
    return rewrite;
  }

  /** For four seconds. */
  private void run(double clientCores, boolean rewriting) {
    clients = clientCores;
    for (int step = 0; step < 80; step++) {
      nanos += STEP_NANOS;
      rewrite = rewriting ? 1 / (1 + spare.restOf(this, 0, nanos)) : 0;
      fold = 1 / (1 + spare.restOfFold(nanos));
    }
  }
}
