package dev.ratchet.bench.load;

import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.wire.EventLoops;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A running load. */
public final class Load implements AutoCloseable {
  /** For a load that runs until it is stopped, or until its streams end. */
  public static final int OPEN_ENDED = 1_000_000;

  /** Lets sessions connect before the first job is due. */
  private static final int LEAD_MILLIS = 300;

  private final EventLoops network;
  private final List<Worker> workers = new ArrayList<>();
  private final long fromSecond;
  private long toSecond;

  /** Starts on the next whole second. */
  public Load(LoadTarget target, Workload workload, int warmUpSeconds, int seconds) {
    this(target, workload, nextSecond(), warmUpSeconds, seconds);
  }

  /** The warm-up begins at {@code startSecond} of the epoch, and is checked but not timed. */
  public Load(
      LoadTarget target, Workload workload, long startSecond, int warmUpSeconds, int seconds) {
    if (warmUpSeconds < 0 || seconds < 1) {
      throw new IllegalArgumentException("a load runs for at least a second");
    }
    int writers =
        workload.streams().stream().filter(Stream::writes).mapToInt(Stream::sessions).sum();
    UserChoice keys = new UserChoice(target, writers, workload.uneven());
    int fewestSessions =
        workload.streams().stream()
            .mapToInt(Stream::sessions)
            .min()
            .orElseThrow(() -> new IllegalArgumentException("a load needs reads or writes"));
    int threads = Math.min(target.threads(), fewestSessions);
    fromSecond = startSecond + warmUpSeconds;
    toSecond = fromSecond + seconds;
    network = new EventLoops(target.dialer(), threads);
    for (int i = 0; i < threads; i++) {
      workers.add(new Worker(target, workload, keys, network, i, threads));
    }
    workers.forEach(worker -> worker.start(startSecond, fromSecond, toSecond));
  }

  public static Recording run(
      LoadTarget target, Workload workload, int warmUpSeconds, int seconds) {
    try (Load load = new Load(target, workload, warmUpSeconds, seconds)) {
      return load.await();
    }
  }

  /** Writes saved so far, warm-up included. */
  public long savedWrites() {
    return workers.stream().mapToLong(Worker::savedWrites).sum();
  }

  /** How many of the jobs that were begun have ended so far. Wrong ones count as bad too. */
  public record Ended(long well, long badly, long wrongly) {}

  public Ended ended() {
    return workers.stream()
        .map(Worker::ended)
        .reduce((a, b) -> new Ended(a.well + b.well, a.badly + b.badly, a.wrongly + b.wrongly))
        .orElseThrow();
  }

  /** Ends the load with the current second, and waits for it. */
  public Recording stop() {
    toSecond = Math.min(toSecond, Instant.now().getEpochSecond() + 1);
    workers.forEach(worker -> worker.endAt(toSecond));
    return await();
  }

  public Recording await() {
    Recording sum = new Recording();
    workers.forEach(worker -> sum.addAll(worker.finished().join()));
    sum.measureOnly(fromSecond, Math.min(toSecond, Instant.now().getEpochSecond() + 1));
    return sum;
  }

  @Override
  public void close() {
    workers.forEach(Worker::abort);
    network.close();
  }

  private static long nextSecond() {
    return TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis() + LEAD_MILLIS) + 1;
  }
}
