package dev.ratchet.archive.wire;

import static dev.ratchet.replication.ledger.ArchiveMark.AS_PERSON;
import static dev.ratchet.replication.ledger.ArchiveMark.GAP;
import static dev.ratchet.replication.ledger.ArchiveMark.IN_STEP;
import static dev.ratchet.replication.ledger.ArchiveMark.RETIRED;

import dev.ratchet.platform.Wording;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.ArchiveMark;
import dev.ratchet.replication.ledger.Timeline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * What the cluster knows of its archive. It lies in the ledger's marks, so every server has it,
 * whichever the archive follows.
 *
 * @param inStepMillis 0 if there is no archive
 */
public record ArchiveMarks(
    long inStepMillis, long gapMillis, boolean hasRecentGap, boolean isBehind) {
  /** Each report is a record in every journal. */
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(15);

  private static final Duration BEHIND = Duration.ofMinutes(1);
  private static final Duration RECENT = Duration.ofDays(1);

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

  public static void report(Replica replica, Standing.Question report, boolean asPerson) {
    if (report.timeline().equals(Timeline.of(replica.ledger()))) {
      if (report.inStepMillis() - get(replica, IN_STEP) >= REPORT_PERIOD.toMillis()
          || (!asPerson && !ArchiveMark.showsWitness(replica.ledger()))) {
        raise(replica, AS_PERSON, asPerson ? report.inStepMillis() : 0);
        raise(replica, IN_STEP, report.inStepMillis());
      }
      raise(replica, GAP, report.gapMillis());
    }
  }

  public static void retire(Replica replica) {
    raise(replica, RETIRED, get(replica, IN_STEP));
  }

  private static long get(Replica replica, ArchiveMark mark) {
    return mark.in(replica.ledger());
  }

  private static void raise(Replica replica, ArchiveMark mark, long millis) {
    replica.operator().mark(mark.nameIn(replica.ledger()), millis);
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
