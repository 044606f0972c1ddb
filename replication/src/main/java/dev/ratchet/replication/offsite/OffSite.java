package dev.ratchet.replication.offsite;

import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Departed;
import dev.ratchet.replication.wire.Message.Gather;
import dev.ratchet.replication.wire.Message.Gathered;
import dev.ratchet.replication.wire.Message.ListAsk;
import dev.ratchet.replication.wire.Message.ListHeld;
import dev.ratchet.replication.wire.Message.OffSiteMessage;
import dev.ratchet.replication.wire.Message.Refresh;
import dev.ratchet.replication.wire.Message.Refreshed;
import dev.ratchet.replication.wire.Message.Relayed;
import dev.ratchet.replication.wire.Message.WanNews;
import dev.ratchet.replication.wire.Message.WayOut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run's part in getting its site's changes into a second site. */
public final class OffSite {
  /** A round trip this long leaves time for a witness to be asked on the beat. */
  private static final long SLACK_MILLIS = 3 * Beat.MILLIS;

  /** A confirmation that takes this long is queuing. The next is late too within twice that. */
  private static final long QUEUED_MILLIS = 1000;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Tempo tempo;
  private final VoterCopies voterCopies;
  private final Deputies deputies;
  private final RemoteWitnesses remoteWitnesses;
  private final OffSiteCopy copy;
  private final WaysOut ways;
  private final Detour detour;

  private final SiteNews news;
  private final Isolation isolation;
  private final Departures departures;
  private final LastWrites lastWrites;
  private final Waiver waiver;
  private final RemoteRefresh refresh;
  private final ClusterCatchUp catchUp;
  private final LinePace pace;
  private final Rounds rounds;
  private long rosterRevision = -1;
  private boolean hasOtherSite;
  private boolean listens;

  private long offSiteUsn;
  private long roundTripMillis;

  /** The journal's end that is being timed until it is off site, and since when. */
  private long timedUsn;

  private long timedAt;
  private long queuesUntil;

  public OffSite(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;

    tempo = new Tempo(self);
    voterCopies = new VoterCopies(self, log.ledger(), peers);
    deputies = new Deputies(self, log, peers);
    remoteWitnesses = new RemoteWitnesses(self, log, peers, voterCopies);
    copy = new OffSiteCopy(self, log, peers, remoteWitnesses);
    ways = new WaysOut(self, log, applier, peers, remoteWitnesses);
    detour = new Detour(self, log.ledger(), peers, ways);
    news = new SiteNews(peers);
    isolation = new Isolation(self, log.ledger().siteLists(), peers, news);
    departures = new Departures(self, log.ledger(), peers, copy);
    lastWrites = new LastWrites(self, log.ledger(), applier, copy);
    waiver = new Waiver(self, log.ledger(), copy, isolation, news, departures);
    refresh = new RemoteRefresh(self, log, applier, ways);
    catchUp = new ClusterCatchUp(self, log, applier, peers);
    pace = new LinePace(self, peers, log.largeChanges());
    rounds = new Rounds(self, log, peers, copy, remoteWitnesses, tempo);
  }

  public Tempo tempo() {
    return tempo;
  }

  public void received(Peer peer, OffSiteMessage message) {
    switch (message) {
      case Relayed relayed -> copy.received(peer, relayed);
      case WanNews word -> news.received(peer, word);
      case Departed departed -> departures.received(peer, departed);
      case WayOut way -> ways.received(peer, way);
      case ListAsk ask -> voterCopies.received(peer, ask);
      case ListHeld held -> voterCopies.received(peer, held);
      case Gather gather -> catchUp.received(peer, gather);
      case Gathered answer -> catchUp.received(peer, answer);
      case Refresh asked -> refresh.received(peer, asked);
      case Refreshed reply -> refresh.received(peer, reply);
    }
  }

