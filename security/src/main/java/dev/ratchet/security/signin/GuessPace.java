package dev.ratchet.security.signin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.write.request.Refusal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Slows the guesses from one address at an account that is never locked. The wait comes before the
 * check, and is the same for the right password, so a guesser gains nothing by hanging up.
 */
final class GuessPace {
  static final long COUNTS_FOR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final int FREE_GUESSES = 20;
  private static final long STEP_MILLIS = 25;
  private static final long LONGEST_GAP_MILLIS = 20_000;
  private static final long LONGEST_WAIT_MILLIS = 30_000;

  private final GuessCounts counts;
  private final ScheduledExecutorService timer;

  /** The time of the last turn, for each target that has guesses waiting. */
  private final Map<Guess.Target, Long> lastTurn = new HashMap<>();

  GuessPace(GuessCounts counts, ScheduledExecutorService timer) {
    this.counts = counts;
    this.timer = timer;
  }

  /** Runs {@code check} when its turn has come, or fails with busy if that is too far off. */
  <T> CompletableFuture<T> inTurn(Guess guess, Supplier<CompletableFuture<T>> check) {
    if (counts.countWithUnderWay(guess) < FREE_GUESSES) {
      return check.get();
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<T> result = turn.thenCompose(_ -> check.get());
    long wait;
    synchronized (this) {
      Map<Integer, CompletableFuture<?>> open = counts.underWay(guess.target());
      if (open.get(guess.tag()) instanceof CompletableFuture<?> same) {
        return same.thenComposeAsync(_ -> check.get(), timer);
      }
      wait = counts.isKnownWrong(guess) ? 0 : waitMillis(guess, open.size());
      if (wait > LONGEST_WAIT_MILLIS) {
        return CompletableFuture.failedFuture(
            Refusal.of(ResultCode.BUSY, "too many wrong passwords from this address; try later"));
      } else if (wait > 0) {
        lastTurn.put(guess.target(), guess.millis() + wait);
        var _ = result.whenComplete((_, _) -> forget(guess.target(), guess.millis() + wait));
      }
      counts.arrived(guess, result);
    }
    if (wait > 0) {
      var _ = timer.schedule(() -> turn.complete(null), wait, TimeUnit.MILLISECONDS);
    } else {
      turn.complete(null);
    }
    return result;
  }

  private long waitMillis(Guess guess, int underWay) {
    GuessCounts.Count wrong = counts.count(guess.target(), guess.series(), guess.millis());
    int excess = wrong.guesses() + underWay + 1 - FREE_GUESSES;
    long last = lastTurn.getOrDefault(guess.target(), underWay > 0 ? guess.millis() : 0);
    return excess <= 0
        ? 0
        : Math.max(last, wrong.newest())
            + Math.min(excess * STEP_MILLIS, LONGEST_GAP_MILLIS)
            - guess.millis();
  }

  private synchronized void forget(Guess.Target target, long turn) {
    lastTurn.remove(target, turn);
  }
}
