package dev.ratchet.archive.wire;

import static dev.ratchet.replication.ledger.ArchiveMark.AS_PERSON;
import static dev.ratchet.replication.ledger.ArchiveMark.GAP;
import static dev.ratchet.replication.ledger.ArchiveMark.IN_STEP;
import static dev.ratchet.replication.ledger.ArchiveMark.RETIRED;

import dev.ratchet.platform.Wording;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.ArchiveMark;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.ServerEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;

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
  public static ArchiveMarks of(Replica replica, UUID cluster) {
    long inStep = lastInStep(replica, cluster);
    long gap = get(replica, GAP);
    long now = replica.timeMillis();
    return inStep == 0
        ? new ArchiveMarks(0, 0, false, false)
        : new ArchiveMarks(
            inStep, gap, now - gap < RECENT.toMillis(), now - inStep > BEHIND.toMillis());
  }

  /** A whole restore does not retire the archive. A fork keeps the marks, but has no archive. */
  private static long lastInStep(Replica replica, UUID cluster) {
    Ledger ledger = replica.ledger();
    boolean inherits =
        get(replica, IN_STEP) == 0 && ledger.roster().marks().get(named(cluster)) > 0;
    long inStep = inherits ? IN_STEP.inAnyEpoch(ledger) : get(replica, IN_STEP);
    return inStep > (inherits ? RETIRED.inAnyEpoch(ledger) : get(replica, RETIRED)) ? inStep : 0;
  }

  private static String named(UUID cluster) {
    return "archived " + cluster;
  }

  /** A {@code witness} can speak to a server at its gate. */
  public static void report(
      Replica replica, UUID cluster, Standing.Question report, boolean witness) {
    if (!report.timeline().equals(Timeline.of(replica.ledger()))) {
      return;
    }
    long marked = get(replica, IN_STEP);
    if (report.inStepMillis() - marked >= REPORT_PERIOD.toMillis()
        || (witness && !ArchiveMark.showsWitness(replica.ledger()))
        || !unchangedSince(replica, report.inStepMillis())
            .equals(unchangedSince(replica, marked))) {
      replica.operator().mark(named(cluster), Long.signum(report.inStepMillis()));
      raise(replica, AS_PERSON, witness ? 0 : report.inStepMillis());
      raise(replica, IN_STEP, report.inStepMillis());
    }
    raise(replica, GAP, report.gapMillis());
  }

  /**
   * Whether those are the last servers whose journals are sure to have what the archive lacks. One
   * that was reverted or has joined since may have taken that as layers, which have no dates.
   */
  public boolean needs(Replica replica, Collection<String> addresses, Duration retention) {
    List<String> keepers = unchangedSince(replica, inStepMillis);
    return replica.timeMillis() - inStepMillis < retention.toMillis()
        && !keepers.isEmpty()
        && addresses.containsAll(keepers);
  }

  private static List<String> unchangedSince(Replica replica, long millis) {
    return replica.ledger().roster().active().stream()
        .filter(server -> Math.max(server.identityChangedMillis(), server.joinedMillis()) <= millis)
        .map(ServerEntry::address)
        .toList();
  }

  public static void retire(Replica replica, UUID cluster) {
    raise(replica, RETIRED, lastInStep(replica, cluster));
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