  /** A peer's message has added the journal's changes after a USN. */
  public void admitted(Peer sender, Changes message, long afterUsn) {
    if (savesInTwoSites()) {
      copy.admitted(sender, message.untilUsn(), afterUsn);
    }
    tempo.admitted(message, log.lastUsn() - afterUsn);
    if (message.urgent() && sender.isLocal() && self.isOpen()) {
      rounds.passOn(sender);
    }
  }

  /** A peer's round has brought nothing new. */
  public void repeated(Peer sender) {
    rounds.keepStep(sender);
  }

  /** Takes in the confirmations that have arrived. Comes before the sequencer. */
  public void beginTurn() {
    copy.advance(Beat.MILLIS + tempo.pauseMillis() + offSiteMillis() / 8);
    judge();
  }

  /**
   * Tells the applier how far it may show. Comes after all that adds to the journal.
   *
   * @param joined whether the gate has its answers, so that this server takes part in the tree
   * @param leftOut whether the site goes on without this server
   */
  public void advance(boolean joined, SiteWord site, boolean leftOut) {
    // Safety rule: saved-off-site.
    listens = joined && savesInTwoSites();
    if (listens) {
      remoteWitnesses.advance(isolation.isAlone(), copy.usn());
      ways.advance(detour.peer());
      time();
    }
    if (self.settings().refusesWhenCutOff()) {
      departures.advance();
    }
    judge();
    long allowedUsn = Math.max(copy.usn(), waiver.shownUsn());
    applier.allow(allowedUsn);
    if (waiver.refusesWrites()) {
      applier.showPartOfBatch();
    }
    if (listens && self.settings().refusesWhenCutOff()) {
      lastWrites.advance(ways.flow().moves());
    }
    refresh.advance(savesInTwoSites() && !isolation.isAlone());
    long savedUsn =
        Math.clamp(savesInTwoSites() ? allowedUsn : 0, applier.appliedUsn(), log.lastUsn());
    catchUp.advance(savesInTwoSites(), savedUsn, site, leftOut);
    advancePace();
  }

  private void judge() {
    boolean progress = copy.usn() > offSiteUsn || ways.flow().works();
    offSiteUsn = copy.usn();
    if (listens) {
      isolation.advance(progress);
    } else {
      isolation.rest();
    }
    if (savesInTwoSites()) {
      waiver.advance(listens, roundTripMillis);
    } else {
      waiver.rest();
      departures.rest();
    }
  }

  private void advancePace() {
    if (savesInTwoSites() && !waiver.savesAlone()) {
      pace.advance(copy.usn(), roundTripMillis);
    } else {
      pace.rest();
    }
  }

  private void time() {
    if (copy.usn() >= timedUsn || isolation.isAlone()) {
      timedUsn = log.lastUsn();
      timedAt = self.now();
    } else if (self.now() - timedAt > QUEUED_MILLIS) {
      queuesUntil = self.now() + 2 * QUEUED_MILLIS;
    }
    Peer uplink = copy.uplink();
    if (uplink != null && !uplink.isLocal()) {
      roundTripMillis = uplink.outbound().confirmMillis();
    } else if (uplink != null && news.from(uplink) instanceof WanNews word) {
      roundTripMillis = word.roundTripMillis();
    }
  }

  /** The whole site, and another, are to get the journal as it is now. */
  public void startRound() {
    rounds.start();
  }

  /** Sends on what clients wait for. Comes last before the journal is sealed. */
  public void advanceRounds() {
    rounds.advance(savesInTwoSites(), hasSlack(), applier.witnessedUsn());
  }

  /** Whether this server shows all that is off site, and the rest still waits to get there. */
  public boolean waitsOnlyForWan() {
    return savesInTwoSites()
        && !waiver.waivesShowing()
        && applier.appliedUsn() >= copy.usn()
        && log.durableUsn() > copy.usn();
  }

  /** Comes before the streams, as a new link's first change may fill a slow line for long. */
  public void sendAhead() {
    if (savesInTwoSites()) {
      ways.send(detour.peer());
    }
  }

