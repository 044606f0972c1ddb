package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.ReplicaStatus.SiteStatus;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.HeadCount;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.ListAsk;
import dev.ratchet.replication.wire.Message.ListHeld;
import dev.ratchet.replication.wire.Message.Mark;
import dev.ratchet.replication.wire.Message.Queued;
import dev.ratchet.replication.wire.Message.Refresh;
import dev.ratchet.replication.wire.Message.Refreshed;
import dev.ratchet.replication.wire.Message.Relayed;
import dev.ratchet.replication.wire.Message.Shows;
import dev.ratchet.replication.wire.Message.SiteMessage;
import dev.ratchet.replication.wire.Message.WanNews;
import dev.ratchet.replication.wire.Message.WayOut;
import org.jspecify.annotations.Nullable;

/** One run's part in its site: the copy in another site, and the read leases within this one. */
public final class Site implements Pacing {
  private static final long STRANDED_MILLIS = 500;

  /** A round trip this long leaves time for a witness to be asked on the beat. */
  private static final long SLACK_MILLIS = 3 * Beat.MILLIS;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final RemoteWitnesses remoteWitnesses;
  private final OffSiteCopy copy;
  private final WaysOut ways;
  private final Detour detour;
  private final CutOff cutOff;
  private final RemoteRefresh refresh;
  private final SiteMates mates;
  private final HeadCounts counts = new HeadCounts();
  private final StandIn standIn;
  private final Readers readers;
  private final Marks marks;
  private final ReadLeases leases;
  private final SiteWatch watch;
  private final Tempo tempo;
  private final Rounds rounds;
  private final Marking marking;
  private long rosterRevision = -1;
  private boolean hasOtherSite;
  private long witnessSeenAt;

  public Site(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    remoteWitnesses = new RemoteWitnesses(self, log, peers);
    copy = new OffSiteCopy(self, log, peers, remoteWitnesses);
    ways = new WaysOut(log.ledger().vector(), peers, remoteWitnesses);
    detour = new Detour(self, log.ledger(), peers, ways);
    cutOff = new CutOff(self, log, applier, peers, remoteWitnesses, copy);
    refresh = new RemoteRefresh(self, log, applier, copy, ways);
    mates = new SiteMates(self, log.ledger().roster(), peers);
    tempo = new Tempo(self);
    standIn = new StandIn(peers.clock());
    readers = new Readers(self, log, applier, peers, standIn, counts, tempo);
    marks = new Marks(log.ledger().vector(), applier, peers.clock(), standIn);
    leases = new ReadLeases(self, log, applier, peers, marks, counts);
    watch = new SiteWatch(self, peers);
    rounds = new Rounds(self, log, peers, copy, remoteWitnesses, tempo);
    marking = new Marking(self, log, readers, this);
  }

  public void received(Peer peer, SiteMessage message) {
    switch (message) {
      case LeaseAsk ask -> readers.received(peer, ask);
      case Grant grant -> leases.received(peer, grant);
      case Mark mark -> marks.received(peer, mark);
      case Shows shows -> readers.received(peer, shows);
      case Queued _ -> readers.queued(peer);
      case HeadCount count -> counts.received(peer, count);
      case Relayed relayed -> copy.received(peer, relayed);
      case WanNews news -> cutOff.received(peer, news);
      case WayOut way -> ways.received(peer, way);
      case ListAsk ask -> remoteWitnesses.received(peer, ask);
      case ListHeld held -> remoteWitnesses.received(peer, held);
      case Refresh asked -> refresh.received(peer, asked);
      case Refreshed reply -> refresh.received(peer, reply);
    }
  }

  @Override
  public void admitted(Peer sender, Changes message, long afterUsn) {
    if (savesInTwoSites()) {
      copy.admitted(sender, message.untilUsn(), afterUsn);
    }
    tempo.admitted(message, log.lastUsn() - afterUsn);
    if (message.urgent() && sender.isLocal() && self.isOpen()) {
      rounds.passOn(sender);
    }
  }

  /** Comes before the sequencer, which asks what is in force. */
  public void beginTurn() {
    if (mates.update()) {
      readers.track(mates.addresses());
      leases.track(mates.addresses());
      marks.track(mates.addresses());
      standIn.track(mates.addresses());
    }
    readers.advance();
    copy.advance(Beat.MILLIS + tempo.pauseMillis() + offSiteMillis() / 8);
  }

