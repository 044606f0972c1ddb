package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.StorePace;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Common;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.KnownList;
import dev.ratchet.replication.wire.Message.Lagging;
import dev.ratchet.replication.wire.Message.Late;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.LeaseMessage;
import dev.ratchet.replication.wire.Message.Report;
import dev.ratchet.replication.wire.Message.RoundRole;
import dev.ratchet.replication.wire.Message.Wanted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One run's roles in the lease protocol: it holds leases, grants them, may gather reports, and may
 * change the list of members. A run takes none of them before it has passed its gate.
 */
final class SiteLeases {
  final Mates mates;
  final ShownHeads heads;
  final ReadLeases reads;
  final HeldAnswers answers;
  final Lateness lateness;
  private final LocalRun self;
  private final Applier applier;
  private final AwakeClock clock;
  private final StorePace storePace;
  private final MemberLists lists;
  private final Mate me;
  private final Grantor grantor;
  private final Gathering gathering;
  private final MemberChanges changes;
  private boolean regrouped;
  private boolean mayChoose;
  private boolean waived;
  private long queuedUsn = -1;
  private long queuedSince;

  SiteLeases(LocalRun self, Log log, Applier applier, Peers peers, Tempo tempo) {
    this.self = self;
    this.applier = applier;
    clock = peers.clock();
    storePace = peers.storePace();
    lists = log.ledger().siteLists().of(self.settings().site());
    mates = new Mates(self, log, peers, lists);
    heads = new ShownHeads(self, log, applier, clock);
    reads = new ReadLeases(self, peers, mates, lists, heads, tempo);
    answers = new HeldAnswers(self);
    lateness = new Lateness(self);
    grantor = new Grantor(self, heads, lists);
    changes = new MemberChanges(self, log, peers, mates, lists);
    me = new Mate(self, this::receivedFromSelf);
    gathering = new Gathering(self, peers, mates, me, lists, heads, tempo);
  }

  void received(Peer peer, LeaseMessage message) {
    if (!self.isEmpty()) {
      regrouped |= mates.update();
      if (mates.at(peer.address()) instanceof Mate mate) {
        received(mate, message);
      }
    }
  }

  private void receivedFromSelf(LeaseMessage message) {
    received(me, message);
    if (message instanceof Wanted) {
      self.again();
    }
  }

  private void received(Mate mate, LeaseMessage message) {
    switch (message) {
      case KnownList list -> {
        lists.propose(list.proposal(), list.members());
        mate.settled = list.settled() ? list.proposal() : mate.settled;
      }
      case LeaseAsk ask -> grantor.asked(mate, ask);
      case Grant grant -> reads.received(mate, grant);
      case Wanted wanted -> grantor.received(mate, wanted);
      case Lagging behind -> grantor.received(behind);
      case Late late -> {
        grantor.received(late);
        mayChoose = true;
        for (Mate other : mates.linked()) {
          if (late.runs().contains(other.run()) && other.peer() instanceof Peer peer) {
            peer.namedLate();
          }
        }
        if (late.runs().contains(self.run())) {
          // Only a floor tells a server how far it is behind, and it may have no client to ask for
          // one.
          reads.use();
        }
      }
      case Common common -> {
        heads.common(common.heads());
        grantor.heardFrom(mate);
      }
      case Report report -> {
        if (gathering.gathererOf(report.term()) instanceof Gatherer gatherer) {
          gatherer.received(mate, report);
        }
      }
      case RoundRole role -> {
        if (role.term() != mate.role.term()) {
          grantor.restartReports(mate);
        }
        if (role.follows()
            && !mate.role.follows()
            && gathering.gatherer() instanceof Gatherer gatherer) {
          gatherer.followedBy(mate);
        }
        mate.role = role;
        mayChoose = true;
      }
    }
  }

  /**
   * Grants, reports and gathers.
   *
   * @param waitsForWan this server shows all that is off site, and the rest waits to get there
   */
  void beginTurn(boolean waitsForWan, long offSiteMillis) {
    regroup();
    heads.advance();
    if (self.isServing()) {
      mates.tellLists();
      if (gathering.lostGatherer() || mayChoose) {
        mayChoose = false;
        gathering.choose(grantor::isBarred);
      }
      boolean queued = isQueued(waitsForWan);
      grantor.grant(gathering.panel(), queued);
      long roundMillis = mates.mostStall() ? self.timing().lease() : heads.usualRoundMillis();
      reads.askUnder(gathering.panel(), roundMillis, waitsForWan, queued);
      if (queued || (waitsForWan && !gathering.panel().isEmpty())) {
        // A server that lost its place as a holder now could not show its next floor.
        reads.use();
      }
      report(me);
      mates.linked().forEach(this::report);
      if (gathering.gatherer() instanceof Gatherer gatherer) {
        gatherer.advance(gathering.panel(), offSiteMillis, roundMillis);
      }
      storePace.measure(
          applier, () -> gathering.gatherer() instanceof Gatherer it && it.isOutrun(self.run()));
    }
  }

  private void regroup() {
    if (mates.update() || regrouped) {
      regrouped = false;
      mayChoose = true;
      grantor.dropClosed();
      reads.regroup();
      if (gathering.gatherer() instanceof Gatherer gatherer) {
        gatherer.regroup();
      }
    }
  }

  private void report(Mate mate) {
    if (mate.role.term() != 0) {
      grantor.report(mate, gathering.reportPauseMillis());
    }
  }

  /** Nearly every change waits for the WAN, so only a standstill is worth reporting. */
  private boolean isQueued(boolean waitsForWan) {
    long usn = waitsForWan ? applier.appliedUsn() : -1;
    queuedSince = usn == queuedUsn ? queuedSince : clock.awake();
    queuedUsn = usn;
    return waitsForWan && clock.reached(queuedSince + self.timing().late() / 2);
  }

  /** Comes after the journal has taken this turn's changes, which may have brought new lists. */
  void advance() {
    if (self.isServing()) {
      changes.advance();
    }
    regroup();
    if (self.isOpen()) {
      boolean unbound = waived || !self.isServing();
      answers.advance(unbound ? Long.MAX_VALUE : heads.commonUsn());
      reads.advance(unbound);
    }
  }

  void review() {
    if (!self.isEmpty()) {
      regroup();
      mates.review();
      mayChoose = true;
      answers.expire();
      lateness.review(grantor.wasJustLate(me));
      waived &= !hasQuorum();
      if (self.isServing()) {
        changes.review();
        heads.shortenFloor();
      }
    }
  }

  /** Whether enough members are in reach for this server to get its leases. */
  boolean hasQuorum() {
    return reads.areEnough(mates.granting());
  }

  List<String> members() {
    return lists.members();
  }

  /** The members that this server does not hear, and that nobody has removed. */
  List<String> unheardMembers() {
    Set<String> unheard =
        lists.settled() == null ? new HashSet<>(mates.addresses()) : lists.everyone();
    unheard.removeAll(mates.granting());
    return mates.addresses().stream().filter(unheard::contains).sorted().toList();
  }

  /** The operator's word that this server answers without leases, until it reaches a quorum. */
  void waive() {
    waived = !hasQuorum();
  }

  boolean isWaived() {
    return waived;
  }
}
