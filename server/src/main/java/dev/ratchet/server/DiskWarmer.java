package dev.ratchet.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.upkeep.Pace;
import dev.ratchet.directory.upkeep.Prefetch;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Prepares a server whose entries do not fit its cache for its first clients. At the gate it reads
 * the index that sign-ins use, and the entries that are popular at another server of its site. Once
 * it serves, it reads on for as far as the machine has memory.
 */
final class DiskWarmer {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  /** One reader would wait for each answer of a network disk. */
  private static final int READERS = 16;

  /** About 3,000 entries a second, which leaves the cores to the catch-up. */
  private static final long BATCH_NANOS = MILLISECONDS.toNanos(5);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  /** A short catch-up mostly waits for the disk, and its reads would queue behind these. */
  private static final long SHORT_GATE_NANOS = MILLISECONDS.toNanos(2000);

  private final Server server;
  private final Run run;
  private final Storage storage;
  private final PeerNetwork network;
  private final Prefetch prefetch;

  private DiskWarmer(
      Server server, Run run, Storage storage, PeerNetwork network, Directory directory) {
    this.server = server;
    this.run = run;
    this.storage = storage;
    this.network = network;
    this.prefetch = directory.prefetch(storage::isOpen);
  }

  /** The thread ends with the run. */
  static void start(Server server, Run run, Storage storage, PeerNetwork network) {
    if (storage.directory().orElse(null) instanceof Directory directory) {
      network.serve(
          Topic.POPULAR_ENTRIES,
          _ -> CompletableFuture.supplyAsync(() -> encodePopular(directory)));
      DiskWarmer warmer = new DiskWarmer(server, run, storage, network, directory);
      if (warmer.prefetch.isNeeded()) {
        Thread.ofPlatform().name("disk-warm").daemon().start(warmer::warm);
      }
    }
  }

  private static byte[] encodePopular(Directory directory) {
    ByteWriter out = new ByteWriter();
    Arrays.stream(directory.popularEntries()).forEach(out::varLong);
    return out.toArray();
  }

  private void warm() {
    try {
      awaitEndOfGate(SHORT_GATE_NANOS);
      prefetch.signInIndex(pace());
      readPopular();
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

  /** Only at the gate: afterwards these reads would queue in front of the clients' own. */
  private void readPopular() {
    ByteReader ids = new ByteReader(askSite());
    int count = 0;
    try (ExecutorService readers =
        Executors.newFixedThreadPool(
            READERS, Thread.ofPlatform().name("disk-warm").daemon().factory())) {
      while (ids.hasMore() && isAtGate()) {
        long due = System.nanoTime() + BATCH_NANOS;
        List<CompletableFuture<Void>> batch = new ArrayList<>();
        while (ids.hasMore() && batch.size() < READERS) {
          long id = ids.varLong();
          batch.add(CompletableFuture.runAsync(() -> prefetch.entry(id), readers));
        }
        batch.forEach(CompletableFuture::join);
        count += batch.size();
        LockSupport.parkNanos(due - System.nanoTime());
      }
    }
    if (count > 0) {
      LOG.log(
          Level.INFO, "read " + count + " entries that are popular in this site ahead of clients");
    }
  }

  /** Empty if nobody answers. */
  private byte[] askSite() {
    while (isAtGate()) {
      try {
        List<String> mates =
            server.ask(Optional.of(run), replica -> replica.status().servingMates()).join();
        if (!mates.isEmpty()) {
          String mate = mates.get(ThreadLocalRandom.current().nextInt(mates.size()));
          return network.call(mate, Topic.POPULAR_ENTRIES, new byte[0]).join();
        }
      } catch (CompletionException unanswered) {
        break;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return new byte[0];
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
