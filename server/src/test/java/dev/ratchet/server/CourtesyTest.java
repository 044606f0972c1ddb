package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.platform.IdleCores.Reading;
import dev.ratchet.replication.join.Newcomer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CourtesyTest {
  private static final Reading CROWDED = new Reading(0, 0.3, 0);
  private static final Reading ROOMY = new Reading(3, 0.3, 0);
  private static final Newcomer AMONG_STARVED = new Newcomer(true, true, false);
  private static final Newcomer AMONG_SOUND = new Newcomer(true, false, false);

  private final Courtesy courtesy = new Courtesy();

  @ParameterizedTest
  @CsvSource({
    "0, 0.3, 0, true", // Other processes have the cores.
    "1, 0.3, 2.7, true", // Other guests have.
    "0, 4, 0, false", // Its own catch-up has.
    "0, 2.5, 1.5, false",
    "3.7, 0.1, 0.2, false"
  })
  void itRestsOnlyWhereOthersHaveTheCores(double idle, double own, double stolen, boolean rests) {
    courtesy.review(new Reading(idle, own, stolen), AMONG_STARVED);
    assertThat(courtesy.restMillis() > 0).isEqualTo(rests);
  }

  @Test
  void itBeginsForStarvedMatesAndEndsWhenTheHostHasRoom() {
    courtesy.review(CROWDED, AMONG_SOUND);
    assertThat(courtesy.putsOffChores()).isFalse();
    courtesy.review(CROWDED, AMONG_STARVED);
    courtesy.review(ROOMY, AMONG_SOUND);
    assertThat(courtesy.restMillis()).isBetween(1L, Courtesy.LONGEST_REST_MILLIS - 1);
    courtesy.review(CROWDED, AMONG_SOUND);
    assertThat(courtesy.restMillis()).isEqualTo(Courtesy.LONGEST_REST_MILLIS);
    for (int i = 0; i < 20; i++) {
      courtesy.review(ROOMY, AMONG_STARVED);
    }
    assertThat(courtesy.putsOffChores()).isFalse();
  }

  @Test
  void aMemberOnlyPutsOffItsChoresAndAServerThatIsNeededNotEvenThose() {
    courtesy.review(CROWDED, new Newcomer(true, true, true));
    assertThat(courtesy.restMillis()).isZero();
    assertThat(courtesy.putsOffChores()).isTrue();
    courtesy.review(CROWDED, new Newcomer(false, true, false));
    assertThat(courtesy.putsOffChores()).isFalse();
  }
}
