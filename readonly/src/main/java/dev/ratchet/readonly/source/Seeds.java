package dev.ratchet.readonly.source;

import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.replication.record.Position;
import dev.ratchet.schema.Schema;
import dev.ratchet.store.Family;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The seeds on offer. Followers share them, and one whose link breaks goes on where it was. Any
 * thread.
 */
final class Seeds implements AutoCloseable {
  /** Each keeps files on the disk that the store has replaced. */
  private static final int MOST = 2;

  private static final Duration KEPT_IDLE = Duration.ofMinutes(5);
  private static final Duration DISPLACED_IDLE = Duration.ofSeconds(30);
  private static final Duration LONGEST_MAKING = Duration.ofHours(1);

  private final Callable<Seed> maker;
  private final Supplier<Schema> schema;
  private final List<Seed> offered = new ArrayList<>();

  /** Those that no follower has read to the end since they were last offered. */
  private final Map<Seed, Integer> readers = new HashMap<>();

  private Future<?> making = CompletableFuture.completedFuture(true);
  private boolean closed;

  Seeds(Callable<Seed> maker, Supplier<Schema> schema) {
    this.schema = schema;
    this.maker = maker;
  }

  Messages.SeedOffer offer(Messages.SeedWish wish) throws IOException {
    // The one that is being made may have begun too early.
    for (int waits = 0; ; waits++) {
      Future<?> next;
      synchronized (this) {
        Optional<Seed> fitting =
            find(wish.begun()::equals).or(() -> find(point -> point.usn() >= wish.leastUsn()));
        if (fitting.isPresent()) {
          readers.merge(fitting.get(), 1, Integer::sum);
          return fitting.get().offer;
        } else if (waits == 2) {
          throw Refused.notNow("its journal does not reach that far");
        }
        next = make();
      }
      Waits.on(next, LONGEST_MAKING);
    }
  }

  private synchronized Optional<Seed> find(Predicate<Position> wanted) {
    drop(seed -> seed.reveals(schema.get()));
    return offered.reversed().stream().filter(seed -> wanted.test(seed.offer.seed())).findFirst();
  }

  private Future<?> make() throws Refused {
    if (making.isDone()) {
      drop(seed -> readers.getOrDefault(seed, 1) <= 0 || seed.isIdleFor(DISPLACED_IDLE));
      if (closed || offered.size() >= MOST) {
        throw Refused.notNow("it is busy with other seeds");
      }
      FutureTask<Boolean> task = new FutureTask<>(() -> keep(maker.call()));
      making = task;
      Thread.ofPlatform().name("seed-send-fold").daemon().start(task);
    }
    return making;
  }

  private synchronized boolean keep(Seed seed) {
    offered.add(seed);
    drop(_ -> closed);
    return true;
  }

  Messages.SeedPage page(Messages.SeedPlace place) throws Refused {
    Seed seed =
        find(place.seed()::equals).orElseThrow(() -> Refused.notNow("it has dropped that seed"));
    Messages.SeedPage page = seed.page(place.family(), place.fromKey());
    if (page.pairs().length == 0 && place.family() == List.of(Family.values()).getLast()) {
      synchronized (this) {
        readers.computeIfPresent(seed, (_, count) -> count - 1);
      }
    }
    return page;
  }

  void dropIdle() {
    drop(seed -> seed.isIdleFor(KEPT_IDLE));
  }

  private synchronized void drop(Predicate<Seed> unwanted) {
    for (Seed seed : offered.stream().filter(unwanted).toList()) {
      offered.remove(seed);
      readers.remove(seed);
      seed.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    drop(_ -> true);
  }
}
