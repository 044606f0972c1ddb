package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has the serving servers of a site mount at one moment. A read on a server that has mounted waits
 * until a quorum has too, and a server that a quorum has left behind cannot answer at all. Going
 * too soon therefore costs service, though it breaks no promise.
 */
final class MountBarrier {
  /** A heal that ends this soon leaves nobody behind. */
  private static final long LEAST_GRACE_MILLIS = 10_000;

  /** Later, a quorum goes on if no other mate gets ready in this part of the time that it took. */
  private static final int PARTS_OF_A_FETCH = 10;

  /** It outlasts a mate's wait for a source that will not top it up. */
  private static final long LEAST_LULL_MILLIS = TopUp.PATIENCE_MILLIS + 500;

  /** Fewer servers wait for this many graces, after which convergence comes first. */
  private static final int GRACES_WITHOUT_QUORUM = 6;

  /** Before that, one that is still not ready has left its site, and the rest may be a quorum. */
  private static final int GRACES_TO_GET_READY = 4;

  private final LocalRun self;
  private final Peers peers;
  private final AwakeClock clock;
  private final SiteFetches site;
  private final MemberLists members;
  private final long patientUntil;
  private final long lullMillis;
  private final long readyAt;
  private final long graceMillis;
  private int mostReady;
  private long movedAt;

  /**
   * Begins as this server is ready. Its last fetch began later than the heal if it changed source.
   * Both times are awake ones.
   */
  MountBarrier(
      LocalRun self,
      Peers peers,
      SiteFetches site,
      MemberLists members,
      long healBeganAt,
      long beganAt) {
    this.self = self;
    this.peers = peers;
    clock = peers.clock();
    this.site = site;
    this.members = members;
    patientUntil = healBeganAt + LEAST_GRACE_MILLIS;
    readyAt = clock.awake();
    graceMillis = Math.max(LEAST_GRACE_MILLIS, readyAt - beganAt);
    lullMillis = Math.max(LEAST_LULL_MILLIS, (readyAt - beganAt) / PARTS_OF_A_FETCH);
  }

  /** For how long a server may keep a mate waiting that took so long to get ready. */
  static long patienceMillis(long tookMillis, boolean lags) {
    return Math.max(LEAST_GRACE_MILLIS, tookMillis) * (lags ? 1 : GRACES_TO_GET_READY);
  }

  private List<Peer> mates() {
    return peers.all().stream().filter(peer -> peer.isLocal() && peer.isServing()).toList();
  }

  /** The mates that have kept this server waiting for over a grace. */
  List<String> overdue() {
    return mates().stream()
        .filter(mate -> !site.isReady(mate) && clock.awake() - readyAt > graceMillis)
        .map(Peer::address)
        .toList();
  }

  boolean isOpen() {
    List<Peer> mates = mates();
    if (!self.isServing() || mates.stream().allMatch(site::isReady)) {
      return true;
    }
    Set<String> ready = new HashSet<>(Set.of(self.address()));
    mates.stream().filter(site::isReady).forEach(mate -> ready.add(mate.address()));
    if (ready.size() > mostReady) {
      mostReady = ready.size();
      movedAt = clock.awake();
    }
    return clock.reached(readyAt + GRACES_WITHOUT_QUORUM * graceMillis)
        || (members.hasQuorum(ready)
            && (site.goneAhead().isPresent()
                || clock.reached(Math.max(patientUntil, movedAt + lullMillis))));
  }
}
