package dev.ratchet.security;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ratchet.security.password.StoredPassword;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs slow hashes on a few threads, and remembers the checks that succeeded. It remembers only a
 * keyed fingerprint of (stored value, password), in memory, under a key that dies with the run. A
 * changed password has another stored value, so nothing needs invalidating.
 */
final class PasswordPool implements AutoCloseable {
  /** About five seconds of work for a thread. More fails with RejectedExecutionException. */
  private static final int QUEUED_PER_THREAD = 256;

  private static final int MAX_REMEMBERED = 250_000;
  private static final Duration REMEMBERED_FOR = Duration.ofHours(13);

  private final byte[] key = Entropy.bytes(32);
  private final ThreadPoolExecutor threads;
  private @Nullable AsyncCache<Fingerprint, Boolean> checks;

  /** 128 bits of a keyed hash. */
  record Fingerprint(long high, long low) {}

  PasswordPool(int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(threadCount * QUEUED_PER_THREAD),
            Thread.ofPlatform().name("password-", 0).daemon().factory());
    // A thread inherits its starter's priority, and the first caller may have a low one.
    threads.prestartAllCoreThreads();
  }

  /** Completes with the first of {@code stored} that the password matches, or with null. */
  CompletableFuture<byte @Nullable []> find(List<byte[]> stored, byte[] password) {
    if (stored.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    byte[] first = stored.getFirst();
    return matches(first, password)
        .thenCompose(matched ->
            matched
                ? CompletableFuture.<byte @Nullable []>completedFuture(first)
                : find(stored.subList(1, stored.size()), password));
  }

  CompletableFuture<Boolean> matches(byte[] stored, byte[] password) {
    StoredPassword parsed = StoredPassword.parse(stored);
    if (!parsed.slow()) {
      return CompletableFuture.completedFuture(parsed.matches(password));
    }
    try {
      return slowMatches(parsed, fingerprint(stored, password), password);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Boolean> slowMatches(
      StoredPassword parsed, Fingerprint fingerprint, byte[] password) {
    // Equal checks in flight share one hash. A miss completes with null, which is not kept.
    return checks()
        .get(
            fingerprint,
            (_, _) ->
                CompletableFuture.<@Nullable Boolean>supplyAsync(
                    () -> parsed.matches(password) ? true : null, threads))
        .thenApply(matched -> matched != null);
  }

  /** Throws {@link RejectedExecutionException} if the queue is full. */
  CompletableFuture<byte[]> hash(byte[] password) {
    return CompletableFuture.supplyAsync(
        () -> {
          byte[] stored = Passwords.hash(password);
          checks().put(fingerprint(stored, password), CompletableFuture.completedFuture(true));
          return stored;
        },
        threads);
  }

  Fingerprint fingerprint(byte[] stored, byte[] password) {
    try {
      MessageDigest hash = MessageDigest.getInstance("SHA-256");
      hash.update(key);
      hash.update(ByteBuffer.allocate(Integer.BYTES).putInt(stored.length).array());
      hash.update(stored);
      ByteBuffer digest = ByteBuffer.wrap(hash.digest(password));
      return new Fingerprint(digest.getLong(), digest.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Built at first use, which keeps it off the path to serving. */
  private synchronized AsyncCache<Fingerprint, Boolean> checks() {
    if (checks == null) {
      checks =
          Caffeine.newBuilder()
              .maximumSize(MAX_REMEMBERED)
              .expireAfterWrite(REMEMBERED_FOR)
              .executor(Runnable::run)
              .buildAsync();
    }
    return checks;
  }
}
