package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.wire.Message.Fetching;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerMessage;
import dev.ratchet.replication.wire.Message.LayerRelease;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.LayersBusy;
import dev.ratchet.replication.wire.Message.Replaying;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Picks the one peer from which a backlog comes, in this server's own site if it can, and the way:
 * that peer's layers, or else a replay of its journal, or else a copy of all its files.
 */
public final class CatchUpPlanner {

  private static final int NEARBY_KEPT = 8;

  private final LocalRun self;
  private final Peers peers;
  private final Log log;
  private final Applier applier;
  private final OffTreePulls offTreePulls;
  private final WanReplays replays;
  private final CatchUpMeter meter;
  private final SiteFetches site;
  private final LayerFetch fetch;
  private final LayerSupply supply;
  private final SeedFetch seed;
  private final Sources sources;
  private final LinkedHashSet<String> nearby = new LinkedHashSet<>();
  private @Nullable Peer current;
  private long unannouncedBacklog;
  private long pulledFromUsn;
  private long wanWaitEndsAt = -1;

  public CatchUpPlanner(
      LocalRun self, Log log, Applier applier, Peers peers, Pacing pacing, Layers layers) {
    this.log = log;
    this.applier = applier;
    this.self = self;
    this.peers = peers;
    offTreePulls = new OffTreePulls(self, peers.clock(), log.ledger().roster());
    replays = new WanReplays(self, peers);
    meter = new CatchUpMeter(self, applier);
    site = new SiteFetches(peers, log.ledger().vector());
    supply = new LayerSupply(self, log, applier, peers, layers);
    sources = new Sources(self, peers);
    fetch = new LayerFetch(self, log, applier, peers, pacing, layers, site, supply, sources);
    seed = new SeedFetch(self, peers);
  }

  public SeedFetch seed() {
    return seed;
  }

  public void received(Peer peer, LayerMessage message) {
    switch (message) {
      case LayerAsk ask -> supply.asked(peer, ask, fetch.unappliedOffers());
      case LayerRelease _ -> supply.released(peer);
      case LayerReply reply -> fetch.received(peer, reply);
      case LayersBusy busy -> fetch.received(peer, busy);
      case Fetching news -> site.received(peer, news);
      case Replaying news -> replays.received(peer, news);
    }
  }

  /** The store's answer to {@link Layers#seal}, or null if it has none. */
  public void sealed(long ticket, Layers.@Nullable Sealed sealed) {
    supply.sealed(ticket, sealed);
  }

  /** A {@link Layers#fetch} needs its source no more. */
  public void arrived(long ticket) {
    if (self.beginEvent()) {
      fetch.arrived(ticket);
    }
  }

  /** The end of {@link Layers#ready}, or of a fetch that has failed. */
  public void fetched(long ticket, Layers.@Nullable Failure failure) {
    if (self.beginEvent()) {
      fetch.fetched(ticket, failure);
    }
  }

  /** Journals a mount that is due. Comes before the streams are admitted. */
  public void advance() {
    fetch.advance();
  }

  /** Called with the journal sealed. */
  public void send() {
    supply.send();
    site.tell(fetch.news());
    replays.tell(current);
    if (supply.isIdle() && !seed.isUnderWay() && !isAnyAhead() && !site.areComing()) {
      fetch.tidy();
    }
  }

  /** Only the store can offer what an earlier run mounted, and only once it has applied that. */
  public boolean wasAskedForLayers() {
    // Safety rule: mounts-stay-on-offer.
    return supply.wasAsked();
  }

  public boolean fetchesLayers() {
    return fetch.isUnderWay();
  }

  public boolean fetchesFiles() {
    return fetch.isUnderWay() || seed.isUnderWay();
  }

  /** What is being copied whole, or why no files can be fetched, as sentences; or null. */
  public @Nullable String activity() {
    return seed.activity() instanceof String copying ? copying : fetch.lackOfRoom();
  }

