package dev.ratchet.admin.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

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
    try (var threads = threads()) {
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
      throw failed(e);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** The first result to come that is present. The other calls are left to end by themselves. */
  public static <A, B> Optional<B> first(List<A> inputs, Function<A, Optional<B>> call)
      throws InterruptedIOException {
    ExecutorService threads = threads();
    try {
      List<Callable<B>> calls = new ArrayList<>();
      inputs.forEach(input -> calls.add(() -> call.apply(input).orElseThrow()));
      return Optional.of(threads.invokeAny(calls));
    } catch (ExecutionException noneIsPresent) {
      return Optional.empty();
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      threads.shutdown();
    }
  }

  private static ExecutorService threads() {
    return Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("ask").daemon().factory());
  }

  static IOException failed(ExecutionException e) {
    return new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
  }

  static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }
}
