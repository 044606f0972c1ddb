package dev.ratchet.cli.reconcile;

import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.follow.Follower;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * What {@code ratchet follow} says. "In step" is taken back unless it is confirmed all the time.
 */
final class FollowReport implements AutoCloseable {
  static final Duration HOLDS_FOR = Duration.ofSeconds(10);
  private static final int PROBLEMS_SHOWN = 20;
  private static final String IN_STEP = "In step. ";
  private static final String UNPROVED =
      "nothing proves that all changes have arrived. The old server or the cluster is slow, or the old server gives no such proof; --once compares everything.";

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private String last = "";
  private long confirmedAt;

  FollowReport() {
    var _ = timer.scheduleWithFixedDelay(this::expire, 1, 1, TimeUnit.SECONDS);
  }

  /** {@code heardAtNanos} is the moment up to which the old server's news has been passed on. */
  synchronized void state(Follower follower, long changedEntries, long heardAtNanos) {
    List<String> problems = follower.problems();
    String changed = "Changed " + Wording.count(changedEntries, "entry", "entries") + " so far.";
    confirmedAt = heardAtNanos;
    if (!follower.heldBack().isEmpty()) {
      say("Not in step. " + changed + " " + follower.heldBack());
    } else if (!problems.isEmpty()) {
      say(
          "Not in step for %s. %s\n  %s"
              .formatted(
                  Wording.count(problems.size(), "entry", "entries"),
                  changed,
                  String.join(
                      "\n  ", problems.subList(0, Math.min(PROBLEMS_SHOWN, problems.size())))));
    } else if (!isOverdue()) {
      say(IN_STEP + changed);
    } else {
      notInStep(UNPROVED);
    }
  }

  synchronized void notInStep(String why) {
    say("Not in step: " + why);
  }

  private synchronized void expire() {
    if (last.startsWith(IN_STEP) && isOverdue()) {
      notInStep(UNPROVED);
    }
  }

  private boolean isOverdue() {
    return System.nanoTime() - confirmedAt > HOLDS_FOR.toNanos();
  }

  private void say(String text) {
    if (!text.equals(last)) {
      System.out.println(Wording.time(Instant.now()) + " " + text);
      last = text;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
