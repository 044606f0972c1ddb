package dev.ratchet.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.upkeep.Pace;
import dev.ratchet.directory.upkeep.Prefetch;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.server.config.Setting;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Prepares a server whose entries do not fit its cache for its first clients. At the gate it reads
 * the index that sign-ins use. Once it serves, it reads on for as far as the machine has memory.
 */
final class DiskWarmer {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  /** A short catch-up mostly waits for the disk, and its reads would queue behind these. */
  private static final long SHORT_GATE_NANOS = MILLISECONDS.toNanos(2000);

  private final Server server;
  private final Run run;
  private final Storage storage;
  private final Prefetch prefetch;

  private DiskWarmer(Server server, Run run, Storage storage, Directory directory) {
    this.server = server;
    this.run = run;
    this.storage = storage;
    this.prefetch = directory.prefetch(storage::isOpen);
  }

  /** The thread ends with the run. */
  static void start(Server server, Run run, Storage storage) {
    if (storage.directory().orElse(null) instanceof Directory directory) {
      DiskWarmer warmer = new DiskWarmer(server, run, storage, directory);
      if (warmer.prefetch.isNeeded()) {
        Thread.ofPlatform().name("disk-warm").daemon().start(warmer::warm);
      }
    }
  }

  private void warm() {
    try {
      awaitEndOfGate(SHORT_GATE_NANOS);
      prefetch.signInIndex(pace());
      prefetch.tableIndexes(pace());
      awaitEndOfGate(Long.MAX_VALUE);
      prefetch.namesAndEntries(roomBytes());
    } catch (StoreClosedException e) {
      // The run has ended.
    } catch (IOException | RuntimeException e) {
      if (storage.isOpen()) {
        LOG.log(Level.WARNING, "could not read ahead of clients: " + Failures.describe(e));
      }
    }
  }

  /** Clients keep half of the disk. */
  private Pace pace() {
    return new Pace(isAtGate() ? 0 : 1);
  }

  private void awaitEndOfGate(long mostNanos) {
    for (long waited = 0; waited < mostNanos && isAtGate(); waited += POLL_NANOS) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean isAtGate() {
    return storage.isOpen() && !run.serving();
  }

  /** What other programs leave, within a container's limit, less the heap and the store's cache. */
  private long roomBytes() throws IOException {
    long limit =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long ours = bytes("/proc/meminfo", "MemAvailable:") + bytes("/proc/self/status", "RssAnon:");
    return Math.min(limit, ours)
        - Runtime.getRuntime().maxMemory()
        - server.config().bytes(Setting.CACHE_SIZE);
  }

  private static long bytes(String file, String label) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
