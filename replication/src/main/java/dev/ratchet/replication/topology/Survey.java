package dev.ratchet.replication.topology;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.SiteMap;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.wire.Message.TimeAsk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Times the round trips from this site to the others, one site at a time, and publishes them for
 * the {@link SiteMap}. A figure is the least of several visits, so no passing queue enters into it.
 * It is replaced only by a clearly different one, so noise moves no link. Each rise doubles the
 * visits that the next one needs, so a line that is slow only while it is used cannot make the tree
 * swing for long.
 *
 * <p>A site that loses its parent turns to another that comes before it in the map. Forbidden links
 * can leave it none, although allowed ones still join all sites. It then publishes those lines as
 * down, and the map goes round them.
 */
public final class Survey {

  private static final int ECHOES_A_VISIT = 5;
  private static final int FIRST_VISITS_KEPT = 5;
  private static final int MOST_VISITS_KEPT = 320;
  private static final long PAUSE_MILLIS = 60_000;

  /** After a visit that failed, was the first, or found another round trip. */
  private static final long SHORT_PAUSE_MILLIS = 15_000;

  private static final long VISIT_MILLIS = 10_000;
  private static final long NOISE_MILLIS = 3;
  private static final int NOISE_SHARE = 4;

  private static final class Line {
    final List<Long> visits = new ArrayList<>();
    int visitsKept = FIRST_VISITS_KEPT;
    long dueAt;
    boolean down;
  }

  private static final class Visit {
    final String site;
    final long endsAt;
    final List<Long> echoes = new ArrayList<>();

    Visit(String site, long endsAt) {
      this.site = site;
      this.endsAt = endsAt;
    }
  }

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final SiteMap map;
  private final String home;
  private final Map<String, Line> lines = new HashMap<>();
  private @Nullable Visit visit;
  private boolean hasNews;
  private long attachedAt;

  public Survey(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    map = log.ledger().siteMap();
    home = self.settings().site();
  }

  public void review() {
    Set<String> sites = log.ledger().roster().layout().sites().keySet();
    if (sites.size() < 3 || !peers.leadsSite()) {
      visit = null;
      attachedAt = peers.clock().awake();
      return;
    }
    if (!headsADetachedGroup()) {
      attachedAt = peers.clock().awake();
    } else if (peers.clock().awake() - attachedAt > self.timing().reach()) {
      reportParentsDown();
    }
    if (visit != null && isOver(visit)) {
      conclude(visit);
      visit = null;
    }
    if (visit == null) {
      lines.keySet().retainAll(sites);
      visit =
          sites.stream()
              .filter(site -> !site.equals(home) && lineTo(site).dueAt <= self.now())
              .min(Comparator.comparingLong(site -> lineTo(site).dueAt))
              .map(site -> new Visit(site, self.now() + VISIT_MILLIS))
              .orElse(null);
      if (hasNews && (visit == null || lineTo(visit.site).dueAt > 0)) {
        publish();
      }
    }
  }

  /** A site that hears no other at all has most likely lost its own line. */
  private boolean headsADetachedGroup() {
    if (!map.restricts(home)) {
      return false;
    }
    List<String> parents = map.parentsOf(home);
    return !parents.isEmpty()
        && parents.stream()
            .flatMap(site -> entrancesOf(site).stream())
            .noneMatch(address -> peers.reach(address) instanceof Peer peer && peer.isServing())
        && peers.all().stream().anyMatch(peer -> !peer.isLocal() && peer.isServing());
  }

  private void reportParentsDown() {
    for (String site : map.parentsOf(home)) {
      lineTo(site).down = true;
      lineTo(site).dueAt = self.now() + SHORT_PAUSE_MILLIS;
    }
    attachedAt = peers.clock().awake();
    publish();
  }

  private List<String> entrancesOf(String site) {
    return ParentChoice.entrances(log.ledger().roster().layout(), home, site);
  }

  /** What an earlier server published counts as one visit. */
  private Line lineTo(String site) {
    return lines.computeIfAbsent(
        site,
        _ -> {
          Line line = new Line();
          if (map.roundTripsOf(home).get(site) instanceof Long published) {
            line.visits.add(published);
            line.down = published == SiteMap.LINE_DOWN;
          }
          return line;
        });
  }

  private boolean isOver(Visit current) {
    if (!map.allows(home, current.site) || self.now() >= current.endsAt) {
      return true;
    }
    for (String address : entrancesOf(current.site)) {
      if (peers.reach(address) instanceof Peer peer && peer.isServing()) {
        peer.takeRoundTrip().ifPresent(current.echoes::add);
        peer.send(new TimeAsk(self.now()));
        return current.echoes.size() == ECHOES_A_VISIT;
      } else if (peers.isUndecided(address)) {
        return false;
      }
    }
    return true;
  }

  private void conclude(Visit done) {
    Line line = lineTo(done.site);
    boolean asBefore = false;
    if (!done.echoes.isEmpty()) {
      long least = Collections.min(done.echoes);
      asBefore = !line.visits.isEmpty() && !differs(least, Collections.min(line.visits));
      hasNews = true;
      line.down = false;
      line.visits.add(least);
      if (line.visits.size() > line.visitsKept) {
        line.visits.removeFirst();
      }
    }
    line.dueAt = self.now() + (asBefore ? PAUSE_MILLIS : SHORT_PAUSE_MILLIS);
  }

  private static boolean differs(long millis, long before) {
    return Math.abs(millis - before) > Math.max(NOISE_MILLIS, before / NOISE_SHARE);
  }

  private void publish() {
    hasNews = false;
    Map<String, Long> old = map.roundTripsOf(home);
    SortedMap<String, Long> next = new TreeMap<>();
    lines.forEach((site, line) -> {
      if (line.down) {
        next.put(site, SiteMap.LINE_DOWN);
      } else if (!line.visits.isEmpty()) {
        long least = Collections.min(line.visits);
        long before = old.getOrDefault(site, least);
        next.put(site, differs(least, before) ? least : before);
        if (least > before && differs(least, before)) {
          line.visitsKept = Math.min(2 * line.visitsKept, MOST_VISITS_KEPT);
        }
      }
    });
    if (!next.equals(old)) {
      log.originate(map.nextVersion(home), new Control.RoundTrips(home, next));
      self.note(
          Notice.TOPOLOGY,
          "round trips from the site "
              + home
              + ": "
              + next.entrySet().stream()
                  .map(trip ->
                      trip.getKey()
                          + (trip.getValue() == SiteMap.LINE_DOWN
                              ? " is down"
                              : " " + trip.getValue() + " ms"))
                  .collect(Collectors.joining(", ")));
    }
  }
}
