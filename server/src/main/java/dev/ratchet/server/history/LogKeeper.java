package dev.ratchet.server.history;

import dev.ratchet.changelog.Cut;
import dev.ratchet.changelog.Cuts;
import dev.ratchet.changelog.LogReader;
import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.Publisher;
import dev.ratchet.changelog.Slice;
import dev.ratchet.changelog.StoredCuts;
import dev.ratchet.history.MissingEvents;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.Timeline;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A keeper's part in the change log. It numbers changes when a reader asks for more than the log
 * has, and for a while after that. Safe for any thread.
 */
final class LogKeeper {
  private static final int EVENTS_A_CUT = 5000;
  private static final int MOST_FAILURES = 4;

  /** Each cut is a conditional write, however eagerly consumers poll. */
  private static final long CUT_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  /** A peer's call must be answered within five seconds. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long a reader waits for a backlog's numbers, when some are there. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * For so long after a read it numbers changes unasked, so that the next read finds no backlog.
   */
  private static final long FOLLOWED_NANOS = Duration.ofMinutes(10).toNanos();

  private static final long FOLLOWING_MILLIS = 1000;

  /** A roll call meets every server, so one follows another no sooner than this. */
  private static final long ROLL_PAUSE_SECONDS = 10;

  private enum Outcome {
    CAUGHT_UP,
    WRITTEN,
    MORE,
    UNSAVED,
    STUCK
  }

  final Keeper keeper;
  private final HistoryService.Ports run;
  private final BooleanSupplier fill;
  private final ScheduledExecutorService publishing;
  private final Publisher publisher;
  private final LogReader reader;

  /** The attempts that have not begun, which any number of readers share. */
  private final Map<Publisher.Leave, CompletableFuture<Outcome>> due = new ConcurrentHashMap<>();

  private volatile long readAtNanos;

  // For the publishing thread.
  private long pauseEndsAtNanos = System.nanoTime();
  private boolean isFollowing;
  private long lastOwn;

  /**
   * @param fill fetches what the history lacks for a while, and is false if nobody in reach has
   *     more
   * @param publishing one thread
   */
  LogKeeper(
      HistoryService.Ports run,
      Keeper keeper,
      BooleanSupplier fill,
      ScheduledExecutorService publishing) {
    this.run = run;
    this.keeper = keeper;
    this.fill = fill;
    this.publishing = publishing;
    Cuts cuts = new StoredCuts(run.directory(), keeper.store, run::write);
    boolean wasRestored =
        !run.ask(replica -> Timeline.of(replica.ledger())).equals(new Timeline(0, 0));
    publisher =
        new Publisher(
            run.directory(),
            keeper,
            cuts,
            () -> run.ask(LogKeeper::timelineOf),
            wasRestored,
            this::callRoll);
    reader = new LogReader(cuts, keeper.store);
  }

  private CompletableFuture<Boolean> callRoll() {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    run.handle().callRoll(false, answered::complete);
    return answered.thenApplyAsync(
        all -> all, CompletableFuture.delayedExecutor(ROLL_PAUSE_SECONDS, TimeUnit.SECONDS));
  }

  private static long timelineOf(Replica replica) {
    Timeline line = Timeline.of(replica.ledger());
    return (replica.ledger().roster().foundedMillis() * 31 + line.epoch()) * 31 + line.reopenings();
  }

  /** See {@link LogSource#read}. */
  Slice read(long from, long to, int count, boolean mayGiveUp) {
    readAtNanos = System.nanoTime();
    long needed = count == 0 || from == LogSource.OLDEST ? to : Math.min(to, from + count - 1);
    Slice.Status status = reach(from, needed, mayGiveUp);
    if (status == Slice.Status.PARTIAL && last() >= to) {
      status = Slice.Status.FRESH;
    }
    Cuts.Latest latest = publisher.current();
    if (latest == null || status == Slice.Status.UNSURE) {
      return Slice.failed(Slice.Status.UNSURE);
    } else if (status == Slice.Status.STUCK && from > last() + 1) {
      return Slice.failed(Slice.Status.LACKING);
    }
    keeper.catchUp();
    Slice slice = reader.read(latest, from, to, count, status);
    if (slice.status() == Slice.Status.LACKING) {
      boolean mayComeYet = fill.getAsBoolean();
      slice = reader.read(latest, from, to, count, status);
      if (slice.status() == Slice.Status.LACKING && mayComeYet) {
        return Slice.failed(Slice.Status.UNSURE);
      }
    }
    return slice;
  }

