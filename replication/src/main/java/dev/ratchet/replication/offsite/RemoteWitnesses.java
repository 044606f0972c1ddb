package dev.ratchet.replication.offsite;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The servers of other sites whose confirmations this one accepts: its neighbours across WAN links,
 * and those that stand by to replace them.
 *
 * <p>After a whole site is lost, its servers ask its deputies, and the remote witnesses that those
 * and the voters know of. So a new one counts once an earlier one or {@link VoterCopies} has its
 * list, or if it is one of the {@link Deputies}. Dropping one needs nobody: whoever holds the
 * shorter list holds all that came before it.
 */
final class RemoteWitnesses {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final VoterCopies voters;
  private final Set<String> counted = new HashSet<>();
  private @Nullable List<String> listed;
  private @Nullable QuorumPoll poll;

  /** As of this turn, once it has been asked for. */
  private @Nullable Boolean votersInReach;

  private long listUsn;
  private long countedAt;
  private long writtenAt = Long.MIN_VALUE / 2;

  RemoteWitnesses(LocalRun self, Log log, Peers peers, VoterCopies voters) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.voters = voters;
  }

  boolean counts(Peer peer) {
    return !peer.isLocal() && counted.contains(peer.address()) && peer.isApart();
  }

  /** Whether the peer counts, or is new and can be made to count. */
  boolean countsSoon(Peer peer) {
    return counts(peer)
        || (peers.clock().awake() - countedAt < self.timing().wan().vote()
            && (isDeputy(peer.address()) || areVotersInReach()));
  }

  private boolean areVotersInReach() {
    if (votersInReach == null) {
      votersInReach = voters.areInReach();
    }
    return votersInReach;
  }

  /** A site that is alone keeps its list, so that a heal finds the old witnesses counting. */
  void advance(boolean alone, long offSiteUsn) {
    // Safety rule: remote-witness-listed.
    List<String> wanted = new ArrayList<>();
    for (Peer peer : peers.active()) {
      if (peer.isLasting() && peer.isApart() && peer.isInReach() && !peer.isEmpty()) {
        wanted.add(peer.address());
      }
    }
    Set<String> fullSites = offSiteUsn < log.lastUsn() ? sitesBehindFullLines() : Set.of();
    if (!fullSites.isEmpty() && relief(fullSites) instanceof Peer relief) {
      relief.askToHold(log.lastUsn());
      if (!wanted.contains(relief.address())) {
        wanted.add(relief.address());
      }
    }
    long age = peers.clock().awake() - writtenAt;
    boolean lacks = listed == null ? !wanted.isEmpty() : !listed.containsAll(wanted);
    boolean spares =
        !alone
            && age > self.timing().wan().absent()
            && (listed == null || !wanted.containsAll(listed));
    if (((lacks && age >= self.patience().relist()) || spares) && self.disk().hasRoom()) {
      write(wanted);
    }
    if (listed != null && !counted.containsAll(listed)) {
      count(listed, offSiteUsn);
    }
    votersInReach = null;
    if (counted.containsAll(wanted) || isQueued(wanted)) {
      countedAt = peers.clock().awake();
    }
  }

  /**
   * A large change on its way here holds up the confirmations behind it. These are the sites at the
   * ends of the tree's WAN links, if that is so on all of them, and otherwise none.
   */
  private Set<String> sitesBehindFullLines() {
    Set<String> sites = new HashSet<>();
    for (Peer peer : peers.active()) {
      if (peer.isInTree() && counts(peer)) {
        if (!isFull(peer)) {
          return Set.of();
        }
        sites.add(peer.hello().site());
      }
    }
    return sites;
  }

  private boolean isFull(Peer peer) {
    return peer.arrivingMillis() > self.timing().quiet();
  }

  /** A server of a third site to confirm meanwhile. It is not followed, so it sends nothing. */
  private @Nullable Peer relief(Set<String> fullSites) {
    List<String> sites =
        new ArrayList<>(log.ledger().siteMap().secondSitesOf(self.settings().site()));
    sites.removeAll(fullSites);
    Optional<Peer> linked =
        peers.all().stream()
            .filter(
                peer -> sites.contains(peer.hello().site()) && peer.isServing() && !isFull(peer))
            .min(Comparator.comparing((Peer peer) -> !counts(peer)).thenComparing(Peer::address));
    if (linked.isEmpty() && !sites.isEmpty()) {
      log.ledger().roster().layout().serversOf(sites.getFirst()).stream()
          .limit(2)
          .forEach(peers::reach);
    }
    return linked.orElse(null);
  }

  private void count(List<String> witnesses, long offSiteUsn) {
    if (offSiteUsn >= listUsn || voters.hold(listUsn)) {
      counted.addAll(witnesses);
    }
    // Safety rule: deputy-is-asked.
    List<String> deputies = witnesses.stream().filter(this::isDeputy).toList();
    if (!counted.containsAll(deputies) && poll != null && poll.isComplete()) {
      counted.addAll(deputies);
    }
  }

  private boolean isDeputy(String address) {
    return log.ledger().serverLists().isReadyDeputy(self.settings().site(), address);
  }

  /** The voters' time begins once the list has crossed, which on a slow line takes its turn. */
  private boolean isQueued(List<String> wanted) {
    return wanted.stream()
        .map(peers::find)
        .allMatch(peer -> peer != null && peer.outbound().heldUsn() < listUsn);
  }

  private void write(List<String> witnesses) {
    List<Stamp> retired =
        log.ledger().serverLists().writtenBy(self.address(), Control.RemoteList.class);
    listed = witnesses;
    counted.retainAll(witnesses);
    if (!witnesses.isEmpty() || !retired.isEmpty()) {
      writtenAt = peers.clock().awake();
      String site = self.settings().site();
      log.originate(
          0, new Control.RemoteList(self.address(), site, List.copyOf(witnesses), retired));
      listUsn = log.lastUsn();
      poll = new QuorumPoll(self, log, peers);
    }
  }
}
