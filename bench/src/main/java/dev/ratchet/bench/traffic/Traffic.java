package dev.ratchet.bench.traffic;

import dev.ratchet.bench.result.Report;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** What some servers made and received in one stretch of time. */
public final class Traffic {
  /** A direction between two sites, or the inside of one. */
  private record Route(String from, String to) {
    /** A peer that is not listed yet has no site. Its counts move once it is. */
    boolean isWan() {
      return !from.equals(to) && !from.isEmpty() && !to.isEmpty();
    }
  }

  private static final class Carried {
    long sentBytes;
    long receivedBytes;
    long changes;

    /** Either end may have lost its counters, but a count is never too high. */
    long bytes() {
      return Math.max(sentBytes, receivedBytes);
    }
  }

  private final SortedMap<Route, Carried> routes =
      new TreeMap<>(Comparator.comparing(Route::from).thenComparing(Route::to));
  private final Map<String, Long> madeBySite = new HashMap<>();
  private Map<URI, String> silent = Map.of();
  private long duplicates;
  private long cpuMillis;
  private long newRuns;
  private int servers;
  private double seconds;

  Traffic() {}

  void add(Scrape before, Scrape now) {
    String site = now.site();
    each(before, now, "link_sent_bytes_total", (peer, n) -> route(site, peer).sentBytes += n);
    each(
        before,
        now,
        "link_received_bytes_total",
        (peer, n) -> route(peer, site).receivedBytes += n);
    each(before, now, "link_received_changes_total", (peer, n) -> route(peer, site).changes += n);
    each(before, now, "duplicates_received_total", (_, n) -> duplicates += n);
    each(before, now, "cpu_milliseconds_total", (_, n) -> cpuMillis += n);
    madeBySite.merge(site, now.madeOrInherited() - before.madeOrInherited(), Long::sum);
  }

  void addNewRun(Scrape now) {
    newRuns++;
    add(now.atStartOfRun(), now);
  }

  Traffic endedAfter(double length, int asked, Map<URI, String> unanswered) {
    seconds = length;
    servers = asked - unanswered.size();
    silent = Map.copyOf(unanswered);
    return this;
  }

  public double seconds() {
    return seconds;
  }

  public double receivedMegabytes() {
    return routes.values().stream().mapToLong(carried -> carried.receivedBytes).sum() / 1e6;
  }

  public Report report(String name, Report report) {
    long made = madeIn(_ -> true);
    long received = changesOn(_ -> true);
    report.figure(name + "_servers", servers);
    report.figure(name + "_new_runs", (double) newRuns);
    silent.forEach((console, why) -> report.remark(name + " lacks " + console, why));
    report.figure(name + "_s", seconds);
    report.figure(name + "_received_mb", receivedMegabytes());
    report.figure(name + "_changes_made", (double) made);
    report.figure(name + "_changes_received", (double) received);
    report.figure(name + "_changes_already_held", (double) duplicates);
    if (received > duplicates) {
      report.figure(name + "_receipts_per_change", (double) received / (received - duplicates));
    }
    if (made > 0) {
      report.figure(
          name + "_bytes_per_change_and_server", receivedMegabytes() * 1e6 / made / servers);
      report.figure(name + "_cpu_us_per_change_and_server", cpuMillis * 1e3 / made / servers);
    }
    return report;
  }

  /** One line for each direction between two sites. */
  public Report links(Report report) {
    routes.forEach((route, carried) -> {
      if (route.isWan()) {
        report.remark(
            route.from() + " > " + route.to(),
            String.format(
                Locale.ROOT,
                "%.3f MB, %d changes, %d due",
                carried.bytes() / 1e6,
                carried.changes,
                due(route)));
      }
    });
    return report;
  }

  /** Needs the counts of every server. It adds nothing if they are all in one site. */
  public Report wan(String name, Report report) {
    if (madeBySite.size() < 2) {
      return report;
    }
    long bytes = 0;
    double worstLink = 0;
    for (var entry : routes.entrySet()) {
      if (entry.getKey().isWan()) {
        bytes += entry.getValue().bytes();
        worstLink = Math.max(worstLink, ratio(entry.getValue().changes, due(entry.getKey())));
      }
    }
    double worstSite = 0;
    for (String site : madeBySite.keySet()) {
      long entered = changesOn(route -> route.isWan() && route.to().equals(site));
      worstSite = Math.max(worstSite, ratio(entered, madeIn(other -> !other.equals(site))));
    }
    long onceEach = madeIn(_ -> true) * (madeBySite.size() - 1);
    report.figure(name + "_mb", bytes / 1e6);
    report.figure(name + "_changes", (double) changesOn(Route::isWan));
    report.figure(name + "_changes_beyond_one_copy", (double) (changesOn(Route::isWan) - onceEach));
    report.figure(name + "_crossings_worst_link", worstLink);
    return report.figure(name + "_copies_into_worst_site", worstSite);
  }

  /**
   * The changes that have a reason to take a route, whatever the tree's shape: those that the
   * receiver needs and no other route brought, and at least the sender's own.
   */
  private long due(Route route) {
    long needed = madeIn(site -> !site.equals(route.to()));
    long byOthers = changesOn(r -> r.isWan() && r.to().equals(route.to()) && !r.equals(route));
    return Math.max(needed - byOthers, madeIn(route.from()::equals));
  }

  private static double ratio(long carried, long due) {
    return (double) carried / Math.max(1, due);
  }

  private long madeIn(Predicate<String> sites) {
    return madeBySite.entrySet().stream()
        .filter(entry -> sites.test(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private long changesOn(Predicate<Route> which) {
    return routes.entrySet().stream()
        .filter(entry -> which.test(entry.getKey()))
        .mapToLong(entry -> entry.getValue().changes)
        .sum();
  }

  private Carried route(String from, String to) {
    return routes.computeIfAbsent(new Route(from, to), _ -> new Carried());
  }

  /** Gives a metric's growth, site by site. */
  private static void each(Scrape before, Scrape now, String name, ObjLongConsumer<String> add) {
    now.bySite(name).forEach(add::accept);
    before.bySite(name).forEach((site, value) -> add.accept(site, -value));
  }
}
