package dev.ratchet.archive.wire;

import dev.ratchet.platform.Wording;
import dev.ratchet.replication.Replica;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * What the cluster knows of its archive. It lies in the ledger's marks, so every server has it,
 * whichever the archive follows. A new epoch has no archive until one reports.
 *
 * @param inStepMillis 0 if there is no archive
 */
public record ArchiveMarks(
    long inStepMillis, long gapMillis, boolean hasRecentGap, boolean isBehind) {
  /** Each report is a record in every journal. */
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(15);

  private static final Duration BEHIND = Duration.ofMinutes(1);
  private static final Duration RECENT = Duration.ofDays(1);
  private static final String IN_STEP = "in step";
  private static final String GAP = "gap";
  private static final String RETIRED = "retired";

  /** For the replica's thread, like the other static methods. */
  public static ArchiveMarks of(Replica replica) {
    long inStep = get(replica, IN_STEP);
    long gap = get(replica, GAP);
    long now = replica.timeMillis();
    return inStep <= get(replica, RETIRED)
        ? new ArchiveMarks(0, 0, false, false)
        : new ArchiveMarks(
            inStep, gap, now - gap < RECENT.toMillis(), now - inStep > BEHIND.toMillis());
  }

  public static void report(Replica replica, Standing.Question report) {
    if (report.timeline().equals(Timeline.of(replica.ledger()))) {
      if (report.inStepMillis() - get(replica, IN_STEP) >= REPORT_PERIOD.toMillis()) {
        replica.operator().mark(name(replica, IN_STEP), report.inStepMillis());
      }
      replica.operator().mark(name(replica, GAP), report.gapMillis());
    }
  }

  public static void retire(Replica replica) {
    replica.operator().mark(name(replica, RETIRED), get(replica, IN_STEP));
  }

  private static long get(Replica replica, String mark) {
    return replica.ledger().roster().marks().get(name(replica, mark));
  }

  private static String name(Replica replica, String mark) {
    return "archive " + replica.ledger().epoch() + " " + mark;
  }

  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    if (isBehind) {
      warnings.add(
          "The archive is behind: it may lack writes since %s. See its log, or if it is gone for good: ratchet archive --retire"
              .formatted(Wording.time(Instant.ofEpochMilli(inStepMillis))));
    }
    if (hasRecentGap) {
      warnings.add(
          "The archive has a gap that ends at %s. Its log says why, and which moments it cannot restore."
              .formatted(Wording.time(Instant.ofEpochMilli(gapMillis))));
    }
    return warnings;
  }
}
