package dev.ratchet.readonly.link;

import dev.ratchet.platform.Failures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits that end in an {@link IOException}, however they fail. */
public final class Waits {
  private Waits() {}

  public static <T> T on(Future<T> work, Duration limit) throws IOException {
    try {
      return work.get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      Throwable cause = Failures.unwrap(Objects.requireNonNullElse(e.getCause(), e));
      throw cause instanceof IOException io ? io : new IOException(Failures.describe(cause), e);
    } catch (TimeoutException e) {
      throw new IOException("no answer came in time", e);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