  /** Who holds up a transfer to or from this server, as sentences for the status. */
  public List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    List<String> slow =
        peers.all().stream()
            .filter(peer -> peer.holdsUpFiles() && (supply.lendsTo(peer) || peer.holdsSeedSlot()))
            .map(Peer::address)
            .toList();
    if (!slow.isEmpty()) {
      warnings.add(
          "Its files go too slowly to " + String.join(", ", slow) + ", so it supplies others too.");
    }
    if (fetch.laggingSource() instanceof Peer source) {
      warnings.add(
          "It catches up from "
              + source.address()
              + ", which lags. No other server in reach has the changes.");
    }
    if (!fetch.awaitedMates().isEmpty()) {
      warnings.add(
          "It has fetched its site's backlog, and waits for "
              + String.join(", ", fetch.awaitedMates())
              + " to do the same.");
    }
    return warnings;
  }

  /** Whether the peer has changes that its ordinary stream will not bring. */
  static boolean isAhead(Peer peer) {
    InboundReplication.State state = peer.inbound().state();
    return peer.isInReach()
        && (state == InboundReplication.State.BEHIND || state == InboundReplication.State.TRIMMED);
  }

  private boolean isAnyAhead() {
    for (Peer peer : peers.active()) {
      if (isAhead(peer)) {
        return true;
      }
    }
    return false;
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
   * Starts a fetch, a bulk pull or a copy if one is due.
   *
   * @param leastSeedUsn what the source of an empty disk's copy must hold
   */
  public void steer(long leastSeedUsn) {
    seed.advance();
    peers.fitness().setFetch(seed.isUnderWay() ? seed.standing() : fetch.standing());
    if (seed.isUnderWay()) {
      return;
    } else if (!self.isEmpty()) {
      steerBacklog();
      return;
    }
    peers.seeds().forEach(peers::reach);
    nearby.forEach(peers::reach);
    if (seed.chooseForEmptyDisk(leastSeedUsn, mayFindLocalSource()) instanceof Peer source) {
      seed.ask(source);
    }
  }

  private void steerBacklog() {
    offTreePulls.advance(peers.active());
    meter.measure(announcedUsn());
    if (fetch.laggingSource() instanceof Peer slow && leaves(slow)) {
      fetch.end();
    }
    if (fetch.isUnderWay() || goesOnReplaying()) {
      return;
    }
    Peer best = chooseSource();
    if (best == null || !best.isLocal() || !sources.isSound(best) || sources.isTaken(best)) {
      if (site.endOfChain(this::mayJoin) instanceof Peer relay) {
        fetch.ask(relay);
        return;
      } else if (best == null || (!best.isLocal() && leavesWanToOthers())) {
        return;
      }
    }
    if (suitsLayers(best)) {
      fetch.ask(best);
    } else if (best.inbound().state() == InboundReplication.State.BEHIND) {
      pullFrom(best);
    } else {
      seed.ask(best);
    }
  }

  /** A source that does not keep up is left only for one that does. */
  private boolean leaves(Peer slow) {
    sources.lookForOthers();
    boolean hasOther =
        site.endOfChain(relay -> mayJoin(relay) && sources.isSound(relay)) != null
            || peers.active().stream()
                .anyMatch(peer ->
                    isAhead(peer)
                        && sources.isSound(peer)
                        && isOnOffer(peer)
                        && suitsInstead(peer, slow));
    if (hasOther) {
      self.note(Notice.CATCHING_UP, "leaving " + slow.address() + ", which does not keep up");
      sources.passOver(slow);
    }
    return hasOther;
  }

  /** It does not if it could only give a copy of the whole directory. */
  private boolean suitsInstead(Peer peer, Peer slow) {
    return !peer.equals(slow)
        && (peer.inbound().state() == InboundReplication.State.BEHIND || suitsLayers(peer));
  }

  private boolean isOnOffer(Peer peer) {
    return peer.isInReach()
        && peer.inbound().mayRetry()
        && !isLeftToOthers(peer)
        && !sources.rests(peer);
  }

  private boolean isLeftToOthers(Peer peer) {
    return offTreePulls.holdsBack(peer) || replays.holdsBack(peer);
  }

  /** A replay that waits for this server's own disk would gain nothing elsewhere. */
  private boolean holdsUpReplay(Peer source) {
    return source.inbound().standsStill() || (source.lags() && source.inbound().next() == null);
  }

  private boolean goesOnReplaying() {
    if (current != null) {
      announce(current);
      if (current.isInReach()
          && current.inbound().isBulk()
          && !replays.givesWay(current)
          && !triesLayersAgain(current)
          && !(holdsUpReplay(current) && leaves(current))) {
        return true;
      }
      if (current.inbound().isBulk()) {
        current.inbound().stop();
      } else if (current.inbound().state() != InboundReplication.State.BEHIND) {
        sources.forgive();
        peers.all().forEach(peer -> peer.inbound().retryIfBehind());
      }
      current = null;
    }
    return false;
  }

  /**
   * A server that serves, or has prepared to, replays slowly, and what kept it from layers may have
   * passed. Each try drops what is in flight, so the replay gets some way first.
   */
  private boolean triesLayersAgain(Peer source) {
    return (self.isServing() || applier.watchedUpTo(log.lastUsn()) > 0)
        && log.lastUsn() - pulledFromUsn >= self.tuning().healBacklog()
        && suitsLayers(source);
  }

  private @Nullable Peer chooseSource() {
    Peer ahead = choose(InboundReplication.State.BEHIND);
    if (ahead != null && !sources.isPassedOver(ahead)) {
      return ahead;
    }
    Peer trimmed = choose(InboundReplication.State.TRIMMED);
    return trimmed == null
            || mayBeSuppliedElsewhere(trimmed)
            || (ahead != null && !(sources.isSound(trimmed) && suitsLayers(trimmed)))
        ? ahead
        : trimmed;
  }

  /** What one serving server is about to mount, its whole site will need at once. */
  private boolean mayJoin(Peer relay) {
    return fetch.mayAsk(relay)
        && !sources.rests(relay)
        && ((self.isServing() && relay.isServing()) || isAnyAhead());
  }

  /** Of servers that start together, the one with the lowest address fetches over the WAN. */
  private boolean leavesWanToOthers() {
    if (site.areComing() || self.isOpen()) {
      return site.areComing();
    }
    wanWaitEndsAt =
        wanWaitEndsAt < 0 ? peers.clock().awake() + self.timing().reach() : wanWaitEndsAt;
    return peers.all().stream()
            .anyMatch(peer ->
                peer.isLocal()
                    && peer.isInReach()
                    && !peer.isServing()
                    && !peer.isEmpty()
                    && peer.address().compareTo(self.address()) < 0)
        && !peers.clock().reached(wanWaitEndsAt);
  }

  /** A mount empties a serving store's cache, so it takes a longer backlog to be worth that. */
  private boolean suitsLayers(Peer peer) {
    long least = self.isServing() ? self.tuning().healBacklog() : self.tuning().bulkBacklog();
    return fetch.mayAsk(peer)
        && (peer.inbound().state() == InboundReplication.State.TRIMMED
            || (peer.inbound().backlog() >= least && fetch.lackOfRoom() == null));
  }

  /** One server's trim is no reason for a copy while another one's journal may still do. */
  private boolean mayBeSuppliedElsewhere(Peer trimmed) {
    for (Peer peer : peers.all()) {
      InboundReplication inbound = peer.inbound();
      if (peer.isInReach()
          && (inbound.isUnanswered()
              || isLeftToOthers(peer)
              || (sources.rests(peer) && !suitsLayers(trimmed))
              || (inbound.state() == InboundReplication.State.ACTIVE && inbound.backlog() > 0))) {
        return true;
      }
    }
    return trimmed.inbound().holdsWhatWasTrimmed();
  }

  private void pullFrom(Peer peer) {
    unannouncedBacklog = peer.inbound().backlog();
    current = peer;
    pulledFromUsn = log.lastUsn();
    peer.inbound().pull(true);
  }

  /**
   * Where the journal will end once the peers have sent what they announced. No backlog is pulled
   * while files are asked for, so the store is not to wait for one.
   */
  public long expectedUsn() {
    return fetchesFiles() ? log.lastUsn() : announcedUsn();
  }

  private long announcedUsn() {
    long fromSource = current == null ? 0 : current.inbound().backlog();
    long announced = fromSource > 0 ? fromSource : peers.backlog();
    return log.lastUsn() + announced;
  }

  public ReplicaStatus.@Nullable CatchUp progress() {
    return fetch.progress() instanceof ReplicaStatus.CatchUp fetched ? fetched : meter.progress();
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
    for (Peer peer : peers.active()) {
      InboundReplication inbound = peer.inbound();
      if (inbound.state() == state
          && isOnOffer(peer)
          && (best == null || rank(peer) > rank(best))) {
        best = peer;
      }
    }
    return best == null || best.isLocal() || best.needsMeAsWitness() || !mayFindLocalSource()
        ? best
        : null;
  }

  private int rank(Peer peer) {
    return (sources.isPassedOver(peer) ? 0 : 64)
        + (peer.isLocal() ? 32 : 0)
        + (peer.lags() ? 0 : 16)
        + (suitsLayers(peer) ? 8 : 0)
        + (sources.isTaken(peer) ? 0 : 4)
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
          && !sources.isPassedOver(peer)
          && (peer.inbound().state() == InboundReplication.State.BEHIND
              || (peer.inbound().state() == InboundReplication.State.TRIMMED && suitsLayers(peer))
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
