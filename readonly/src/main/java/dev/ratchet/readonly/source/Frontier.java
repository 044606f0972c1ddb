package dev.ratchet.readonly.source;

import dev.ratchet.readonly.link.CallThreads;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.security.signin.GuessExchange;
import dev.ratchet.server.ServingParts;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far followers may read the journal: only what the whole site shows, so that any server of the
 * site can take a follower over, and give a reverted one back all that it showed. Any thread.
 */
final class Frontier {
  private static final Duration TICK = Duration.ofMillis(4);
  private static final Duration CURRENT_FOR = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final ServingParts run;
  private final GuessExchange guesses;
  private final AtomicLong lastCommon = new AtomicLong(-1);
  private @Nullable CompletableFuture<Boolean> moved;
  private @Nullable CompletableFuture<Boolean> current;
  private long askedNanos;

  Frontier(ServingParts run) {
    this.run = run;
    guesses = run.security().readOnlyAccounts().guesses();
  }

  /** It stands still on a server that is opened for reads, which calls every change common. */
  long usn() {
    long common = run.handle().commonUsn();
    return Math.min(
        common == Long.MAX_VALUE
            ? lastCommon.get()
            : lastCommon.accumulateAndGet(common, Math::max),
        run.directory().appliedUsn());
  }

  /**
   * Returns it once it has passed a USN or the counts of guesses a change, or after a short while.
   */
  long awaitPast(long usn, long guessChange) throws IOException {
    requireLatelyCurrent();
    BooleanSupplier stands = () -> usn() <= usn && guesses.lastChange() <= guessChange;
    if (stands.getAsBoolean()) {
      CompletableFuture<Boolean> next = nextMove();
      if (stands.getAsBoolean()) {
        Waits.on(next, PATIENCE);
      }
    }
    return usn();
  }

  /** One thread watches for all who wait, so that the write path has nobody to wake. */
  private synchronized CompletableFuture<Boolean> nextMove() {
    if (moved == null || moved.isDone()) {
      long from = usn();
      long guessChange = guesses.lastChange();
      long deadline = System.nanoTime() + CURRENT_FOR.toNanos();
      moved =
          CompletableFuture.supplyAsync(
              () -> {
                while (usn() == from
                    && guesses.lastChange() == guessChange
                    && System.nanoTime() - deadline < 0) {
                  LockSupport.parkNanos(TICK.toNanos());
                }
                return true;
              },
              CallThreads::start);
    }
    return moved;
  }

  /** A server that is cut off from its site must send its followers elsewhere. */
  private void requireLatelyCurrent() throws IOException {
    CompletableFuture<Boolean> asked;
    synchronized (this) {
      if (current == null || System.nanoTime() - askedNanos > CURRENT_FOR.toNanos()) {
        askedNanos = System.nanoTime();
        current = askIfCurrent();
      }
      asked = current;
    }
    require(asked);
  }

  /** Returns once this server shows all that its site had acknowledged before the call. */
  void requireCurrent() throws IOException {
    require(askIfCurrent());
  }

  void requireCommon(long usn) throws IOException {
    CompletableFuture<Boolean> common = new CompletableFuture<>();
    run.handle().awaitCommon(usn, common::complete);
    require(common);
  }

  private CompletableFuture<Boolean> askIfCurrent() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    if (run.handle().isCurrent()) {
      answer.complete(true);
    } else {
      run.handle().awaitCurrent(answer::complete);
    }
    return answer;
  }

  private void require(CompletableFuture<Boolean> answer) throws Refused {
    if (!answer.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join()
        || run.handle().isOpenedForReads()) {
      throw Refused.notNow("it is out of step with its site");
    }
  }
}
