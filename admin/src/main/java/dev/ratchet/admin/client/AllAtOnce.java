package dev.ratchet.admin.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Asks many servers at once, each on a thread. Virtual ones would leave a poller in native code,
 * for which the JVM waits 0.3 s as it exits.
 */
public final class AllAtOnce {
  public interface Call<A, B> {
    B apply(A input) throws IOException;
  }

  private AllAtOnce() {}

  /** The results in the inputs' order, or the first failure in that order. */
  public static <A, B> List<B> map(List<A> inputs, Call<A, B> call) throws IOException {
    try (var threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("ask").daemon().factory())) {
      List<Future<B>> futures = new ArrayList<>();
      for (A input : inputs) {
        futures.add(threads.submit(() -> call.apply(input)));
      }
      List<B> results = new ArrayList<>();
      for (Future<B> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
