package dev.ratchet.platform;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Background work that is done again and again. A turn that fails does not end it. The failure is
 * logged and counted, and is an alarm until a turn succeeds.
 */
public final class Periodic {
  private static final LongAdder failures = new LongAdder();
  private static final Map<Periodic, String> alarms = new ConcurrentHashMap<>();

  /** One turn of the work. */
  public interface Turn {
    void run() throws Exception;
  }

  private final String name;
  private final BooleanSupplier ended;
  private final Turn turn;

  /** Once the work has {@code ended}, a failure is expected and goes unreported. */
  public Periodic(String name, BooleanSupplier ended, Turn turn) {
    this.name = name;
    this.ended = ended;
    this.turn = turn;
  }

  /** Takes a turn after each pause, until the timer is shut down. */
  public static void schedule(
      ScheduledExecutorService timer, String name, long pauseMillis, Turn turn) {
    Runnable attempt = new Periodic(name, timer::isShutdown, turn)::attempt;
    var _ = timer.scheduleWithFixedDelay(attempt, pauseMillis, pauseMillis, TimeUnit.MILLISECONDS);
  }

  /** Takes one turn on the caller's thread, and says whether it succeeded. */
  public boolean attempt() {
    try {
      turn.run();
      alarms.remove(this);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } catch (Exception | Error e) {
      if (!ended.getAsBoolean()) {
        report(e);
      }
      return false;
    }
  }

  /** A failure that repeats is logged once. */
  private void report(Throwable failure) {
    failures.increment();
    forgetEnded();
    String alarm =
        "The background task %s failed, and will try again: %s"
            .formatted(name, Failures.describe(failure));
    if (alarms.put(this, alarm) == null) {
      System.getLogger(ServerLog.EVENTS)
          .log(
              Level.WARNING,
              alarm,
              Failures.unwrap(failure) instanceof IOException ? null : failure);
    }
  }

  private static void forgetEnded() {
    alarms.keySet().removeIf(work -> work.ended.getAsBoolean());
  }

  /** A sentence for each task of this process whose last turn failed. */
  public static List<String> alarms() {
    forgetEnded();
    return alarms.values().stream().distinct().sorted().toList();
  }

  /** How many turns have failed in this process. */
  public static long failures() {
    return failures.sum();
  }
}
