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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends made-up requests to a {@link ScratchDirectory} while the gate waits. A new process needs
 * thousands of methods compiled before it keeps up with its clients, who would wait for seconds.
 *
 * <p>This package is given neither the server's store nor its replica, so nothing that it does can
 * be saved, replicated, audited or shown. It works only while cores are idle, so that a catch-up
 * which needs them ends no later.
 */
public final class WarmUp implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** What runs once for each connection is compiled by then. */
  private static final int CONNECTIONS = 600;

  private static final long LOOK_MILLIS = 100;

  /** One for the requests, and one for the compiler. */
  private static final double IDLE_CORES_TO_START = 1.7;

  private static final double IDLE_CORES_TO_GO_ON = 0.3;

  /**
   * When a warm-up begins, and where it outlasts the gate.
   *
   * @param firstWaitMillis most starts pass the gate sooner, and would gain nothing
   * @param leastEntries a smaller directory has too few clients to outrun cold code
   * @param leastMates how many other servers of the site must serve meanwhile
   */
  public record Terms(
      long firstWaitMillis, long mostMillisAfterGate, long leastEntries, int leastMates) {
    public static final Terms USUAL = new Terms(2_000, 8_000, 100_000, 2);
  }

  private final Terms terms;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final ExecutorService thread =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("warm-up").daemon().factory());
  private long nextLookNanos;

  public WarmUp(Terms terms) {
    this.terms = terms;
  }

  public void start(Supplier<@Nullable TlsFiles> certificate) {
    thread.execute(() -> run(certificate));
  }

  /** It goes on for a while only where many clients may come, and others can serve them. */
  public void gateOpened(long entries, Supplier<CompletableFuture<Integer>> servingMates) {
    if (entries < terms.leastEntries) {
      stop();
      return;
    }
    CompletableFuture.delayedExecutor(terms.mostMillisAfterGate, MILLISECONDS).execute(this::stop);
    var _ =
        servingMates
            .get()
            .thenAccept(mates -> {
              if (mates < terms.leastMates) {
                stop();
              }
            });
  }

  /** Meanwhile a load balancer should prefer the other servers. */
  public boolean isUnderWay() {
    return stopped.getCount() > 0;
  }

  /** Does not wait. */
  public void stop() {
    stopped.countDown();
  }

  /** Returns once the scratch files are gone. */
  @Override
  public void close() {
    stop();
    thread.close();
  }

  private void run(Supplier<@Nullable TlsFiles> certificate) {
    try {
      if (!stopped.await(terms.firstWaitMillis, MILLISECONDS)) {
        IdleCores idle = new IdleCores();
        if (awaitIdleCores(idle)) {
          var _ =
              ScratchDirectory.play(certificate.get(), made -> made < CONNECTIONS && mayGoOn(idle));
        }
      }
    } catch (IOException | InterruptedException | LDAPException | RuntimeException e) {
      LOG.log(Level.INFO, "could not warm up, so the first clients may wait longer: " + e);
    } finally {
      stop();
    }
  }

  private boolean mayGoOn(IdleCores idle) throws IOException, InterruptedException {
    if (System.nanoTime() - nextLookNanos >= 0) {
      nextLookNanos = System.nanoTime() + MILLISECONDS.toNanos(LOOK_MILLIS);
      if (idle.sinceLastCall() < IDLE_CORES_TO_GO_ON) {
        return awaitIdleCores(idle);
      }
    }
    return stopped.getCount() > 0;
  }

  /** False if the warm-up is stopped first. */
  private boolean awaitIdleCores(IdleCores idle) throws IOException, InterruptedException {
    while (!stopped.await(LOOK_MILLIS, MILLISECONDS)) {
      if (idle.sinceLastCall() >= IDLE_CORES_TO_START) {
        nextLookNanos = System.nanoTime() + MILLISECONDS.toNanos(LOOK_MILLIS);
        return true;
      }
    }
    return false;
  }
}
