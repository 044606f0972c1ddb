package dev.ratchet.admin.client;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Tells a server that works from one that has vanished, which leaves its connections open. */
final class Vigil {
  private static final long ASK_EVERY_SECONDS = 2;

  interface Request<T> {
    T make() throws IOException;
  }

  private Vigil() {}

  /** The result of the work, unless the question has got no answer for {@code longestSilence}. */
  static <T> T keep(Request<T> work, Request<?> question, Duration longestSilence)
      throws IOException {
    FutureTask<T> result = new FutureTask<>(work::make);
    Thread.ofPlatform().name("ask").daemon().start(result);
    long heard = System.nanoTime();
    while (true) {
      try {
        return result.get(ASK_EVERY_SECONDS, TimeUnit.SECONDS);
      } catch (TimeoutException stillWorking) {
        try {
          var _ = question.make();
          heard = System.nanoTime();
        } catch (IOException e) {
          if (!result.isDone() && System.nanoTime() - heard > longestSilence.toNanos()) {
            throw e;
          }
        }
      } catch (ExecutionException e) {
        throw AllAtOnce.failed(e);
      } catch (InterruptedException e) {
        throw AllAtOnce.interrupted();
      }
    }
  }
}
