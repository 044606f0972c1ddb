package dev.ratchet.platform;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Lets requests go before the process's bulk work. Threads are found by name, because the JVM and
 * RocksDB start some of them, and at any time.
 *
 * <p>A nice value is not enough. Linux wakes a thread on a free core if there is one, and counts a
 * core with a nice thread as taken, so the threads that serve requests pile up on the other cores.
 * Only a core that runs a thread of the idle policy counts as free. Such a thread starves on a
 * saturated server, so it is let out for a pass whenever that happens.
 */
public final class ThreadPriorities {
  private static final long PASS_MILLIS = 500;

  /** How long a new thread may go unranked while the process starts. */
  private static final long GLANCE_MILLIS = 25;

  /** Most starts pass the gate by then, and sooner without the optimising compiler than with it. */
  private static final long GATE_MILLIS = 2_500;

  /** After a quick start, the first clients and the quick compiler need every core. */
  private static final long FIRST_CLIENTS_MILLIS = 3_000;

  private static final AtomicBoolean OVERLOADED = new AtomicBoolean();

  private static volatile boolean hasServed;

  /** Against a busy network thread this leaves a tenth of the core. */
  private static final int NICER = 10;

  /** Against a busy network thread this takes three quarters of the core. */
  private static final int KEENER = 5;

  /** A tenth of a core for a pass. */
  private static final long STARVED_TICKS = PASS_MILLIS / 100;

  enum Rank {
    /** Raised once clients can come, who would otherwise keep it from compiling what they run. */
    QUICK_COMPILER("C1 Compiler"),
    /** Let out as an equal: its work is what ends a cold server's saturation. */
    COMPILER("C2 Compiler"),
    /** Compaction and cache warming, which are let out as nice threads. */
    SPARE_TIME("rocksdb:low", "store-warm", "disk-warm"),
    /** Only nice, because a client, a write or a server may be waiting for it. */
    BULK(
        "store-index",
        "store-survey",
        "journal-chores",
        "history",
        "admin",
        "export",
        "password-spare",
        "ldap-search",
        "ForkJoinPool",
        "seed-send"),
    /** Also any thread that no rank names. */
    ORDINARY("peer-worker"),
    /**
     * Raised during an overload, since every write of the site waits for these. At other times that
     * would only slow the reads.
     */
    REPLICATION("replica", "peer-", "journal", "store-apply");

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> names;

    Rank(String... names) {
      this.names = List.of(names);
    }

    static Rank of(String thread) {
      for (Rank rank : values()) {
        if (rank.names.stream().anyMatch(thread::startsWith)) {
          return rank;
        }
      }
      return ORDINARY;
    }
  }

  private final int nice = LinuxScheduler.state("/proc/self").nice();
  private final boolean mayIdle;
  private Map<Integer, LinuxScheduler.State> lastPass = new HashMap<>();
  private Set<Integer> known = new HashSet<>();
  private final Set<Rank> raised = new HashSet<>();

  ThreadPriorities(boolean mayIdle) throws IOException {
    this.mayIdle = mayIdle;
  }

  /** Arranges this process's threads, and never returns unless that proves impossible. */
  public static void keep() {
    try {
      ThreadPriorities priorities = new ThreadPriorities(idlingCanEnd());
      for (long millis = 0; !hasServed && millis < GATE_MILLIS; millis += GLANCE_MILLIS) {
        priorities.arrangeNew();
        Thread.sleep(GLANCE_MILLIS);
      }
      priorities.raise(Rank.QUICK_COMPILER);
      for (long millis = 0;
          hasServed && millis < FIRST_CLIENTS_MILLIS;
          millis += 4 * GLANCE_MILLIS) {
        priorities.arrangeNew();
        Thread.sleep(4 * GLANCE_MILLIS);
      }
      while (true) {
        priorities.arrangeAll();
        Thread.sleep(PASS_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      System.getLogger(ThreadPriorities.class.getName())
          .log(System.Logger.Level.DEBUG, "cannot lower the background threads' priority", e);
    }
  }

  /** Soon after this, a starved thread is let out. */
  public static void serving() {
    hasServed = true;
  }

  /** Replication goes before reads for the next half second. */
  public static void overloaded() {
    OVERLOADED.set(true);
  }

  /** From the next arrangement on, if the process's nice limit allows it. */
  void raise(Rank rank) {
    raised.add(rank);
    known.clear();
  }

  void arrangeNew() {
    Set<Integer> threads = new HashSet<>();
    for (int id : LinuxScheduler.threads()) {
      threads.add(id);
      if (!known.contains(id)) {
        arrange(id, null);
      }
    }
    known = threads;
  }

  void arrangeAll() {
    if (OVERLOADED.getAndSet(false)) {
      raised.add(Rank.REPLICATION);
    } else {
      raised.remove(Rank.REPLICATION);
    }
    Map<Integer, LinuxScheduler.State> pass = new HashMap<>();
    for (int id : LinuxScheduler.threads()) {
      if (arrange(id, lastPass.get(id)) instanceof LinuxScheduler.State now) {
        pass.put(id, now);
      }
    }
    lastPass = pass;
  }

  /** Returns the thread's state as it was found, or null if it has ended. */
  private LinuxScheduler.@Nullable State arrange(int id, LinuxScheduler.@Nullable State before) {
    LinuxScheduler.State now;
    try {
      now = LinuxScheduler.state(id);
    } catch (IOException ended) {
      return null;
    }
    Rank rank = Rank.of(now.name());
    int lowered = Math.min(19, nice + NICER);
    if (raised.contains(rank) && LinuxScheduler.set(id, LinuxScheduler.NORMAL, nice - KEENER)) {
      return now;
    }
    if (rank == Rank.ORDINARY || rank == Rank.QUICK_COMPILER || rank == Rank.REPLICATION) {
      // A thread inherits the standing of the one that started it.
      if (mayIdle
          && (now.policy() == LinuxScheduler.IDLE
              || now.nice() == lowered
              || now.nice() == nice - KEENER)) {
        LinuxScheduler.set(id, LinuxScheduler.NORMAL, nice);
      }
    } else if (rank != Rank.BULK && mayIdle && (before == null || !starved(before, now))) {
      LinuxScheduler.set(id, LinuxScheduler.IDLE, nice);
    } else {
      LinuxScheduler.set(
          id, LinuxScheduler.NORMAL, rank == Rank.COMPILER && mayIdle ? nice : lowered);
    }
    return now;
  }

  static boolean starved(LinuxScheduler.State before, LinuxScheduler.State now) {
    return before.runnable() && now.runnable() && now.ticks() - before.ticks() < STARVED_TICKS;
  }

  /** Leaving the idle policy takes root or a nice limit, so a thread that can be lost tries it. */
  static boolean idlingCanEnd() throws IOException {
    int nice = LinuxScheduler.state("/proc/self").nice();
    return CompletableFuture.supplyAsync(
            () ->
                LinuxScheduler.set(LinuxScheduler.SELF, LinuxScheduler.IDLE, nice)
                    && LinuxScheduler.set(LinuxScheduler.SELF, LinuxScheduler.NORMAL, nice),
            Thread.ofPlatform().daemon()::start)
        .join();
  }
}
