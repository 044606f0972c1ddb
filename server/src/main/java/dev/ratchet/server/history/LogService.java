package dev.ratchet.server.history;

import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.Slice;
import dev.ratchet.changelog.StoredCuts;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.SessionToken;
import dev.ratchet.peer.Topic;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.server.config.Setting;
import dev.ratchet.store.StoreClosedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * One serving run's part in the change log. Any server answers, by asking the nearest keeper of the
 * history that can. It does nothing until somebody reads.
 */
final class LogService implements LogSource, AutoCloseable {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long LIST_NANOS = Duration.ofSeconds(5).toNanos();

  /** The first round has every keeper catch up, and the second lets each fetch from the others. */
  private static final int ROUNDS = 3;

  private static final int READS_A_LIFETIME = 8;

  private record Request(long from, long to, int count, boolean mayGiveUp) {}

  private record Listed(List<ServerEntry> keepers, long atNanos) {}

  private final HistoryService.Ports run;
  private final HistoryService history;
  private final Executor calls;
  private final ScheduledExecutorService publishing =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("change-log").daemon().factory());
  private @Nullable LogKeeper own;
  private volatile @Nullable Listed listed;
  private long numberAtNanos = System.nanoTime();

  LogService(HistoryService.Ports run, HistoryService history, Executor calls) {
    this.run = run;
    this.history = history;
    this.calls = calls;
    run.network()
        .serve(
            Topic.CHANGE_LOG,
            request ->
                CompletableFuture.supplyAsync(() -> answerPeer(new ByteReader(request)), calls));
  }

  @Override
  public CompletableFuture<Slice> read(long from, long to, int count) {
    return CompletableFuture.supplyAsync(() -> askAll(from, to, count), calls);
  }

  /**
   * A record needs its entry's tombstone. So if that goes before the history does, a log that has
   * begun is read often enough. For one thread.
   */
  void numberBeforePurges() {
    Duration lifetime = run.config().duration(Setting.TOMBSTONE_LIFETIME);
    if (lifetime.compareTo(run.config().duration(Setting.HISTORY_RETENTION)) < 0
        && System.nanoTime() - numberAtNanos >= 0
        && StoredCuts.latestIn(run.directory()) != null) {
      numberAtNanos = System.nanoTime() + lifetime.dividedBy(READS_A_LIFETIME).toNanos();
      var _ = read(OLDEST, Long.MAX_VALUE, 0);
    }
  }

  private Slice askAll(long from, long to, int count) {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    Slice best = Slice.failed(Slice.Status.UNSURE);
    for (int round = 1; round <= ROUNDS; round++) {
      boolean allLack = true;
      for (ServerEntry keeper : keepers()) {
        Slice slice = ask(keeper, new Request(from, to, count, round == ROUNDS));
        if (slice.status().compareTo(Slice.Status.PARTIAL) <= 0 || !slice.records().isEmpty()) {
          return slice;
        }
        allLack &= slice.status() == Slice.Status.STUCK || slice.status() == Slice.Status.LACKING;
        best = slice.status().compareTo(best.status()) < 0 ? slice : best;
        if (System.nanoTime() - deadline > 0) {
          return best;
        }
      }
      if (!allLack) {
        return best;
      }
    }
    return best.status() == Slice.Status.LACKING
        ? new Slice(Slice.Status.OUT_OF_RANGE, best.first(), best.last(), from, List.of())
        : best;
  }

  /** Listing them is work for the replica's thread. */
  private List<ServerEntry> keepers() {
    Listed known = listed;
    if (known == null || System.nanoTime() - known.atNanos > LIST_NANOS) {
      known = new Listed(history.keepers(), System.nanoTime());
      listed = known;
    }
    return known.keepers;
  }

  private Slice ask(ServerEntry keeper, Request request) {
    if (history.isSelf(keeper)) {
      try {
        return answer(request);
      } catch (StoreClosedException | IllegalArgumentException noKeeperNow) {
        return Slice.failed(Slice.Status.UNSURE);
      }
    }
    ByteWriter out = new ByteWriter().bytes(seen());
    out.signedVarLong(request.from).varLong(request.to).varLong(request.count);
    ByteReader in =
        history
            .call(keeper, Topic.CHANGE_LOG, out.flag(request.mayGiveUp).toArray())
            .map(ByteReader::new)
            .orElse(null);
    // A connector looks each entry up here, and would pass over one that has not arrived.
    return in != null && shows(in) ? Slice.read(in) : Slice.failed(Slice.Status.UNSURE);
  }

  private byte[] answerPeer(ByteReader in) {
    Slice slice =
        shows(in)
            ? answer(new Request(in.signedVarLong(), in.varLong(), in.varInt(), in.flag()))
            : Slice.failed(Slice.Status.UNSURE);
    ByteWriter out = new ByteWriter().bytes(seen());
    slice.write(out);
    return out.toArray();
  }

  private byte[] seen() {
    return run.handle().sessionToken(run.directory().seenUsn()).encode();
  }

  private boolean shows(ByteReader token) {
    return run.handle().shows(SessionToken.decode(token.bytes())).join();
  }

  private Slice answer(Request request) {
    return own().read(request.from, request.to, request.count, request.mayGiveUp);
  }

  private synchronized LogKeeper own() {
    Keeper keeper = history.openKeeper();
    if (own == null || !own.keeper.equals(keeper)) {
      own = new LogKeeper(run, keeper, () -> history.fillBriefly(keeper), publishing);
    }
    return own;
  }

  @Override
  public void close() {
    publishing.shutdownNow();
  }
}
