package dev.ratchet.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.ldap.settings.LdapSettings.TlsFiles;
import dev.ratchet.platform.IdleCores;
import dev.ratchet.platform.ServerLog;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends made-up requests to a {@link ScratchDirectory} before clients come. A new process needs
 * thousands of methods compiled before it keeps up with its clients, who would wait for seconds.
 *
 * <p>This package is given neither the server's store nor its replica, so nothing that it does can
 * be saved, replicated, audited or shown. Unless the port waits for it, it works only while cores
 * are idle, so that a catch-up which needs them ends no later.
 */
public final class WarmUp implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** A long gate has time for more than is needed, which compiles what a connection runs once. */
  private static final long TIMES_AT_THE_GATE = 4;

  private static final long LOOK_MILLIS = 100;

  /** One for the requests, and one for the compiler. */
  private static final double IDLE_CORES_TO_START = 1.7;

  private static final double IDLE_CORES_TO_GO_ON = 0.3;

  /**
   * When a warm-up begins, and what waits for it.
   *
   * @param connections after so many, what runs for each request is compiled
   * @param firstWaitMillis where the disk is small or empty: most such starts pass the gate sooner
   * @param latestPortMillis the process's age after which the port no longer waits
   * @param mostMillisAfterPort for how long a load balancer is then asked to wait
   * @param leastEntries a smaller directory has too few clients to outrun cold code
   * @param leastMates how many other servers of the site must serve meanwhile
   * @param leastRequests how many a second one of them must be answering, for the port to wait
   */
  public record Terms(
      int connections,
      long firstWaitMillis,
      long latestPortMillis,
      long mostMillisAfterPort,
      long leastEntries,
      int leastMates,
      long leastRequests) {
    public static final Terms USUAL = new Terms(150, 2_000, 5_000, 8_000, 100_000, 2, 200);
  }

  public final Terms terms;
  private final CountDownLatch due = new CountDownLatch(1);
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final ExecutorService thread =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("warm-up").daemon().factory());
  private volatile int made;
  private volatile boolean hurried;
  private volatile boolean portIsOpen;
  private long nextLookNanos;

  public WarmUp(Terms terms) {
    this.terms = terms;
  }

  public void start(Supplier<@Nullable TlsFiles> certificate) {
    thread.execute(() -> run(certificate));
  }

  public void storeOpened(long entries) {
    if (entries >= terms.leastEntries) {
      due.countDown();
    }
  }

  /** The port waits, so it goes on whether or not cores are idle. */
  public void hurry() {
    hurried = true;
    due.countDown();
  }

  /** It goes on for a while only where many clients may come, and others can serve them. */
  public void portOpened(long entries, Supplier<CompletableFuture<Integer>> servingMates) {
    portIsOpen = true;
    if (entries < terms.leastEntries || !isUnderWay()) {
      stop();
      return;
    }
    CompletableFuture.delayedExecutor(terms.mostMillisAfterPort, MILLISECONDS).execute(this::stop);
    var _ =
        servingMates
            .get()
            .thenAccept(mates -> {
              if (mates < terms.leastMates) {
                stop();
              }
            });
  }

  /** Meanwhile clients are better served by the other servers. */
  public boolean isUnderWay() {
    return stopped.getCount() > 0 && made < terms.connections;
  }

  /** Does not wait. */
  public void stop() {
    stopped.countDown();
    due.countDown();
  }

  /** Returns once the scratch files are gone. */
  @Override
  public void close() {
    stop();
    thread.close();
  }

  private void run(Supplier<@Nullable TlsFiles> certificate) {
    try {
      var _ = due.await(terms.firstWaitMillis, MILLISECONDS);
      if (stopped.getCount() > 0) {
        IdleCores idle = new IdleCores();
        if (awaitIdleCores(idle)) {
          var _ =
              ScratchDirectory.play(
                  certificate.get(), count -> wantsMore(count, idle) ? atOnce() : 0);
        }
      }
    } catch (IOException
        | InterruptedException
        | ExecutionException
        | LDAPException
        | RuntimeException e) {
      LOG.log(Level.INFO, "could not warm up, so the first clients may wait longer: " + e);
    } finally {
      stop();
    }
  }

  private boolean wantsMore(int count, IdleCores idle) throws IOException, InterruptedException {
    made = count;
    if (count >= terms.connections * (portIsOpen ? 1 : TIMES_AT_THE_GATE)) {
      return false;
    }
    if (!isAwaited() && System.nanoTime() - nextLookNanos >= 0) {
      nextLookNanos = System.nanoTime() + MILLISECONDS.toNanos(LOOK_MILLIS);
      if (idle.sinceLastCall() < IDLE_CORES_TO_GO_ON) {
        return awaitIdleCores(idle);
      }
    }
    return stopped.getCount() > 0;
  }

  private int atOnce() {
    return isAwaited() ? ScratchDirectory.MOST_AT_ONCE : 1;
  }

  private boolean isAwaited() {
    return hurried && !portIsOpen;
  }

  /** False if the warm-up is stopped first. */
  private boolean awaitIdleCores(IdleCores idle) throws IOException, InterruptedException {
    while (!stopped.await(LOOK_MILLIS, MILLISECONDS)) {
      if (isAwaited() || idle.sinceLastCall() >= IDLE_CORES_TO_START) {
        nextLookNanos = System.nanoTime() + MILLISECONDS.toNanos(LOOK_MILLIS);
        return true;
      }
    }
    return false;
  }
}