  /** Called with the journal sealed. */
  public void send() {
    voterCopies.answer();
    if (savesInTwoSites()) {
      copy.relay(hasSlack() || tempo.isPaced());
      news.tell(new WanNews(waiver.standing(), roundTripMillis));
      if (self.settings().refusesWhenCutOff() && isolation.isSilent()) {
        departures.relay();
      }
    }
  }

  public void review() {
    detour.review(listens);
    deputies.review(listens && ways.flow().moves(), copy.usn());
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
    return hasOtherSite;
  }

  /** Whether the site is alone, or has writes from then that have yet to cross. */
  public boolean isCutOff() {
    return waiver.isCutOff();
  }

  /** The operator's word that writes are not to wait for another site until its backlog is gone. */
  public void saveAlone() {
    waiver.order();
  }

  /** This journal is durable in another site up to here. */
  public long usn() {
    return copy.usn();
  }

  /**
   * What a session token needs in order to outlast this site. No client reads control records, so
   * those that a cut-off site adds need not be off site. Safe on any thread.
   */
  public List<SessionToken.Point> offSitePoints(long usn) {
    long writeUsn = Math.min(usn, applier.lastWriteUsn());
    List<SessionToken.Point> points = lastWrites.pointsFor(writeUsn);
    return points.isEmpty() && copy.anchorOf(writeUsn) instanceof Position anchor
        ? List.of(new SessionToken.Point(anchor.run(), anchor.usn()))
        : points;
  }

  /** Whether changes have lately had to queue for another site. */
  public boolean queuesForWan() {
    return self.now() < queuesUntil;
  }

  public boolean refusesWrites() {
    return waiver.refusesWrites();
  }

  /** Whether a new write is to wait before it is journaled. */
  public boolean holdsWrites() {
    return waiver.holdsWrites();
  }

  /** Whether the WAN line has room for one more large write. */
  public boolean admitsLargeWrite() {
    advancePace();
    return pace.hasRoom();
  }

  /** How a write with that USN may be acknowledged now, or null if it must wait. */
  public @Nullable Outcome outcomeOf(long usn) {
    // Safety rules: saved-off-site, alone-by-silence.
    if (usn <= copy.usn() || !savesInTwoSites()) {
      return Outcome.SAVED;
    }
    return waiver.savesAlone() ? Outcome.SAVED_ALONE : null;
  }

  /** The round trip that a change waits for its copy in another site, or 0 if it does not wait. */
  public long offSiteMillis() {
    return savesInTwoSites() && !isolation.isAlone() && !waiver.waivesShowing()
        ? Math.max(1, roundTripMillis)
        : 0;
  }

  /** Whether that round trip is so long that the site's own copies are made in its shadow. */
  public boolean hasSlack() {
    return self.isServing() && offSiteMillis() >= SLACK_MILLIS;
  }

  /** Calls back once this server shows what the next site holds now, unless this site is alone. */
  public void refresh(SessionWaiter waiter) {
    refresh.await(waiter);
  }

  /** Calls back once this server shows what every other site has acknowledged by now. */
  public void catchUp(SessionWaiter waiter) {
    sendWave(WaveWaiter.forAllSites(waiter), 0);
  }

  /** The same, once every site shows this run's changes. */
  public void exchange(SessionWaiter waiter) {
    long usn = log.ledger().vector().head(self.run());
    sendWave(usn == 0 ? WaveWaiter.forAllSites(waiter) : WaveWaiter.forNotice(waiter), usn);
  }

  /**
   * The same, for as many sites as can be heard.
   *
   * @param noticeUsn that of a record of this run which each site is to show first, or 0
   */
  public void sendWave(WaveWaiter waiter, long noticeUsn) {
    catchUp.await(waiter, noticeUsn);
  }

  public boolean isAlone() {
    return isolation.isAlone();
  }

  public void abandon() {
    catchUp.abandon();
    refresh.abandon();
  }
}