  /** Has changes numbered until the log has that number, or all that this server shows. */
  private Slice.Status reach(long from, long needed, boolean mayGiveUp) {
    long began = System.nanoTime();
    for (int failures = 0; last() < needed; ) {
      // A number that this keeper does not know may be one that it has yet to hear of.
      boolean isAhead = last() >= 0 && from > last() + 1;
      Outcome outcome =
          attempt(
              mayGiveUp
                  ? Publisher.Leave.TO_GIVE_UP
                  : isAhead ? Publisher.Leave.TO_CONFIRM : Publisher.Leave.NONE,
              began + PATIENCE_NANOS);
      boolean isLate = System.nanoTime() - began > BACKLOG_NANOS;
      boolean isKnown = from <= last() + 1;
      if (outcome == Outcome.WRITTEN || (outcome == Outcome.CAUGHT_UP && isKnown)) {
        return Slice.Status.FRESH;
      } else if (outcome == Outcome.STUCK) {
        return Slice.Status.STUCK;
      } else if (outcome == Outcome.MORE && (isLate || !isKnown)) {
        break;
      } else if (outcome != Outcome.MORE && (isLate || ++failures == MOST_FAILURES)) {
        return isKnown ? Slice.Status.BEHIND : Slice.Status.UNSURE;
      }
    }
    return Slice.Status.PARTIAL;
  }

  /** It is -1 if the log has not begun. */
  private long last() {
    return publisher.current() instanceof Cuts.Latest latest
        ? Cut.decode(latest.stored()).last()
        : -1;
  }

  /** One that begins after this call. */
  private Outcome attempt(Publisher.Leave leave, long deadlineNanos) {
    return due.computeIfAbsent(
            leave, _ -> CompletableFuture.supplyAsync(() -> publishAsked(leave), publishing))
        .copy()
        .completeOnTimeout(Outcome.UNSAVED, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }

  private Outcome publishAsked(Publisher.Leave leave) {
    LockSupport.parkNanos(pauseEndsAtNanos - System.nanoTime());
    var _ = due.remove(leave);
    return goOnAfter(publish(leave));
  }

  /** Only the keeper that wrote last goes on unasked, so that they do not all do the same work. */
  private Outcome goOnAfter(Outcome outcome) {
    lastOwn = last();
    if (!isFollowing && outcome != Outcome.UNSAVED && outcome != Outcome.STUCK) {
      isFollowing = true;
      long millis = outcome == Outcome.MORE ? 0 : FOLLOWING_MILLIS;
      var _ = publishing.schedule(this::follow, millis, TimeUnit.MILLISECONDS);
    }
    return outcome;
  }

  /** After a failure it stops, and the next reader meets the cause. */
  private void follow() {
    isFollowing = false;
    if (System.nanoTime() - readAtNanos < FOLLOWED_NANOS && last() == lastOwn) {
      var _ = goOnAfter(publish(Publisher.Leave.NONE));
    }
  }

  private Outcome publish(Publisher.Leave leave) {
    if (!keeper.catchUpBy(System.nanoTime() + BACKLOG_NANOS) || !run.diskHasRoom()) {
      return Outcome.UNSAVED;
    }
    try {
      return outcomeOf(leave == Publisher.Leave.TO_GIVE_UP ? Publisher.Leave.NONE : leave);
    } catch (MissingEvents lacking) {
      boolean mayComeYet = !lacking.haveExpired && fill.getAsBoolean();
      try {
        return outcomeOf(mayComeYet ? Publisher.Leave.NONE : leave);
      } catch (MissingEvents still) {
        return mayComeYet ? Outcome.UNSAVED : Outcome.STUCK;
      }
    }
  }

  private Outcome outcomeOf(Publisher.Leave leave) {
    return switch (publisher.publish(EVENTS_A_CUT, leave, run.handle().timeMillis())) {
      case IDLE -> Outcome.CAUGHT_UP;
      case MORE -> Outcome.MORE;
      case UNSAVED -> Outcome.UNSAVED;
      case DONE -> {
        pauseEndsAtNanos = System.nanoTime() + CUT_PAUSE_NANOS;
        yield Outcome.WRITTEN;
      }
    };
  }
}
