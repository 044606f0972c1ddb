package dev.ratchet.server.history;

import dev.ratchet.changelog.LogSource;
import dev.ratchet.directory.Directory;
import dev.ratchet.history.Gap;
import dev.ratchet.history.History;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.history.Page;
import dev.ratchet.history.Query;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.Topic;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteResult;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One serving run's part in the history. A keeper records in the background, after the gate and
 * behind the writes. Any server answers a query, by asking the nearest keeper that has no gap.
 */
public final class HistoryService implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  private static final long TAIL_MILLIS = 200;
  private static final long REVIEW_MILLIS = 5000;
  private static final long FRUITLESS_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A backlog takes at most a quarter of one core. */
  private static final int REST_FOR_WORK = 3;

  /** A peer's call must be answered within five seconds. */
  private static final long QUERY_WORK_NANOS = Duration.ofMillis(1500).toNanos();

  /** A gap that so many keepers share is taken to be in all of them. */
  private static final int MOST_ANSWERS = 4;

  /** One part in so many. */
  private static final int LEAST_SHARE_OF_DISK = 20;

  /** What it needs of its run. */
  public interface Ports {
    Config config();

    Path folder();

    Directory directory();

    ReplicaHandle handle();

    PeerNetwork network();

    boolean diskHasRoom();

    /** Has the owner make it. */
    CompletableFuture<WriteResult> write(ServerWrite write);

    /** Only for use within {@link #ask}. */
    Journal journal();

    /** Runs on the replica's thread. Throws once the run has ended. */
    <T> T ask(Function<Replica, T> question);
  }

  private final Ports run;
  private final ScheduledExecutorService background =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().name("history").daemon().factory());
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final LogService log;
  private volatile @Nullable Keeper keeper;
  private volatile boolean closed;
  private long fillAtNanos = System.nanoTime();

  public HistoryService(Ports run) {
    this.run = run;
    log = new LogService(run, this, calls);
    run.network()
        .serve(
            Topic.HISTORY_SUPPLY,
            wanted ->
                CompletableFuture.supplyAsync(() -> requireKeeper().store.supply(wanted), calls));
    run.network()
        .serve(
            Topic.HISTORY_QUERY,
            request ->
                CompletableFuture.supplyAsync(() -> answerPeer(new ByteReader(request)), calls));
    repeat("history-review", this::review, REVIEW_MILLIS);
    repeat("history", this::followJournal, TAIL_MILLIS);
  }

  private void repeat(String name, Runnable task, long periodMillis) {
    Periodic work =
        new Periodic(
            name,
            () -> closed,
            () -> {
              try {
                task.run();
              } catch (StoreClosedException untilTheNextReview) {
                // Its cause has been logged.
              } catch (RuntimeException e) {
                // A full disk has its own alarm.
                if (run.diskHasRoom()) {
                  throw e;
                }
              }
            });
    var _ =
        background.scheduleWithFixedDelay(work::attempt, 0, periodMillis, TimeUnit.MILLISECONDS);
  }

  public LogSource changeLog() {
    return log;
  }

  /** It asks the replica nothing, if this server is known to be a keeper. */
  Keeper openKeeper() {
    return keeper instanceof Keeper own && !own.hasFailed() ? own : requireKeeper();
  }

  /** False if holes are left that no keeper in reach can fill. */
  boolean fillBriefly(Keeper own) {
    long deadline = System.nanoTime() + QUERY_WORK_NANOS;
    return fill(own, () -> System.nanoTime() - deadline < 0);
  }

  /** The nearest first. */
  public List<ServerEntry> keepers() {
    ReplicaStatus status = run.ask(Replica::status);
    return Keepers.of(status.servers(), status.address(), status.site());
  }

  /** This server's own history, with all that it shows and that other keepers can supply. */
  public History own() throws IOException {
    Keeper own = requireKeeper();
    own.catchUp();
    if (!own.catchUpBy(System.nanoTime() + QUERY_WORK_NANOS)) {
      throw new IOException("this server cannot tell yet what its history lacks; try again");
    }
    var _ = fill(own, () -> true);
    return own;
  }

  /** Links a copy of this server's own history into a new folder, if it keeps one. */
  public void checkpoint(Path newFolder) {
    if (keeperIfChosen() instanceof Keeper own) {
      var _ = own.catchUpBy(System.nanoTime() + QUERY_WORK_NANOS);
      var _ = fill(own, () -> true);
      own.store.checkpoint(newFolder);
    }
  }

  /** Whether this keeper has yet to record some of what it shows or another keeper can supply. */
  public boolean isFetching() {
    Keeper own = requireKeeper();
    return !own.catchUpBy(System.nanoTime() + QUERY_WORK_NANOS)
        || (fill(own, () -> false) && own.store.wanted() != null);
  }

  /** It covers all that this server shows, or has a gap that says otherwise. */
  public Page query(Query query) throws IOException {
    ByteWriter request =
        new ByteWriter().bytes(run.handle().sessionToken(run.directory().seenUsn()).encode());
    query.write(request);
    List<Page> answers = new ArrayList<>();
    for (ServerEntry each : keepers()) {
      Page page =
          isSelf(each)
              ? answer(query)
              : call(each, Topic.HISTORY_QUERY, request.toArray())
                  .map(ByteReader::new)
                  .map(Page::read)
                  .orElse(null);
      if (page != null
          && answers.add(page)
          && (page.gaps().isEmpty() || answers.size() == MOST_ANSWERS)) {
        break;
      }
    }
    return answers.stream()
        .min(
            Comparator.comparingLong(page ->
                page.gaps().stream().mapToLong(gap -> 1 + gap.toMillis() - gap.fromMillis()).sum()))
        .orElseThrow(() -> new IOException("no server that keeps the history is in reach"));
  }

  private byte[] answerPeer(ByteReader request) {
    CompletableFuture<Boolean> covered = new CompletableFuture<>();
    run.handle().await(SessionToken.decode(request.bytes()), covered::complete);
    if (!covered.join()) {
      throw new IllegalStateException("this server lacks what the asking one shows");
    }
    return answer(Query.read(request)).encode();
  }

  private Page answer(Query query) {
    Keeper own = requireKeeper();
    long deadline = System.nanoTime() + QUERY_WORK_NANOS;
    if (!own.catchUpBy(deadline)) {
      // A journal is in no order of time, so what is left of it may be of any.
      return own.page(query).with(new Gap(0, run.handle().timeMillis()));
    }
    return own.page(query);
  }

  private void followJournal() {
    if (keeper instanceof Keeper own && run.diskHasRoom()) {
      BooleanSupplier rested = pace();
      long shown = run.directory().appliedUsn();
      for (boolean more = true; more; ) {
        more = own.advance(shown) && rested.getAsBoolean();
      }
    }
  }

  private void review() {
    if (keeperIfChosen() instanceof Keeper own) {
      expire(own);
      if (!run.diskHasRoom()) {
        return;
      }
      own.compareHeads();
      log.numberBeforePurges();
      BooleanSupplier rested = pace();
      long nextReview = System.nanoTime() + FRUITLESS_PAUSE_NANOS;
      if (System.nanoTime() - fillAtNanos >= 0
          && !fill(own, () -> rested.getAsBoolean() && System.nanoTime() - nextReview < 0)) {
        fillAtNanos = nextReview;
      }
    } else if (Files.exists(run.folder())) {
      expireLeftover();
    }
  }

  /**
   * The history takes no more of the disk than it leaves free, since a full one stops all writes.
   * It keeps a small share in any case, so that another program which fills the disk does not erase
   * it.
   */
  private void expire(Keeper own) {
    File disk = run.folder().toFile();
    long room =
        own.store.bytes() + disk.getUsableSpace() - run.config().bytes(Setting.MIN_FREE_SPACE);
    long total = disk.getTotalSpace();
    long budget = run.config().bytes(Setting.HISTORY_SIZE);
    if (total > 0) { // It is 0 if the disk could not be asked.
      budget = Math.min(budget, Math.max(total / LEAST_SHARE_OF_DISK, room / 2));
    }
    if (own.store.expire(
        Math.min(run.handle().timeMillis(), System.currentTimeMillis()),
        run.config().duration(Setting.HISTORY_RETENTION),
        budget)) {
      LOG.log(
          Level.WARNING,
          "dropped the oldest part of the history early, since history-size and the disk allow it only "
              + (budget >> 20)
              + " MiB");
    }
  }

  /** A keeper's clone, or a former keeper, has a history that nothing else would ever drop. */
  private synchronized void expireLeftover() {
    long oldest =
        System.currentTimeMillis() - run.config().duration(Setting.HISTORY_RETENTION).toMillis();
    try (Stream<Path> files = Files.list(run.folder())) {
      if (keeper == null
          && (!run.diskHasRoom()
              || files.allMatch(file -> file.toFile().lastModified() < oldest))) {
        HistoryStore.delete(run.folder());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each call sleeps in proportion to the time since the last, and says whether to go on. */
  private BooleanSupplier pace() {
    long[] woke = {System.nanoTime()};
    return () -> {
      LockSupport.parkNanos(
          REST_FOR_WORK * Math.min(System.nanoTime() - woke[0], QUERY_WORK_NANOS));
      woke[0] = System.nanoTime();
      return !closed && run.diskHasRoom();
    };
  }

  /** Asks each other keeper for as long as it has something. False if holes are left after all. */
  private boolean fill(Keeper own, BooleanSupplier goesOn) {
    for (ServerEntry other : own.store.wanted() == null ? List.<ServerEntry>of() : keepers()) {
      while (!isSelf(other)
          && own.store.wanted() instanceof byte[] wanted
          && call(other, Topic.HISTORY_SUPPLY, wanted).map(own::take).orElse(false)) {
        if (!goesOn.getAsBoolean()) {
          return true;
        }
      }
    }
    return own.store.wanted() == null;
  }

  Optional<byte[]> call(ServerEntry other, Topic topic, byte[] request) {
    return run.network()
        .call(other.address(), topic, request)
        .handle((answer, _) -> Optional.ofNullable(answer))
        .join();
  }

  boolean isSelf(ServerEntry server) {
    return server.address().equals(run.config().address());
  }

  private Keeper requireKeeper() {
    if (keeperIfChosen() instanceof Keeper own) {
      return own;
    }
    throw new IllegalArgumentException("this server does not keep the history");
  }

  private @Nullable Keeper keeperIfChosen() {
    boolean chosen = keepers().stream().anyMatch(this::isSelf);
    synchronized (this) {
      try {
        if (keeper instanceof Keeper own && (!chosen || own.hasFailed())) {
          closeStore();
        }
        if (chosen && keeper == null && !closed) {
          open();
        }
        return keeper;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void open() throws IOException {
    HistoryStore store = new HistoryStore(run.folder());
    try {
      keeper = new Keeper(run, store);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private void closeStore() throws IOException {
    if (keeper instanceof Keeper own) {
      keeper = null;
      own.store.close();
    }
  }

  /** The run's events must be closed first, since its threads may be waiting for the replica. */
  @Override
  public void close() {
    closed = true;
    background.shutdownNow();
    calls.shutdown();
    log.close();
    synchronized (this) {
      try {
        closeStore();
      } catch (IOException e) {
        LOG.log(Level.WARNING, "cannot close the history: " + e.getMessage());
      }
    }
  }
}
