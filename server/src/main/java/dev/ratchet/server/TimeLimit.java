package dev.ratchet.server;

import dev.ratchet.model.SessionWaiter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Ends a client's wait even while the replica's thread is stuck, as on a disk that has stalled. */
final class TimeLimit {
  private TimeLimit() {}

  /** The waiter is finished once: by the one that this returns, or without success at the limit. */
  static SessionWaiter on(SessionWaiter waiter, Duration limit) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    var _ =
        outcome
            .completeOnTimeout(false, limit.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(waiter::finish);
    return outcome::complete;
  }
}
