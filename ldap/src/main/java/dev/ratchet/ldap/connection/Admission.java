package dev.ratchet.ldap.connection;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ratchet.ldap.serving.LdapMetrics;
import dev.ratchet.platform.ServerLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntSupplier;

/** Keeps a process's connections within {@code max-connections}, by {@link FairShares}. */
public final class Admission {
  /** The time between two calls of {@link #pass}. */
  public static final long PASS_MILLIS = 50;

  private static final int MAX_RESERVED_FILES = 8_192;

  /** A server that clients come and go from is at its limit only for moments. */
  private static final long FULL_FOR_NANOS = SECONDS.toNanos(5);

  private final List<NetworkLoop> loops;
  private final LdapMetrics metrics;
  private final IntSupplier maxConnections;
  private final int filesForClients = filesForClients();

  /** Connections over the limit, until the next pass or until they have signed in. */
  private final int reserve = Math.min(filesForClients, MAX_RESERVED_FILES) / 8;

  private volatile long fullUntilNanos = System.nanoTime();
  private long quietUntilNanos = System.nanoTime();

  public Admission(List<NetworkLoop> loops, LdapMetrics metrics, IntSupplier maxConnections)
      throws IOException {
    this.loops = loops;
    this.metrics = metrics;
    this.maxConnections = maxConnections;
  }

  /** Clients must not take the descriptors that the store, the peers and the token need. */
  private static int filesForClients() throws IOException {
    String limits = Files.readString(Path.of("/proc/self/limits"));
    String rest =
        limits.substring(limits.indexOf("Max open files") + "Max open files".length()).strip();
    int files = Integer.parseInt(rest.substring(0, rest.indexOf(' ')));
    return files - Math.min(files / 2, MAX_RESERVED_FILES);
  }

  public int limit() {
    return Math.min(maxConnections.getAsInt(), filesForClients);
  }

  /** Counts a new connection as open, unless the reserve is used up too. */
  public boolean admits() {
    if (metrics.open.incrementAndGet() > limit() + reserve) {
      metrics.open.decrementAndGet();
      metrics.refused.increment();
      return false;
    }
    metrics.accepted.increment();
    return true;
  }

  /** Whether it is at its limit, or has just been over it. */
  public boolean isFull() {
    return metrics.open.get() >= limit() || System.nanoTime() - fullUntilNanos < 0;
  }

  /** For one thread at a time. */
  public void pass() {
    int limit = limit();
    if (metrics.open.get() <= limit) {
      return;
    }
    long now = System.nanoTime();
    fullUntilNanos = now + FULL_FOR_NANOS;
    FairShares.trim(loops, limit, reserve / 2);
    if (now - quietUntilNanos >= 0) {
      quietUntilNanos = now + MINUTES.toNanos(1);
      System.getLogger(ServerLog.EVENTS)
          .log(
              WARNING,
              "the limit of "
                  + limit
                  + " connections is reached, so the largest users lose their idlest; see ratchet status");
    }
  }
}