  /**
   * Comes after all that adds to the journal.
   *
   * @param joined whether the gate has its answers, so that this server takes part in the tree
   * @param sessionWaits whether a session's token waits for something that is journaled here
   */
  public void advance(boolean joined, boolean hasWitness, boolean sessionWaits) {
    // Safety rule: saved-off-site.
    witnessSeenAt = hasWitness || !self.isServing() ? peers.clock().awake() : witnessSeenAt;
    boolean waits = savesInTwoSites();
    if (waits && joined) {
      remoteWitnesses.advance(cutOff.isCutOff());
      ways.advance(cutOff.isWaiving(), detour.peer());
      cutOff.advance(ways.flow(), cutOff.isWaiving() && (sessionWaits || leases.isBehind()));
    } else {
      cutOff.rest();
    }
    applier.allow(waits ? Math.max(copy.usn(), cutOff.waivedUsn()) : log.lastUsn());
    refresh.advance(waits && !cutOff.isCutOff());
    marks.advance(waits && waitsOnlyForWan());
    leases.advance(joined && !self.isOpen(), hasWitness);
    tempo.measure(mates.addresses().size());
    marking.advance(savableUsn());
    rounds.advance(waits, hasSlack());
  }

  /** Whether this server shows all that is off site, and the rest still waits to get there. */
  private boolean waitsOnlyForWan() {
    return !cutOff.isWaiving()
        && applier.appliedUsn() >= copy.usn()
        && log.durableUsn() > copy.usn();
  }

  /** Called with the journal sealed. */
  public void send(boolean joined) {
    readers.grant(marks, peers.clock().awake() - witnessSeenAt > STRANDED_MILLIS);
    remoteWitnesses.answer();
    if (savesInTwoSites()) {
      copy.relay(hasSlack());
      ways.send(detour.peer());
      if (joined) {
        cutOff.gossip();
      }
    }
  }

  public void review() {
    watch.review(mates.addresses());
    detour.review(savesInTwoSites());
  }

  /** Whether the peer is a second parent, because the tree leads to no other site. */
  public boolean isDetour(Peer peer) {
    return peer.equals(detour.peer());
  }

  /** Whether changes wait for another site, unless this one is cut off. */
  public boolean savesInTwoSites() {
    Roster roster = log.ledger().roster();
    if (rosterRevision != roster.revision()) {
      rosterRevision = roster.revision();
      hasOtherSite =
          roster.active().stream().anyMatch(entry -> !entry.site().equals(self.settings().site()));
    }
    return hasOtherSite && log.ledger().format() > Format.FIRST;
  }

  /** The journal's last changes are so many clients' writes, which the whole site is to show. */
  public void wrote(long count) {
    tempo.wrote(count);
    marking.wrote();
    rounds.start();
  }

  /**
   * What a session token needs in order to outlast this site. No client reads control records, so
   * those that a cut-off site adds need not be off site. Safe on any thread.
   */
  public SessionToken.@Nullable Point offSitePoint(long usn) {
    Position anchor = copy.anchorOf(Math.min(usn, applier.lastWriteUsn()));
    return anchor == null ? null : new SessionToken.Point(anchor.run(), anchor.usn());
  }

  /** Whether changes have lately had to queue for another site, on a link that moves. */
  public boolean queuesForWan() {
    return cutOff.hasQueued();
  }

  public boolean refusesWrites() {
    return self.settings().refusesWhenCutOff() && cutOff.isCutOff();
  }

  /** Whether a write that this server shows may be acknowledged. */
  public boolean isSaved(long usn) {
    // Safety rules: strict-site, site-shows-first.
    return usn <= marking.markedUsn() && usn <= readers.inForceUsn() && usn <= savableUsn();
  }

  /** A site that refuses writes while it is cut off acknowledges only what is off site. */
  private long savableUsn() {
    boolean strict = self.settings().refusesWhenCutOff() && savesInTwoSites();
    return strict ? copy.usn() : Long.MAX_VALUE;
  }

  /** That write is being acknowledged. */
  public void saved(long usn) {
    readers.saved(usn);
  }

  @Override
  public long offSiteMillis() {
    return savesInTwoSites() && !cutOff.isCutOff() ? Math.max(1, cutOff.roundTripMillis()) : 0;
  }

  @Override
  public boolean hasSlack() {
    return self.isServing() && offSiteMillis() >= SLACK_MILLIS;
  }

  @Override
  public long pauseMillis() {
    return tempo.pauseMillis();
  }

  @Override
  public long laggingUsn() {
    return readers.laggingUsn();
  }

  @Override
  public void backlogEntered() {
    marking.backlogEntered();
    rounds.start();
  }

  /** Whether this server shows all that its site has acknowledged. Safe on any thread. */
  public boolean isCurrent() {
    return leases.isCurrent();
  }

  public void awaitCurrent(SessionWaiter waiter) {
    leases.await(waiter);
  }

  public void refresh(SessionWaiter waiter) {
    refresh.await(waiter);
  }

  public void abandon() {
    leases.abandon();
    refresh.abandon();
  }

  public SiteStatus status() {
    return new SiteStatus(
        savesInTwoSites(),
        cutOff.isCutOff(),
        copy.usn(),
        watch.missing(),
        watch.isIsolated(),
        leases.isBehind());
  }
}
