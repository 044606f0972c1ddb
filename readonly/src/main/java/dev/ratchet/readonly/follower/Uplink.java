package dev.ratchet.readonly.follower;

import dev.ratchet.readonly.link.CallThreads;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.link.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The link to the present source, for what clients need of a full server. Any thread. */
final class Uplink {
  /** For so long after a link has ended, requests wait for the next. Later they fail at once. */
  private static final Duration CHANGE_OVER = Duration.ofSeconds(3);

  private static final Duration RETRY = Duration.ofMillis(25);

  /**
   * A source.
   *
   * @param leadNanos at least how far its monotonic clock is ahead of this one
   * @param polled false while the copy awaits layers or a seed, and so would not show a write
   */
  record Current(Link link, String address, long leadNanos, boolean polled) {}

  /** One try, which is repeated after a {@link Refused}. */
  interface Attempt<T> {
    T on(Current source) throws IOException;
  }

  private final AtomicInteger waiting = new AtomicInteger();
  private final Semaphore hurry = new Semaphore(0);
  private volatile @Nullable Current current;
  private volatile long lostNanos = System.nanoTime() - CHANGE_OVER.toNanos();

  void set(Current source) {
    current = source;
  }

  void lost() {
    if (current != null) {
      lostNanos = System.nanoTime();
      current = null;
    }
  }

  Optional<String> address() {
    return Optional.ofNullable(current).map(Current::address);
  }

  boolean isPolled() {
    return current instanceof Current source && source.polled;
  }

  /** No try begins after {@code patience}. */
  <T> T call(Duration patience, Attempt<T> attempt) throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    Refused refusal = Refused.notNow("this read-only server reaches no full server");
    do {
      if (current instanceof Current source) {
        try {
          return attempt.on(source);
        } catch (Refused e) {
          refusal = Refused.notNow("no full server took it (" + e.getMessage() + ")");
        }
      } else if (System.nanoTime() - lostNanos >= CHANGE_OVER.toNanos()) {
        break;
      }
      LockSupport.parkNanos(RETRY.toNanos());
    } while (System.nanoTime() - deadline < 0);
    throw refusal;
  }

  /** Does a client's work on a thread that may block. Changes are fetched eagerly meanwhile. */
  <T> CompletableFuture<T> forClient(Supplier<T> work) {
    waiting.incrementAndGet();
    hurry.release();
    return CompletableFuture.supplyAsync(work, CallThreads::start)
        .whenComplete((_, _) -> waiting.decrementAndGet());
  }

  /** Waits between two polls, unless a client does. */
  void rest(Duration time) throws IOException {
    try {
      hurry.drainPermits();
      if (waiting.get() == 0) {
        var _ = hurry.tryAcquire(time.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    }
  }
}
