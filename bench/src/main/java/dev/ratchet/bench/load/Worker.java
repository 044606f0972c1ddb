package dev.ratchet.bench.load;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.Series;
import dev.ratchet.bench.wire.EventLoops;
import dev.ratchet.bench.wire.Link;
import dev.ratchet.bench.wire.RequestEncoder;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's part of a load, and what its sessions have in common. */
final class Worker {
  static final long SECOND = 1_000_000;

  private static final long INSPECTION_MICROS = 50_000;

  final LoadTarget target;
  final UserChoice keys;
  final boolean recorded;
  final Entries entries;
  final AnswerCheck answers;
  final Recording recording = new Recording();
  final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());

  /** The password or device that a session of this loop wrote last, for others to watch. */
  @Nullable Key lastWritten;

  long succeeded;
  long failed;

  private final EventLoops network;
  private final EventLoop loop;
  private final RequestEncoder encoder = new RequestEncoder();
  private final List<Pool> pools = new ArrayList<>();
  private final CompletableFuture<Recording> finished = new CompletableFuture<>();
  private final AtomicLong savedWrites = new AtomicLong();
  private final long epochOffsetMicros;
  private long measuredSecond;
  private long endMicros;

  Worker(
      LoadTarget target,
      Workload workload,
      UserChoice keys,
      EventLoops network,
      int index,
      int workers) {
    this.target = target;
    this.keys = keys;
    this.network = network;
    recorded = workload.recorded();
    entries = new Entries(target.hospital());
    answers = new AnswerCheck(entries);
    loop = network.nextLoop();
    epochOffsetMicros =
        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1_000;
    workload.streams().forEach(stream -> pools.add(new Pool(this, stream, index, workers)));
  }

  void start(long startSecond, long measuredSecond, long endSecond) {
    this.measuredSecond = measuredSecond;
    endAt(endSecond);
    after(0, () -> pools.forEach(pool -> pool.start(Math.max(now(), startSecond * SECOND))));
    after(INSPECTION_MICROS, this::inspect);
  }

  void endAt(long second) {
    loop.execute(() -> endMicros = second * SECOND);
  }

  void abort() {
    loop.execute(() -> pools.forEach(Pool::close));
    finished.cancel(false);
  }

  CompletableFuture<Recording> finished() {
    return finished;
  }

  /** For another thread. */
  Load.Ended ended() {
    return CompletableFuture.supplyAsync(
            () -> new Load.Ended(succeeded, failed, recording.wrongAnswers()), loop)
        .join();
  }

  long savedWrites() {
    return savedWrites.get();
  }

  /** Microseconds since the epoch, on a clock that never steps. */
  long now() {
    return System.nanoTime() / 1_000 + epochOffsetMicros;
  }

  long endMicros() {
    return endMicros;
  }

  long timeoutMicros() {
    return TimeUnit.MICROSECONDS.convert(target.dialer().timeout());
  }

  /** How long after it was due a job is given up. */
  long patienceMicros() {
    return 3 * timeoutMicros();
  }

  Link open(LDAPURL url, Runnable onReady, Consumer<String> onLost) {
    return network.open(loop, encoder, url, onReady, onLost);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the load instead.
  void after(long micros, Runnable action) {
    loop.schedule(
        () -> {
          try {
            if (!finished.isDone()) {
              action.run();
            }
          } catch (RuntimeException e) {
            finished.completeExceptionally(e);
          }
        },
        micros,
        TimeUnit.MICROSECONDS);
  }

  void time(Kind kind, long dueMicros, long now, boolean succeeded) {
    recording.series(kind).at(dueMicros / SECOND).record(now - dueMicros, succeeded);
    if (succeeded && kind == Kind.WRITE) {
      savedWrites.incrementAndGet();
    }
  }

  /** A histogram for each server and second would take too much memory. */
  void timeOn(LDAPURL server, Kind kind, long dueMicros, long now, boolean succeeded) {
    long second = dueMicros / SECOND;
    long window = second - Math.floorMod(second - measuredSecond, Series.WINDOW_SECONDS);
    recording.series(kind, server.toString()).at(window).record(now - dueMicros, succeeded);
  }

  private void inspect() {
    long now = now();
    boolean done = true;
    for (Pool pool : pools) {
      done &= pool.inspect(now);
    }
    if (done) {
      pools.forEach(Pool::close);
      finished.complete(recording);
    } else {
      after(INSPECTION_MICROS, this::inspect);
    }
  }
}
