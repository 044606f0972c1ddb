package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.storage.StoreClosedException;
import dev.ratchet.model.ChangeBlock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The bulk path of a store that serves: builds a round before it has its USNs, while batches go on
 * being applied, and then moves it in within one short turn of the writer.
 *
 * <p>A client that polls must see the round's entries as changed no earlier than that turn, so they
 * get USNs from the second half of the round's likely place, and a time that is still to come. If
 * either guess turns out too low, the round is built again.
 */
public final class StagedApplier implements AutoCloseable {
  private static final Duration DATED_AHEAD = Duration.ofMinutes(2);

  /** Moving in takes far less, even with all the reads for names. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(3);

  private static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

  /**
   * A staged round.
   *
   * @param leastUsn the lowest that it gives an entry
   * @param over completes once it has moved in or its files are gone
   */
  private record Round(
      List<ChangeBlock> blocks,
      long count,
      long leastUsn,
      long highestUsn,
      Instant arrival,
      CompletableFuture<RoundFiles> built,
      Preparation preparation,
      CompletableFuture<Boolean> over) {}

  /** Runs once at most. Whoever needs the round first either waits for it or calls it off. */
  private static final class Preparation {
    private final AtomicBoolean decided = new AtomicBoolean();
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    void run(RoundFiles files) {
      if (decided.compareAndSet(false, true)) {
        ended.completeAsync(
            () -> {
              files.prepare();
              return true;
            },
            Runnable::run);
      }
    }

    void callOff() {
      if (decided.compareAndSet(false, true)) {
        ended.complete(false);
      }
    }
  }

  private final BulkApplier bulk;
  private final PublishedState published;
  private final StoreWorkers builders;

  /** Apart from the builders, so that a round's last step does not queue behind the next round. */
  private final StoreWorkers surveyor = new StoreWorkers("store-stage-survey-", 1);

  /** It takes the cache's locks, so it must not run only in spare time as the others do. */
  private final StoreWorkers preparer = new StoreWorkers("store-prepare-", 1);

  private final Map<Long, Round> rounds = new HashMap<>();
  private CompletableFuture<?> lastBegun = NOW;
  private CompletableFuture<?> allOver = NOW;

  public StagedApplier(BulkApplier bulk) {
    this.bulk = bulk;
    published = bulk.published;
    builders = new StoreWorkers("store-stage-", bulk.cores);
  }

  /**
   * Completes when {@link #apply} has little left to do, which is after all earlier rounds are
   * over.
   *
   * @param afterUsn where the round would follow if no other change came first
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the returned future.
  public synchronized CompletableFuture<?> stage(
      long ticket, long afterUsn, List<ChangeBlock> blocks) {
    long count = blocks.stream().mapToLong(ChangeBlock::count).sum();
    long highestUsn = afterUsn + count;
    long leastUsn = highestUsn - (count - 1) / 2;
    Instant arrival = bulk.clock.instant().plus(DATED_AHEAD);
    BulkRound building =
        bulk.newRound(afterUsn + 1, place -> leastUsn + place / 2, builders, lastBegun);
    blocks.forEach(building::add);
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    lastBegun = begun;
    CompletableFuture<RoundFiles> built =
        building
            .build(published, InstantSource.fixed(arrival), () -> begun.complete(true))
            .thenCompose(tables ->
                tables
                    .index()
                    .thenApplyAsync(_ -> new RoundFiles(bulk, tables).survey(), surveyor));
    Round round =
        new Round(
            blocks,
            count,
            leastUsn,
            highestUsn,
            arrival,
            built,
            new Preparation(),
            new CompletableFuture<>());
    rounds.put(ticket, round);
    published.stagedRounds.incrementAndGet();
    round.over.thenRun(published.stagedRounds::decrementAndGet);
    CompletableFuture<?> turn = allOver;
    allOver = CompletableFuture.allOf(turn, round.over);
    return built
        .thenAcceptBothAsync(turn, (files, _) -> round.preparation.run(files), preparer)
        .thenCompose(_ -> round.preparation.ended);
  }

  /** Gives the round's last USN once every read sees it. It keeps its order with all batches. */
  public synchronized CompletableFuture<Long> apply(long ticket, long firstUsn) {
    Round round = Objects.requireNonNull(rounds.remove(ticket));
    try {
      return CompletableFuture.supplyAsync(() -> commit(round, firstUsn), published.writer);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new StoreClosedException());
    }
  }

  private long commit(Round round, long firstUsn) {
    bulk.committer.requireNext(firstUsn);
    round.preparation.callOff();
    round.preparation.ended.join();
    RoundFiles files = round.built.join();
    long lastUsn = firstUsn + round.count - 1;
    if (files.fitHeap()
        && files.fitCatalog()
        && firstUsn <= round.leastUsn
        && round.highestUsn <= lastUsn
        && bulk.clock.instant().isBefore(round.arrival.minus(LONGEST_TURN))) {
      files.moveIn(firstUsn, lastUsn);
    } else {
      files.discard();
      bulk.applyNow(firstUsn, round.blocks);
    }
    round.over.complete(true);
    return lastUsn;
  }

  /** Completes once the round's files are gone. */
  public synchronized CompletableFuture<?> drop(long ticket) {
    Round round = Objects.requireNonNull(rounds.remove(ticket));
    round.preparation.callOff();
    return round
        .built
        .thenAcceptBothAsync(round.preparation.ended, (files, _) -> files.discard(), preparer)
        .thenRun(() -> round.over.complete(true));
  }

  @Override
  public void close() {
    builders.close();
    surveyor.close();
    preparer.close();
  }
}
