package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.ReplicaStatus;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Picks the one peer from which a backlog is pulled, in this server's own site if it can. */
public final class BulkSource {

  private static final int NEARBY_KEPT = 8;

  private final LocalRun self;
  private final Peers peers;
  private final Log log;
  private final OffTreePulls offTreePulls;
  private final Relays relays;
  private final CatchUpMeter meter;
  private final LinkedHashSet<String> nearby = new LinkedHashSet<>();
  private @Nullable Peer current;
  private long unannouncedBacklog;
  private boolean replayOnly;

  public BulkSource(LocalRun self, Log log, Applier applier, Peers peers) {
    this.log = log;
    this.self = self;
    this.peers = peers;
    offTreePulls = new OffTreePulls(self, log.ledger().roster());
    relays = new Relays(self, log, peers);
    meter = new CatchUpMeter(self, applier);
  }

  /** Remembers servers of this site that are worth trying. */
  public void suggest(Collection<String> addresses) {
    for (String address : addresses) {
      if (!address.equals(self.address()) && nearby.add(address) && nearby.size() > NEARBY_KEPT) {
        nearby.removeFirst();
      }
    }
  }

  public Set<String> nearby() {
    return nearby;
  }

  /**
   * Starts a bulk pull if one is due. Returns a peer if a copy of its files is the only way, or the
   * faster one, to catch up.
   */
  public @Nullable Peer steer() {
    offTreePulls.advance(peers.all());
    relays.offer(current);
    meter.measure(expectedUsn(), log.pulledBytes());
    if (current != null) {
      announce(current);
      if (!replayOnly && current.inbound().isBulk() && isCopyFaster(current)) {
        current.inbound().suspend();
      }
      if (current.isInReach() && current.inbound().isBulk()) {
        return null;
      }
      if (current.inbound().isBulk()) {
        current.inbound().stop();
      } else if (current.inbound().state() != InboundReplication.State.BEHIND) {
        peers.all().forEach(peer -> peer.inbound().retryIfBehind());
      }
      current = null;
    }
    Peer best = choose(InboundReplication.State.BEHIND);
    Peer relay = (best == null || !best.isLocal()) && isAnyBehind() ? relays.choose() : null;
    if (relay != null) {
      pullFrom(relay);
      return null;
    }
    if (best != null && !best.isLocal() && relays.leavesWanToOthers()) {
      return null;
    }
    if (best == null) {
      Peer trimmed = choose(InboundReplication.State.TRIMMED);
      return trimmed == null || mayBeSuppliedElsewhere(trimmed) ? null : trimmed;
    }
    if (isCopyFaster(best)) {
      return best;
    }
    pullFrom(best);
    return null;
  }

  private boolean isCopyFaster(Peer source) {
    return source.isServing() && meter.favoursCopy(source.inbound().seedBytes());
  }

  private boolean isAnyBehind() {
    for (Peer peer : peers.all()) {
      if (peer.isInReach() && peer.inbound().state() == InboundReplication.State.BEHIND) {
        return true;
      }
    }
    return false;
  }

  /** One server's trim is no reason for a copy while another one's journal may still do. */
  private boolean mayBeSuppliedElsewhere(Peer trimmed) {
    for (Peer peer : peers.all()) {
      InboundReplication inbound = peer.inbound();
      if (peer.isInReach()
          && (inbound.isUnanswered()
              || offTreePulls.holdsBack(peer)
              || inbound.awaitsHeal()
              || (inbound.state() == InboundReplication.State.ACTIVE && inbound.backlog() > 0))) {
        return true;
      }
    }
    return trimmed.inbound().holdsWhatWasTrimmed();
  }

  /** Replays a backlog where a copy looked faster but could not be used. */
  public void replayInstead(Peer peer) {
    replayOnly = true;
    pullFrom(peer);
  }

  private void pullFrom(Peer peer) {
    unannouncedBacklog =
        peer.inbound().state() == InboundReplication.State.BEHIND
            ? peer.inbound().backlog()
            : peers.backlog();
    current = peer;
    peer.inbound().pull(true);
  }

  /** Where the journal will end once the peers have sent what they announced. */
  public long expectedUsn() {
    long fromSource = current == null ? 0 : current.inbound().backlog();
    long announced = fromSource > 0 ? fromSource : peers.backlog();
    return log.lastUsn() + Math.max(announced, log.staging().changesToCome());
  }

  public ReplicaStatus.@Nullable CatchUp progress() {
    return meter.progress();
  }

  /** How long the rest of the backlog would take at the speed so far. */
  public long replayMillis() {
    ReplicaStatus.CatchUp progress = meter.progress();
    return progress == null ? Long.MAX_VALUE : progress.millisLeft();
  }

  /** Only once the source has granted a slot: a busy one is asked many times a second. */
  private void announce(Peer source) {
    if (unannouncedBacklog > 0
        && source.inbound().state() != InboundReplication.State.BEHIND
        && !source.inbound().isUnanswered()) {
      self.note(
          Notice.CATCHING_UP,
          "pulling about " + unannouncedBacklog + " changes from " + source.address());
      unannouncedBacklog = 0;
    }
  }

  private @Nullable Peer choose(InboundReplication.State state) {
    Peer best = null;
    for (Peer peer : peers.all()) {
      InboundReplication inbound = peer.inbound();
      if (inbound.state() == state
          && peer.isInReach()
          && inbound.mayRetry()
          && !offTreePulls.holdsBack(peer)
          && !inbound.awaitsHeal()
          && (best == null || rank(peer) > rank(best))) {
        best = peer;
      }
    }
    return best == null || best.isLocal() || best.needsMeAsWitness() || !mayFindLocalSource()
        ? best
        : null;
  }

  private static int rank(Peer peer) {
    return (peer.isLocal() ? 4 : 0)
        + (peer.needsMeAsWitness() ? 2 : 0)
        + (peer.isServing() ? 1 : 0);
  }

  /** Whether the peer is sending a backlog, or waits to. */
  public static boolean hasBacklog(Peer peer) {
    InboundReplication inbound = peer.inbound();
    return inbound.state() == InboundReplication.State.BEHIND
        || inbound.isBulk()
        || inbound.backlog() > 0;
  }

  /** A backlog crosses a WAN link only when no server in this site has it. */
  public boolean mayFindLocalSource() {
    for (Peer peer : peers.all()) {
      if (peer.isLocal()
          && peer.isInReach()
          && (peer.inbound().state() == InboundReplication.State.BEHIND
              || peer.inbound().isUnanswered())) {
        return true;
      }
    }
    for (String address : nearby) {
      if (peers.isUndecided(address)) {
        return true;
      }
    }
    return false;
  }
}
