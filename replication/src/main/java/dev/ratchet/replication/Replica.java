package dev.ratchet.replication;

import dev.ratchet.model.MalformedException;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.catchup.CatchUpPlanner;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.join.ArchiveWitness;
import dev.ratchet.replication.join.Gate;
import dev.ratchet.replication.join.Naming;
import dev.ratchet.replication.join.Newcomer;
import dev.ratchet.replication.join.OperatorOrders;
import dev.ratchet.replication.join.PauseCheck;
import dev.ratchet.replication.join.Reseed;
import dev.ratchet.replication.join.RevertCheck;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Broadcasts;
import dev.ratchet.replication.link.Outbox;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Streams;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.owner.Owner;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Ports;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.quorum.Expiry;
import dev.ratchet.replication.quorum.ForgottenVotes;
import dev.ratchet.replication.quorum.FormatUpgrade;
import dev.ratchet.replication.quorum.Pools;
import dev.ratchet.replication.quorum.RollCall;
import dev.ratchet.replication.quorum.Trimmer;
import dev.ratchet.replication.quorum.Voters;
import dev.ratchet.replication.site.Site;
import dev.ratchet.replication.topology.LayoutWarnings;
import dev.ratchet.replication.topology.ParentChoice;
import dev.ratchet.replication.topology.Spare;
import dev.ratchet.replication.topology.Survey;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Gap;
import dev.ratchet.replication.wire.Message.Heads;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.LayerMessage;
import dev.ratchet.replication.wire.Message.Nearby;
import dev.ratchet.replication.wire.Message.OwnerMessage;
import dev.ratchet.replication.wire.Message.SeedReply;
import dev.ratchet.replication.wire.Message.Seen;
import dev.ratchet.replication.wire.Message.SiteMessage;
import dev.ratchet.replication.wire.Message.TreeRole;
import dev.ratchet.replication.write.Sequencer;
import dev.ratchet.replication.write.Sessions;
import dev.ratchet.replication.write.Wards;
import dev.ratchet.replication.write.Witnesses;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run of one server. The host posts events, and calls {@link #flush} after each burst of them
 * and when its last call asked for it. Only {@code flush} writes to the journal or the network.
 *
 * <p>Every method runs on one thread unless it says otherwise, and no port calls back into it.
 */
public final class Replica {
  private final LocalRun self;

  private final Ledger ledger;
  private final Applier applier;
  private final Log log;
  private final Outbox outbox;
  private final Peers peers;
  private final OffSite offSite;
  private final Site site;
  private final Streams streams;
  private final CatchUpPlanner planner;
  private final Witnesses witnesses;
  private final Wards wards;
  private final Pools pools;
  private final Voters voters;
  private final Expiry expiry;
  private final FormatUpgrade upgrade;
  private final Trimmer trimmer;
  private final ForgottenVotes forgotten;
  private final RollCall rollCall;
  private final RollCall fullRollCall;
  private final Sequencer sequencer;
  private final Sessions sessions;
  private final Owner owner;
  private final Naming naming;
  private final RevertCheck reverts;
  private final ArchiveWitness archive;
  private final Gate gate;
  private final PauseCheck pauses;
  private final Reseed reseed;
  private final ParentChoice tree;
  private final Broadcasts broadcasts;
  private final Spare spare;
  private final Survey survey;
  private final OperatorOrders operator;
  private boolean over;
  private long nextReviewAt;
  private long checkedRoster = -1;

  /** Throws {@link MalformedException} if the disk's files do not belong together. */
  public Replica(Settings settings, Ports ports) {
    self = new LocalRun(settings, ports.host(), ports.disk());

    ledger = Ledger.open(ports.disk());
    self.clock().assumeAtLeast(ledger.lastBatchMillis());
    long storedUsn = ports.store().seenUsn();
    if (storedUsn > ledger.lastUsn() || storedUsn < ledger.trimmedUsn()) {
      throw new MalformedException("the entries and the journal are from different moments");
    }

    if (ledger.lineage().current() != null) {
      self.note(Notice.POOLS_DROPPED, "dropped the unused ID pools of the last run");
    }
    applier = new Applier(self, ports.store(), ledger.vector());
    log = new Log(self, ledger, applier);
    outbox = new Outbox(self, ports.network());
    peers = new Peers(self, log, ports.network(), outbox);
    offSite = new OffSite(self, log, applier, peers);
    site = new Site(self, log, applier, peers, offSite);
    streams = new Streams(self, log, applier, peers, site);
    planner = new CatchUpPlanner(self, log, applier, peers, site, ports.store().layers());
    witnesses = new Witnesses(self, log, applier, peers);
    wards = new Wards(self, log, peers, witnesses);
    pools = new Pools(self, log, applier, peers);
    voters = new Voters(self, log, applier, peers);
    expiry = new Expiry(self, log, peers);
    upgrade = new FormatUpgrade(self, log, peers);
    trimmer = new Trimmer(self, log, applier, peers);
    forgotten = new ForgottenVotes(self, log, peers);
    rollCall = new RollCall(self, log, applier, peers, Roster::mayReturn);
    fullRollCall = new RollCall(self, log, applier, peers, Roster::known);
    sequencer = new Sequencer(self, log, applier, witnesses, pools, site, offSite);
    sessions = new Sessions(self, log, applier, peers);
    owner = new Owner(self, log, applier, peers, offSite);
    reverts = new RevertCheck(self, log);
    reseed = new Reseed(self, log, peers, planner, reverts);
    naming = new Naming(self, log, peers);
    archive = new ArchiveWitness(self, log);
    gate = new Gate(self, log, applier, peers, witnesses, pools, planner, reseed, reverts, archive);
    pauses = new PauseCheck(self, ledger, peers);
    operator = new OperatorOrders(self, log, naming, gate, site, peers.membership(), offSite);
    tree = new ParentChoice(self, ledger, peers);
    broadcasts = new Broadcasts(self, peers);
    spare = new Spare(self, ledger, peers);
    survey = new Survey(self, log, peers);
  }

  /** A run that has ended ignores events. */
  private void event(Runnable action) {
    if (self.beginEvent()) {
      action.run();
    }
  }

  /** A run that has ended fails requests. */
  private void request(SessionWaiter waiter, Runnable action) {
    if (self.beginEvent()) {
      action.run();
    } else {
      waiter.finish(false);
    }
  }

  /** The nonce is one that the far end drew for this link. */
  public void opened(long link, long nonce) {
    event(() -> naming.opened(link, nonce));
  }

  public void closed(long link) {
    event(() -> peers.closed(link));
  }

  public void received(long link, Message message) {
    if (!self.beginEvent()) {
      return;
    }
    Peer peer = peers.onLink(link);
    if (peer == null) {
      if (message instanceof Hello hello) {
        greeted(link, hello);
      } else if (message instanceof Message.Readmitted back) {
        peers.membership().received(back);
      }
    } else if (!streams.received(peer, message)) {
      switch (message) {
        case SiteMessage news -> site.received(peer, news);
        case LayerMessage news -> planner.received(peer, news);
        case OwnerMessage news -> owner.received(peer, news);
        case Seen seen -> reverts.compare(peer, seen.sighting());
        case Message.Reopened terms -> {
          // Files that are on their way would not be compared.
          if (!planner.fetchesFiles()) {
            peers.received(peer, terms);
          }
        }
        case Gap gap -> reverts.compare(peer, gap);
        case SeedReply reply -> planner.seed().received(peer, reply);
        case Message.Bulletins news -> broadcasts.received(peer, news);
        case Nearby nearby -> planner.suggest(nearby.addresses());
        case Heads heads -> {
          tree.received(peer, heads);
          spare.received(peer, heads);
        }
        default -> throw new IllegalStateException("nothing handles " + message.getClass());
      }
    }
  }

  private void greeted(long link, Hello hello) {
    naming.greeted(hello);
    Peer peer = peers.greeted(link, hello);
    if (peer != null) {
      voters.greeted(peer);
      streams.welcome(peer);
    }
  }

  /** The host has proof that the cluster has gone over to a secret which this server lacks. */
  public void secretReplaced(String notice) {
    event(() -> peers.membership().secretReplaced(notice));
  }

  public void synced(long ticket) {
    log.synced(ticket);
  }

  public void applied(long usn) {
    applier.applied(usn);
  }

  public void seedFetched(Disk staged) {
    reseed.fetched(staged);
  }

  /** A copy would have filled the disk, through no fault of its source. */
  public void seedLackedRoom(String cause) {
    event(() -> planner.seed().lackedRoom(cause));
  }

  public void seedFailed(String cause) {
    event(() -> planner.seed().failed(cause));
  }

  public void submit(Write write) {
    if (self.beginEvent()) {
      sequencer.submit(owner.guard(write));
    } else {
      write.finish(Outcome.UNKNOWN);
    }
  }

  public void await(SessionToken token, SessionWaiter waiter) {
    self.readClock();
    sessions.await(token, waiter);
  }

  /** Calls back once this server shows every write that its site had acknowledged by now. */
  public void awaitCurrent(SessionWaiter waiter) {
    if (self.beginEvent() && self.isOpen()) {
      site.awaitCurrent(waiter);
    } else {
      waiter.finish(false);
    }
  }

  /** Calls back once this server shows what every other site has acknowledged by now. */
  public void catchUp(SessionWaiter waiter) {
    request(waiter, () -> offSite.catchUp(waiter));
  }

  public void exchange(SessionWaiter waiter) {
    request(waiter, () -> offSite.exchange(waiter));
  }

  /** Calls back once the whole site shows this journal up to a USN, or with false after a while. */
  public void awaitCommon(long usn, SessionWaiter waiter) {
    if (self.beginEvent() && self.isOpen()) {
      site.awaitCommon(usn, waiter);
    } else {
      waiter.finish(false);
    }
  }

  /** Calls back once this server shows what the next site holds now, unless this site is alone. */
  public void refresh(SessionWaiter waiter) {
    request(waiter, () -> offSite.refresh(waiter));
  }

  /** Calls back at the end of a {@link RollCall} that begins after now, however long that takes. */
  public void callRoll(boolean withDeparted, SessionWaiter waiter) {
    request(waiter, () -> (withDeparted ? fullRollCall : rollCall).await(waiter));
  }

  /** Tells the other servers, without any promise: see {@link Broadcasts}. */
  public void broadcast(byte[] body) {
    event(() -> broadcasts.publish(body));
  }

  /** Gives the listener what other servers have lately broadcast, and all that follows. */
  public void listen(Consumer<byte[]> listener) {
    broadcasts.listen(listener);
  }

  /** Acts on the events so far. Returns the uptime by which it must be called again. */
  public long flush() {
    if (self.beginEvent()) {
      decide();
    }
    if (self.ending() == null && !self.isEmpty()) {
      log.seal();
    }
    if (self.ending() == null) {
      act();
    }
    String reason = self.ending();
    if (reason != null && !over) {
      end();
      self.host().restart(reason);
    }
    return self.takeWakeTime(over ? self.now() + self.timing().links().review() : nextReviewAt);
  }

  /** Everything that may add to the open batch. Client writes go in ahead of peers' changes. */
  private void decide() {
    naming.advance();
    peers.clock().turn();
    applier.show(log.durableTicket());
    if (self.now() >= nextReviewAt) {
      nextReviewAt = Beat.after(self.now() + self.timing().links().review() - Beat.MILLIS);
      review();
    }
    if (!self.isEmpty()) {
      if (gate.hasAnswers() && (!self.isOpen() || tree.lostParent())) {
        tree.review();
      }
      witnesses.advance();
      site.beginTurn();
      sequencer.advance();
      planner.advance();
      streams.admit(witnesses.awaitsList());
      checkOwnEntry();
      reverts.comparePresence();
      if (self.isServing()) {
        gate.openPort();
        pools.advance(witnesses.listCounts() && self.disk().hasRoom());
        voters.advance();
        owner.advance(
            witnesses.isInReach() && self.disk().hasRoom() && !site.lacksQuorum(),
            site.awaitsOwner());
      } else if (self.ending() == null) {
        gate.advance();
      }
      pauses.advance();
      wards.advance();
      site.advance(gate.hasAnswers());
      sessions.advance();
    }
    reseed.advance();
  }

  private void review() {
    if (!self.tokenUnchanged()) {
      return;
    }
    peers.closeDead();
    sequencer.expire();
    witnesses.review();
    site.review();
    if (gate.hasAnswers()) {
      tree.review();
    }
    if (self.isServing()) {
      if (witnesses.isInReach() && self.disk().hasRoom()) {
        reverts.announce();
        boolean leads = voters.review();
        expiry.review(leads);
        if (leads) {
          upgrade.review();
          forgotten.review();
        }
      }
      gate.review();
      trimmer.review();
      rollCall.review();
      fullRollCall.review();
      spare.review();
      survey.review();
    } else if (!self.disk().hasRoom() && log.hasBegun()) {
      trimmer.review();
    }
  }

  private void checkOwnEntry() {
    if (checkedRoster != ledger.roster().revision()) {
      checkedRoster = ledger.roster().revision();
      String reason = witnesses.foreignEntry();
      if (reason != null && ledger.roster().isDeclaredGone(self.address())) {
        self.dismiss(reason);
      } else if (reason != null) {
        self.suspect(reason);
      }
    }
  }

  /** Everything that needs the journal sealed. */
  private void act() {
    Disk staged = reseed.complete();
    if (staged != null) {
      end();
      self.host().switchTo(staged);
      return;
    }
    for (Peer peer : peers.active()) {
      TreeRole role = offSite.isDetour(peer) ? TreeRole.PARENT : tree.role(peer);
      peer.want(
          witnesses.wants(peer.address()),
          role == TreeRole.PARENT || gate.follows(peer),
          site.waitsOnTree() ? role : TreeRole.NONE);
    }
    offSite.sendAhead();
    streams.pump();
    if (!self.isEmpty()) {
      site.send();
      planner.send();
    }
    broadcasts.send();
    outbox.send();
    if (self.ending() == null) {
      // The store dates what it applies. A gate that has its answers has heard its site's clocks.
      // A peer that asks for layers has told its clock, and may have no answer until it gets them.
      if (self.clock().isKnown()
          || gate.hasAnswers()
          || applier.watchesTail()
          || planner.wasAskedForLayers()) {
        applier.dispatch(log.durableUsn(), gate.expectedUsn(), streams.tail());
      }
      sequencer.answer();
      owner.answer();
    }
  }

  /** Ends the run, and finishes every waiting request. No port is used after this. */
  public void end() {
    over = true;
    self.end("the host ended the run");
    sequencer.abandon();
    owner.abandon();
    sessions.abandon();
    rollCall.abandon();
    fullRollCall.abandon();
    site.abandon();
    offSite.abandon();
  }

  public CatchUpPlanner planner() {
    return planner;
  }

  public Owner owner() {
    return owner;
  }

  /** For the replica's thread, and only to be read. */
  public Vector vector() {
    return ledger.vector();
  }

  /** For the replica's thread, and only to be read. */
  public Ledger ledger() {
    return ledger;
  }

  public OperatorOrders operator() {
    return operator;
  }

  public ArchiveWitness archive() {
    return archive;
  }

  public ReplicaStatus status() {
    boolean atGate = self.state() == State.AT_GATE || self.state() == State.READ_ONLY;
    List<String> awaited = atGate || self.isEmpty() ? gate.waitingFor() : List.of();
    List<String> named =
        Stream.of(awaited, witnesses.list(), ledger.electorate().voters())
            .flatMap(List::stream)
            .toList();
    return new ReplicaStatus(
        self.address(),
        self.settings().site(),
        gate.state() == State.SERVING && site.answersWithoutLeases()
            ? State.READ_ONLY
            : gate.state(),
        self.identity(),
        self.run(),
        ledger.trimmedUsn(),
        log.lastUsn(),
        log.durableUsn(),
        applier.confirmedUsn(),
        applier.appliedUsn(),
        peers.backlog(),
        planner.progress(),
        witnesses.list(),
        !over && witnesses.isInReach(),
        self.clock().isKnown(),
        site.status(),
        ledger.electorate().voters(),
        pools.reserve(),
        pools.isStarved(),
        awaited,
        gate.state() == State.SERVING ? site.status().refusal() : gate.nextStep(),
        peers.status(),
        Stream.of(
                LayoutWarnings.of(self.settings(), ledger),
                peers.fitness().warnings(),
                planner.warnings())
            .flatMap(List::stream)
            .toList(),
        ledger.roster().activeAnd(named),
        ledger.roster().identityChanges(),
        ledger.format(),
        ledger.vector().size(),
        log.received(),
        log.duplicates());
  }

  /** Safe on any thread. */
  public RunId run() {
    return self.run();
  }

  /** Safe on any thread. */
  public UUID invocationId() {
    return self.invocationId();
  }

  /** Whether a request that has arrived needs no {@link #awaitCurrent}. Safe on any thread. */
  public boolean isCurrent() {
    return site.isCurrent();
  }

  /** Whether it knows that its clients are better off elsewhere. On any thread. */
  public boolean cannotServe() {
    return site.cannotServe();
  }

  /** Whether its clients wait far longer than its peers' do. That shows only while it is needed. */
  public boolean lags(boolean clientsNeedIt) {
    if (clientsNeedIt) {
      peers.fitness().needed();
    }
    return peers.fitness().keepsClientsWaiting() || site.staysLate();
  }

  public Newcomer newcomer() {
    return Newcomer.of(self, ledger, peers, planner.fetchesFiles());
  }

  /** Whether the site has named this server late. On any thread. */
  public boolean isLeftOut() {
    return site.isLeftOut();
  }

  /** An answer that depends on no later change needs no {@link #awaitCommon}. On any thread. */
  public long commonUsn() {
    return site.commonUsn();
  }

  /** On any thread. */
  public ReadStart startRead() {
    return site.startRead();
  }

  /** Whether it answers on an operator's word, and not on its site's. On any thread. */
  public boolean isOpenedForReads() {
    return site.commonUsn() == Long.MAX_VALUE;
  }

  /** It may still lack a quorum of its site, and be open for reads only. */
  public boolean isPastGate() {
    return self.isServing();
  }

  public ReplicaStatus.SiteStatus siteStatus() {
    return site.status();
  }

  /** The cluster's format. Safe on any thread. */
  public int format() {
    return ledger.format();
  }

  /** The cluster's time, or without it the latest that it may be. Safe on any thread. */
  public long timeMillis() {
    return self.clock().latestMillis();
  }

  /** A server that an operator has opened may have no clock to ask but its own. On any thread. */
  public boolean knowsTime() {
    return self.clock().isKnown() || (isOpenedForReads() && !self.clock().hostSeemsSlow());
  }

  /** The generation token that this run started under. Safe on any thread. */
  public byte[] token() {
    return self.token();
  }

  /** Safe on any thread. */
  public SessionToken sessionToken(long usn) {
    // Safety rule: token-outlives-site.
    return new SessionToken(self.run(), usn, self.address().hashCode(), offSite.offSitePoints(usn));
  }

  /** Whether the shown vector covers a token, which is then also durable. Safe on any thread. */
  public boolean covers(SessionToken token) {
    // Safety rule: session-covered.
    return applier.shows(token);
  }

  public List<SessionToken> shownPositions() {
    return sessions.shownPositions();
  }
}
