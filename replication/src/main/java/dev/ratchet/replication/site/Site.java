package dev.ratchet.replication.site;

import dev.ratchet.model.ReadStart;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.offsite.OffSite;
import dev.ratchet.replication.port.ReplicaStatus.SiteStatus;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.LeaseMessage;
import dev.ratchet.replication.wire.Message.OffSiteMessage;
import dev.ratchet.replication.wire.Message.SiteMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One run's part in its site: when it may answer, and when the whole site shows a change. */
public final class Site implements Pacing {
  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final OffSite offSite;
  private final Tempo tempo;
  private final SiteLeases leases;
  private final SiteWatch watch;
  private final Doubts doubts;

  /** The ends of the parts of a backlog that have entered the site here, and are not common yet. */
  private final Deque<Long> backlogUsns = new ArrayDeque<>();

  public Site(LocalRun self, Log log, Applier applier, Peers peers, OffSite offSite) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.offSite = offSite;
    tempo = offSite.tempo();
    leases = new SiteLeases(self, log, applier, peers, tempo);
    watch = new SiteWatch(self, peers, leases);
    doubts = new Doubts(self, log, applier, leases.reads);
  }

  public void received(Peer peer, SiteMessage message) {
    switch (message) {
      case LeaseMessage news -> leases.received(peer, news);
      case OffSiteMessage news -> offSite.received(peer, news);
    }
  }

  @Override
  public void admitted(Peer sender, Changes message, long afterUsn) {
    offSite.admitted(sender, message, afterUsn);
  }

  @Override
  public void repeated(Peer sender) {
    offSite.repeated(sender);
  }

  /** Comes before the sequencer, which asks what is in force. */
  public void beginTurn() {
    offSite.beginTurn();
    leases.beginTurn(offSite.waitsOnlyForWan(), offSiteMillis());
    doubts.advance(leases.heads.commonUsn());
    while (!backlogUsns.isEmpty() && backlogUsns.element() <= leases.heads.commonUsn()) {
      backlogUsns.remove();
    }
  }

  /**
   * Comes after all that adds to the journal.
   *
   * @param joined whether the gate has its answers, so that this server takes part in the tree
   */
  public void advance(boolean joined) {
    if (!self.isServing()) {
      // Safety rule: floor-then-lease. A floor is made of whole stretches, and the first must have
      // all that the gate fetched. The gate waits for the journal as it is now, and no further.
      leases.heads.endTurn();
    }
    offSite.advance(joined, this::speakForSite, isLeftOut());
    leases.advance();
    doubts.advance(leases.heads.commonUsn());
    if (self.isOpen()) {
      doubts.release(leases.answers.commonUsn() == Long.MAX_VALUE, offSite.isAlone());
    }
    tempo.measure(leases.mates.addresses().size(), offSiteMillis());
    offSite.advanceRounds();
  }

  /** Calls back once the journal is common up to a USN, and this server is current after that. */
  private void speakForSite(long usn, SessionWaiter waiter) {
    if (lacksQuorum() || answersWithoutLeases()) {
      waiter.finish(false);
    } else if (usn > 0 && usn > leases.heads.commonUsn()) {
      // Safety rule: lift-or-step.
      offSite.startRound();
      leases.answers.await(
          usn,
          common -> {
            if (common) {
              speakForSite(0, waiter);
            } else {
              waiter.finish(false);
            }
          });
    } else if (isCurrent()) {
      waiter.finish(true);
    } else {
      awaitCurrent(waiter);
    }
  }

  /** Called with the journal sealed. */
  public void send() {
    leases.heads.endTurn();
    offSite.send();
  }

  /** Whether writes wait for the tree. In a small site by itself, witnesses carry all of them. */
  public boolean waitsOnTree() {
    return offSite.savesInTwoSites() || leases.mates.addresses().size() >= Tempo.SMALL_SITE;
  }

  public void review() {
    leases.review();
    doubts.answers.expire();
    watch.review();
    offSite.review();
  }

  /** The journal's last changes are so many clients' writes, which the whole site is to show. */
  public void wrote(long count) {
    tempo.wrote(count);
    offSite.startRound();
  }

  /** Whether the journal up to a USN is common, so that a write there may be acknowledged. */
  public boolean isSaved(long usn) {
    // Safety rule: site-shows-first.
    return doubts.isJudged(usn);
  }

  /** For a write of this run that {@link #isSaved}: null, unless it has raced a conditional one. */
  public Doubts.@Nullable Doubt takeDoubt(long usn) {
    return doubts.take(usn);
  }

  /** Whether reads of some entry are refused until an owner closes a notice. */
  public boolean awaitsOwner() {
    return doubts.anyStanding();
  }

  /** An answer may depend on the journal up to here. Safe on any thread. */
  public long commonUsn() {
    return doubts.answers.commonUsn();
  }

  /** Safe on any thread. */
  public ReadStart startRead() {
    return doubts.answers.startRead();
  }

  /** Calls back once {@link #commonUsn} has reached a USN, or with false if that takes too long. */
  public void awaitCommon(long usn, SessionWaiter waiter) {
    doubts.answers.await(usn, waiter);
  }

  @Override
  public long offSiteMillis() {
    return offSite.offSiteMillis();
  }

  @Override
  public boolean hasSlack() {
    return offSite.hasSlack();
  }

  @Override
  public long pauseMillis() {
    return tempo.pauseMillis();
  }

  @Override
  public boolean isPaced() {
    return tempo.isPaced();
  }

  @Override
  public long laggingUsn() {
    // A site without a quorum has to pull a backlog in order to get one.
    boolean stuck = leases.heads.uncommonMillis() > self.timing().request();
    return !stuck && backlogUsns.peek() instanceof Long usn && usn <= applier.appliedUsn()
        ? usn
        : Long.MAX_VALUE;
  }

  @Override
  public void backlogEntered() {
    backlogUsns.add(log.lastUsn());
    offSite.startRound();
  }

  /** Whether this server shows every common change. Safe on any thread. */
  public boolean isCurrent() {
    return leases.reads.isCurrent();
  }

  /** Safe on any thread. */
  public boolean cannotServe() {
    return watch.cannotServe();
  }

  /** Whether the site has left this server without a lease for most of the last few seconds. */
  public boolean staysLate() {
    return leases.lateness.lasts();
  }

  public boolean isLeftOut() {
    return leases.reads.isLeftOut();
  }

  public void awaitCurrent(SessionWaiter waiter) {
    leases.reads.await(waiter);
  }

  /** The operator accepts old answers from this server, for as long as it reaches no quorum. */
  public void answerWithoutLeases() {
    leases.waive();
  }

  /** Whether it does so now. Nothing that it wrote could be saved. */
  public boolean answersWithoutLeases() {
    return leases.isWaived();
  }

  /** Whether it has reached too few of its site for a while, and so can acknowledge nothing. */
  public boolean lacksQuorum() {
    return !watch.refusal().isEmpty();
  }

  public void abandon() {
    leases.reads.abandon();
    leases.answers.abandon();
    doubts.answers.abandon();
  }

  public SiteStatus status() {
    return new SiteStatus(
        offSite.savesInTwoSites(),
        offSite.isCutOff(),
        offSite.refusesWrites(),
        offSite.usn(),
        watch.missing(),
        watch.isIsolated(),
        leases.reads.isBehind(),
        leases.members(),
        watch.refusal());
  }
}
