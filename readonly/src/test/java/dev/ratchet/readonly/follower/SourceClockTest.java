package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceClockTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  @Test
  void aSlowClockThatIsPutRightCountsUntilASourceHasToldTheTime() {
    AtomicLong wall = new AtomicLong();
    SourceClock clock = new SourceClock(() -> Instant.ofEpochMilli(wall.get()));
    clock.resume(5);
    wall.set(DAY);
    assertThat(clock.millis()).isEqualTo(DAY + 5);
  }

  @Test
  void aJumpOfTheMachinesClockCountsOnlyTowardsTheOfflineLimit() {
    AtomicLong wall = new AtomicLong();
    SourceClock clock = new SourceClock(() -> Instant.ofEpochMilli(wall.get()));
    tell(clock, 0);
    wall.set(DAY);
    assertThat(clock.millis()).isLessThan(DAY / 2);
    assertThat(clock.latestMillis()).isBetween(DAY, DAY + clock.millis());
  }

  @Test
  void anAnswerThatHasWaitedDoesNotTurnTheTimeBack() {
    SourceClock clock = startedOnDay(0);
    long then = System.nanoTime() - Duration.ofHours(1).toNanos();
    clock.set(1000, then, then);
    assertThat(clock.millis()).isGreaterThanOrEqualTo(1000 + Duration.ofHours(1).toMillis());
  }

  @ParameterizedTest
  @CsvSource({"8,3,10", "10,0,10", "12,3,12", "4,3,7"})
  void anAnswerOfUnknownAgeMovesTheTimeOnlyIntoItsBounds(long toldDay, long mostDays, long day) {
    SourceClock clock = startedOnDay(10);
    long now = System.nanoTime();
    clock.set(toldDay * DAY, now - Duration.ofDays(mostDays).toNanos(), now);
    assertThat(clock.millis() / DAY).isEqualTo(day);
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 12})
  void aGuessDoesNotMoveATimeThatWasTold(long guessedDay) {
    SourceClock clock = startedOnDay(10);
    tell(clock, 10 * DAY);
    clock.guessed(guessedDay * DAY);
    assertThat(clock.millis() / DAY).isEqualTo(10);
  }

  /** The first guess may have waited out the pause. */
  @ParameterizedTest
  @CsvSource({"50,8,10", "50,10,10", "50,12,12", "12,12,12", "12,50,12", "8,12,10"})
  void aGuessMovesItAheadAsFarAsTheMachinesClockAgrees(long wallDay, long guessedDay, long day) {
    AtomicLong wall = new AtomicLong(10 * DAY);
    SourceClock clock = new SourceClock(() -> Instant.ofEpochMilli(wall.get()));
    tell(clock, 10 * DAY);
    wall.set(wallDay * DAY);
    for (long guess : new long[] {10, guessedDay, 8}) {
      clock.guessed(guess * DAY);
    }
    assertThat(clock.millis() / DAY).isEqualTo(day);
    assertThat(clock.latestMillis() / DAY).isEqualTo(day);

    wall.addAndGet(5 * DAY + DAY / 2);
    assertThat(clock.millis() / DAY).isEqualTo(day);
    assertThat(clock.latestMillis() / DAY).isEqualTo(day + 5);
  }

  @ParameterizedTest
  @CsvSource({"8,10", "12,12"})
  void beforeThatTheLaterOfTwoGuessesCounts(long guessedDay, long day) {
    SourceClock clock = startedOnDay(10);
    clock.guessed(guessedDay * DAY);
    assertThat(clock.millis() / DAY).isEqualTo(day);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "a slow guess", "an answer from before", "an answer from after"})
  void aSuspendCountsOnceWhateverComesNext(String next) {
    AtomicLong suspended = new AtomicLong(Duration.ofDays(5).toNanos());
    SourceClock clock = new SourceClock(InstantSource.fixed(Instant.EPOCH), suspended::get);
    tell(clock, 10 * DAY + DAY / 2);
    suspended.addAndGet(Duration.ofDays(2).toNanos());
    switch (next) {
      case "a slow guess" -> clock.guessed(8 * DAY);
      case "an answer from before" -> tell(clock, 10 * DAY + DAY / 2);
      case "an answer from after" -> tell(clock, 12 * DAY + DAY / 2);
      default -> {}
    }
    clock.countSuspends();
    assertThat(clock.millis() / DAY).isEqualTo(12);
  }

  static void tell(SourceClock clock, long millis) {
    long now = System.nanoTime();
    clock.set(millis, now, now);
  }

  static SourceClock startedOnDay(long day) {
    return new SourceClock(InstantSource.fixed(Instant.ofEpochMilli(day * DAY)));
  }
}
