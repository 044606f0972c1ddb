package dev.ratchet.replication.offsite;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.ServerLists;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this site's list of deputies equal to the members of two nearby sites. A lost site asks
 * every deputy, so one can become a remote witness while the voters are out of reach.
 *
 * <p>A change takes two records. The first names the old deputies and the new, and only those that
 * are both stay ready. The second follows once the first is off site, so that a lost site will ask
 * the new ones, and once a quorum of this site does, so that it carries every list of remote
 * witnesses that has relied on an old one.
 */
final class Deputies {

  private static final int SITES = 2;

  private record Change(List<String> deputies, Stamp first, QuorumPoll poll) {}

  private final LocalRun self;
  private final Log log;
  private final Peers peers;

  private final String site;
  private final Map<String, Long> heardAt = new HashMap<>();
  private @Nullable Change change;
  private long nextAt;

  Deputies(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;

    site = self.settings().site();
  }

  /** A site with no way out keeps its list, so that any deputy can end the cut. */
  void review(boolean linked, long offSiteUsn) {
    if (self.now() < nextAt) {
      return;
    }
    nextAt = self.now() + self.timing().wan().review();
    if (!linked || !peers.leadsSite()) {
      heardAt.clear();
      change = null;
      return;
    }
    List<String> wanted = choose();
    ServerLists lists = log.ledger().serverLists();
    boolean ready = wanted.stream().allMatch(server -> lists.isReadyDeputy(site, server));
    if (change != null && change.deputies.equals(wanted)) {
      // Safety rule: deputy-is-asked.
      if (offSiteUsn >= change.first.originUsn() && change.poll.isComplete()) {
        write(wanted, wanted, List.of(change.first));
        change = null;
      }
      nextAt = self.now();
    } else if (!wanted.isEmpty() && !(ready && wanted.containsAll(lists.deputiesOf(site)))) {
      Stamp first =
          write(
              Stream.concat(lists.deputiesOf(site).stream(), wanted.stream()).distinct().toList(),
              wanted.stream().filter(server -> lists.isReadyDeputy(site, server)).toList(),
              lists.deputyStamps(site));
      change = new Change(wanted, first, new QuorumPoll(self, log, peers));
      nextAt = self.now();
    }
  }

  private Stamp write(List<String> servers, List<String> ready, List<Stamp> retired) {
    return log.originate(0, new Control.DeputyList(self.address(), site, servers, ready, retired));
  }

  private List<String> choose() {
    return log.ledger().siteMap().secondSitesOf(site).stream()
        .filter(this::isPresent)
        .limit(SITES)
        .flatMap(other -> membersOf(other).stream())
        .sorted()
        .toList();
  }

  private boolean isPresent(String other) {
    long now = peers.clock().awake();
    for (String member : membersOf(other)) {
      if (peers.reach(member) instanceof Peer peer && peer.isInReach()) {
        heardAt.put(other, now);
        break;
      } else if (peers.isUndecided(member)) {
        break;
      }
    }
    return now - heardAt.computeIfAbsent(other, _ -> now) < self.timing().wan().absent();
  }

  private List<String> membersOf(String name) {
    return log.ledger().roster().staying(log.ledger().siteLists().of(name).members());
  }
}
