package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The round trips that the sites have measured, and the tree of sites that follows from those and
 * from operators' costs. It is a function of the ledger, so servers that hold the same records
 * agree on it with no election.
 */
public final class SiteMap {
  /**
   * Published in place of a round trip. Such a line is used only if no allowed one can replace it.
   */
  public static final long LINE_DOWN = 10_000_000;

  /** Shorter round trips differ only by noise. */
  private static final long LEAST_COST = 5;

  private static final long UNMEASURED = Placement.MOST_COST + 1;

  /** A link between sites on one array confirms nothing, so it is the last that is allowed. */
  private static final long SAME_STORAGE = 100 * UNMEASURED;

  /** A parent's own distance from the root counts by this share, so equal lines make a star. */
  private static final int DEPTH_SHARE = 3;

  private record Report(Stamp stamp, Control.RoundTrips record) {}

  /** A site's place in the tree. The root is its own parent. */
  private record Node(String parent, long depth) {}

  private final Roster roster;
  private final Map<String, Report> reports = new TreeMap<>();

  /** In the order in which the sites were joined to it. */
  private final Map<String, Node> tree = new LinkedHashMap<>();

  private final Map<String, List<String>> nearSites = new HashMap<>();
  private @Nullable Layout layout;
  private long revision;

  SiteMap(Roster roster) {
    this.roster = roster;
  }

  /** What a site has last published. */
  public Map<String, Long> roundTripsOf(String site) {
    return reports.get(site) instanceof Report report ? report.record.millis() : Map.of();
  }

  public long nextVersion(String site) {
    return reports.get(site) instanceof Report report ? report.stamp.version() + 1 : 1;
  }

  /** Rises whenever the tree, or the servers of a site, may have changed. */
  public long revision() {
    build();
    return revision;
  }

  /**
   * The sites that one may hang from, the best first. All come before it in one order, so no
   * choices among them make a circle.
   */
  public List<String> parentsOf(String site) {
    build();
    return tree.entrySet().stream()
        .takeWhile(other -> !other.getKey().equals(site))
        .filter(other -> allows(site, other.getKey()))
        .sorted(Comparator.comparingLong(other -> price(site, other.getKey(), other.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The sites that may hold a site's second copy: its parent, and then the nearest first. */
  public List<String> secondSitesOf(String site) {
    List<String> parents = parentsOf(site);
    return Stream.concat(
            parents.stream().limit(1),
            tree.keySet().stream().sorted(Comparator.comparingLong(other -> cost(site, other))))
        .filter(other -> allows(site, other) && roster.layout().areApart(site, other))
        .distinct()
        .toList();
  }

  /** Those of {@link #secondSitesOf} that are at most twice as far as the nearest. */
  public List<String> nearSitesOf(String site) {
    build();
    return nearSites.computeIfAbsent(site, this::findNearSites);
  }

  private List<String> findNearSites(String site) {
    List<String> sites = secondSitesOf(site);
    long least = sites.stream().mapToLong(other -> cost(site, other)).min().orElse(0);
    return sites.stream().filter(other -> cost(site, other) <= 2 * least).toList();
  }

  /** False for a forbidden link, unless the sites would fall into two parts without it. */
  public boolean allows(String one, String other) {
    build();
    return one.equals(other)
        || cost(one, other) < Placement.FORBIDDEN
        || hangsFrom(one, other)
        || hangsFrom(other, one);
  }

  /** Whether there is a site that this one may not link to. */
  public boolean restricts(String site) {
    build();
    return !tree.keySet().stream().allMatch(other -> allows(site, other));
  }

  private boolean hangsFrom(String site, String parent) {
    return tree.get(site) instanceof Node node && node.parent.equals(parent);
  }

  /** Joins the site with the lowest price next, from the oldest on. The older one wins a tie. */
  private void build() {
    if (roster.layout().equals(layout)) {
      return;
    }
    layout = roster.layout();
    revision++;
    tree.clear();
    nearSites.clear();
    record Offer(String site, long price, Node node) {}
    List<Offer> offers = new ArrayList<>();
    layout
        .sites()
        .keySet()
        .forEach(site -> offers.add(new Offer(site, Long.MAX_VALUE, new Node(site, 0))));
    while (!offers.isEmpty()) {
      Offer best = Collections.min(offers, Comparator.comparingLong(Offer::price));
      offers.remove(best);
      tree.put(best.site, best.node);
      offers.replaceAll(old -> {
        long price = price(old.site, best.site, best.node);
        return price < old.price
            ? new Offer(
                old.site,
                price,
                new Node(
                    best.site, best.node.depth + Math.min(cost(old.site, best.site), UNMEASURED)))
            : old;
      });
    }
  }

  private long price(String site, String parent, Node place) {
    return cost(site, parent) + place.depth / DEPTH_SHARE;
  }

  private long cost(String one, String other) {
    Layout sites = roster.layout();
    long given = sites.givenCost(one, other);
    long there = roundTripsOf(one).getOrDefault(other, UNMEASURED);
    long back = roundTripsOf(other).getOrDefault(one, UNMEASURED);
    if (there == LINE_DOWN || back == LINE_DOWN) {
      return Math.max(given, LINE_DOWN);
    } else if (!sites.areApart(one, other)) {
      return Math.max(given, SAME_STORAGE);
    } else if (given > 0) {
      return given;
    }
    // Otherwise every site would first move to the one that publishes first.
    boolean counts =
        Math.max(there, back) < UNMEASURED || sites.isOldest(one) || sites.isOldest(other);
    return counts ? Math.clamp(Math.min(there, back), LEAST_COST, UNMEASURED) : UNMEASURED;
  }

  void put(Control.RoundTrips record, Stamp stamp) {
    reports.merge(
        record.site(),
        new Report(stamp, record),
        (old, next) -> next.stamp.beats(old.stamp) ? next : old);
    layout = null;
  }

  void write(ByteWriter out) {
    out.list(
        reports.values(), (report, to) -> report.stamp.write(to.bytes(report.record.encode())));
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      put((Control.RoundTrips) Control.decode(in.bytes()), Stamp.read(in));
    }
  }
}
