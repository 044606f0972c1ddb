package dev.ratchet.simulator.explore;

import dev.ratchet.replication.port.Notice;
import dev.ratchet.simulator.explore.Simulation.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The sum of many seeds' reports. Safe on any thread. */
public final class Tally {
  private final Map<Fault, Long> faults = new EnumMap<>(Fault.class);
  private final Map<Notice, Long> notices = new EnumMap<>(Notice.class);
  private final List<Report> failures = new ArrayList<>();
  private long seeds;
  private long overlapped;
  private long steps;
  private long changes;
  private long simulatedMicros;
  private int fewestServers = Integer.MAX_VALUE;
  private int mostServers;

  /** Returns how many seeds have been added. */
  public synchronized long add(Report report) {
    seeds++;
    overlapped += report.overlapped() ? 1 : 0;
    steps += report.steps();
    changes += report.changes();
    simulatedMicros += report.simulatedMicros();
    fewestServers = Math.min(fewestServers, report.servers());
    mostServers = Math.max(mostServers, report.servers());
    report.faults().forEach((fault, count) -> faults.merge(fault, (long) count, Long::sum));
    report.notices().forEach((notice, count) -> notices.merge(notice, (long) count, Long::sum));
    if (report.violation() != null) {
      failures.add(report);
    }
    return seeds;
  }

  public synchronized long seeds() {
    return seeds;
  }

  public synchronized Map<Fault, Long> faults() {
    return new EnumMap<>(faults);
  }

  /** The shortest first, since those are the easiest to read. */
  public synchronized List<Report> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Report::changes)).toList();
  }

  public synchronized String summary() {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "%,d seeds of %d to %d servers: %,d steps, %,d changes, %,.1f simulated hours%n",
            seeds,
            fewestServers,
            mostServers,
            steps,
            changes,
            simulatedMicros / 3.6e9));
    faults.forEach((fault, count) -> {
      String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      text.append(String.format(Locale.ROOT, "  %-22s %,11d%n", name, count));
    });
    text.append(
        String.format(
            Locale.ROOT,
            "%,d new invocation IDs, %,d witness lists, %,d voter sets, %,d trims, %,d re-seeds, %,d fetches of layers, %,d mounts%n",
            count(Notice.REIDENTIFIED),
            count(Notice.WITNESSES),
            count(Notice.VOTERS),
            count(Notice.TRIMMED),
            count(Notice.RESEEDING),
            count(Notice.FETCHING),
            count(Notice.MOUNTED)));
    text.append(String.format(Locale.ROOT, "%,d seeds had overlapping losses%n", overlapped));
    Map<String, Integer> byChecker = new TreeMap<>();
    for (Report report : failures) {
      if (report.violation() != null) {
        byChecker.merge(report.violation().checker(), 1, Integer::sum);
      }
    }
    return text + (failures.isEmpty() ? "no checker failed" : "FAILED: " + byChecker);
  }

  private long count(Notice notice) {
    return notices.getOrDefault(notice, 0L);
  }
}
