package dev.ratchet.security.hashing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.ratchet.security.hashing.Fingerprints.Fingerprint;
import dev.ratchet.security.password.StoredPassword;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks and hashes passwords with as few slow hashes as it can: it recalls earlier outcomes, and
 * when its threads are behind it also asks another server of the site. Its results fail with {@link
 * RejectedExecutionException} if a queue is full.
 */
public final class PasswordPool implements AutoCloseable {
  private final Fingerprints fingerprints = new Fingerprints();
  private final Map<Fingerprint, CompletableFuture<Check>> underWay = new ConcurrentHashMap<>();
  private final HashThreads threads;
  private final ScheduledExecutorService timer;
  private final SiteHelp site;
  private final RefusalTime refusalTime = new RefusalTime();

  /**
   * The outcome of checking a password.
   *
   * @param matched the stored value that it matched, if any
   * @param hashedAt when its first slow hash had its turn, if it needed one
   */
  public record Check(byte @Nullable [] matched, @Nullable Long hashedAt) {
    public static final Check NOT_HASHED = new Check(null, null);

    private static Check atOnce(boolean matches, byte[] stored) {
      return matches ? new Check(stored, null) : NOT_HASHED;
    }
  }

  public PasswordPool(int cores, ScheduledExecutorService timer, SiteHelp site) {
    this.threads = new HashThreads(cores);
    this.timer = timer;
    this.site = site;
  }

  /** Tries the stored values in turn. */
  public CompletableFuture<Check> check(HashTurn turn, List<byte[]> stored, byte[] password) {
    if (stored.isEmpty()) {
      return completedFuture(Check.NOT_HASHED);
    }
    CompletableFuture<Check> first = checkOne(turn, stored.getFirst(), password);
    if (stored.size() == 1) {
      return first;
    }
    return first.thenCompose(one ->
        one.matched != null
            ? first
            : check(turn, stored.subList(1, stored.size()), password)
                .thenApply(rest -> rest.matched != null || one.hashedAt == null ? rest : one));
  }

  /** Another server's check is answered from memory or by an idle thread, or else not at all. */
  public CompletableFuture<byte[]> checkForSite(byte[] request) {
    SiteCheck asked = SiteCheck.decode(request);
    Boolean known =
        fingerprints.recall(fingerprints.of(asked.name(), asked.stored(), asked.password()));
    if (known != null) {
      return completedFuture(SiteCheck.answer(known));
    }
    return hasIdleThread()
        ? checkOne(HashTurn.local("site", asked.name()), asked.stored(), asked.password())
            .thenApply(check -> SiteCheck.answer(check.matched != null))
        : CompletableFuture.failedFuture(new RejectedExecutionException());
  }

  /**
   * Completes when a refusal may be sent. One that needed no slow hash takes its turn in the queue
   * all the same, but the rest of the time is only waited, so it costs no work.
   */
  public CompletableFuture<Void> refusalDue(HashTurn turn, Check check, long askedAt) {
    CompletableFuture<Long> began =
        check.hashedAt == null
            ? threads.ordinary().submit(turn, System::nanoTime)
            : completedFuture(askedAt + Math.max(0, check.hashedAt - askedAt));
    return began.thenCompose(start -> {
      long now = System.nanoTime();
      long left = refusalTime.nanos(now) - (now - start);
      CompletableFuture<Void> due = new CompletableFuture<>();
      var _ = timer.schedule(() -> due.complete(null), left, TimeUnit.NANOSECONDS);
      return due;
    });
  }

  public CompletableFuture<byte[]> hash(HashTurn turn, byte[] password) {
    return hash(threads.ordinary(), turn, password, () -> Passwords.hash(password));
  }

  /** For one hash at a time, which takes no thread from a client. */
  public CompletableFuture<byte[]> upgradeInSpareTime(
      HashTurn turn, byte[] password, byte[] origin) {
    return hash(threads.spare(), turn, password, () -> Passwords.upgrade(password, origin));
  }

  private CompletableFuture<byte[]> hash(
      HashQueue queue, HashTurn turn, byte[] password, Supplier<byte[]> hashing) {
    return queue.submit(
        turn,
        () -> {
          byte[] stored = hashing.get();
          fingerprints.remember(fingerprint(turn, stored, password), true);
          return stored;
        });
  }

  /** For other work that is about as slow as a hash. */
  public <T> CompletableFuture<T> inTurn(HashTurn turn, Supplier<T> work) {
    return threads.ordinary().submit(turn, work);
  }

  public boolean hasIdleThread() {
    return threads.ordinary().hasIdleThread();
  }

  private Fingerprint fingerprint(HashTurn turn, byte[] stored, byte[] password) {
    return fingerprints.of(turn.name(), stored, password);
  }

  @Override
  public void close() {
    threads.close();
  }

  private CompletableFuture<Check> checkOne(HashTurn turn, byte[] stored, byte[] password) {
    StoredPassword parsed = StoredPassword.parse(stored);
    if (parsed.costMillis() == 0) {
      return completedFuture(Check.atOnce(parsed.matches(password), stored));
    }
    Fingerprint fingerprint = fingerprint(turn, stored, password);
    if (fingerprints.recall(fingerprint) instanceof Boolean known) {
      return completedFuture(Check.atOnce(known, stored));
    }
    // Equal checks share one hash.
    CompletableFuture<Check> own = new CompletableFuture<>();
    if (underWay.putIfAbsent(fingerprint, own) instanceof CompletableFuture<Check> shared) {
      return shared;
    }
    HashQueue queue = threads.forCost(parsed.costMillis());
    boolean asksSite =
        turn.mayTravel()
            && parsed.costMillis() <= HashThreads.MAX_ORDINARY_MILLIS
            && queue.isBackedUp();
    CompletableFuture<Check> queued =
        queue.submit(
            turn,
            () -> {
              long start = System.nanoTime();
              return matches(fingerprint, parsed, password)
                  ? new Check(stored, null)
                  : new Check(null, start);
            });
    if (asksSite) {
      askSite(new SiteCheck(turn.name(), stored, password), fingerprint, queued);
    }
    var _ =
        queued.whenComplete((check, failure) -> {
          underWay.remove(fingerprint);
          var _ = failure == null ? own.complete(check) : own.completeExceptionally(failure);
        });
    return own;
  }

  /**
   * The check keeps its place here, so a server that does not answer costs no time. A wrong
   * password even waits for its turn, as an unknown name would.
   */
  private void askSite(
      SiteCheck question, Fingerprint fingerprint, CompletableFuture<Check> queued) {
    var _ =
        site.ask(question.encode())
            .thenAcceptAsync(
                answer -> {
                  boolean matches = SiteCheck.matches(answer);
                  fingerprints.remember(fingerprint, matches);
                  if (matches) {
                    queued.complete(new Check(question.stored(), null));
                  }
                },
                timer);
  }

  private boolean matches(Fingerprint fingerprint, StoredPassword parsed, byte[] password) {
    if (fingerprints.recall(fingerprint) instanceof Boolean learntMeanwhile) {
      return learntMeanwhile;
    }
    long start = System.nanoTime();
    boolean matches = parsed.matches(password);
    long end = System.nanoTime();
    refusalTime.note(parsed.costMillis(), end - start, end);
    fingerprints.remember(fingerprint, matches);
    return matches;
  }
}
