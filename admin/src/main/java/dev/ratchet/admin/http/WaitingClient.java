package dev.ratchet.admin.http;

import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * The sender of one HTTP request, as far as a write must know it. A client that has given up may
 * have saved something newer elsewhere, so its write must not be stamped.
 *
 * @param earliestNanos the request was not sent before this reading of the monotonic clock
 * @param savedAlone set once any of the request's writes is saved in this site only
 * @param arrivedNanos when the request came, which is the date of its writes
 */
public record WaitingClient(
    String address,
    long earliestNanos,
    BooleanSupplier hasLeft,
    AtomicBoolean savedAlone,
    OptionalLong arrivedNanos) {
  /** For a command whose many writes follow each other, and have conditions of their own. */
  public WaitingClient undated() {
    return new WaitingClient(address, earliestNanos, hasLeft, savedAlone, OptionalLong.empty());
  }

  public Requester asRequester(Pauses pauses) {
    return new Requester() {
      @Override
      public void requireWaiting() throws Refusal {
        if (hasLeft.getAsBoolean()) {
          throw Requester.hasLeft();
        }
        if (pauses.noticedSince(earliestNanos)) {
          throw Requester.waitedThroughPause();
        }
      }

      @Override
      public boolean isGivenUp() {
        return hasLeft.getAsBoolean();
      }

      @Override
      public long waitedMillis() {
        long now = System.nanoTime();
        return TimeUnit.NANOSECONDS.toMillis(now - arrivedNanos.orElse(now));
      }

      @Override
      public void savedAlone() {
        savedAlone.set(true);
      }

      @Override
      public OptionalLong earliestNanos() {
        return OptionalLong.of(earliestNanos);
      }
    };
  }
}
