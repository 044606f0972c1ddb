package dev.ratchet.replication.join;

import dev.ratchet.replication.catchup.CatchUpPlanner;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.replication.quorum.FormatUpgrade;
import dev.ratchet.replication.quorum.Pools;
import dev.ratchet.replication.record.Control.UnheardList;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.write.Witnesses;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the LDAP port closed until this run holds all that its address may ever have shown, has a
 * witness list that counts, and has its whole journal confirmed and applied.
 */
public final class Gate {
  private static final int FRESH_SHARE_OF_AGE = 4;
  private static final long REPORT_MILLIS = 5000;
  private static final int NEARBY_TRIED = 3;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Witnesses witnesses;
  private final Pools pools;
  private final CatchUpPlanner planner;
  private final Reseed reseed;
  private final RevertCheck reverts;
  private final ArchiveWitness archive;
  private final GateRehearsal rehearsal;
  private final Set<String> strangers = new LinkedHashSet<>();
  private final Opening opening;
  private final Reopening reopening;
  private @Nullable SiteFirst siteFirst;
  private @Nullable GatePoll poll;
  private boolean hasAnswers;
  private boolean readsWanted;
  private boolean lossAccepted;
  private long sitePulledUsn;
  private long freshAt;
  private long followUntil;
  private long openAtUsn = -1;
  private long readsAtUsn = -1;
  private long nextSearchAt;
  private long nextPullAt;
  private long nextReportAt;

  public Gate(
      LocalRun self,
      Log log,
      Applier applier,
      Peers peers,
      Witnesses witnesses,
      Pools pools,
      CatchUpPlanner planner,
      Reseed reseed,
      RevertCheck reverts,
      ArchiveWitness archive) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.witnesses = witnesses;
    this.pools = pools;
    this.planner = planner;
    this.reseed = reseed;
    this.reverts = reverts;
    this.archive = archive;
    if (archive.followsReopen()) {
      peers.membership().fence().accept();
    }
    rehearsal = new GateRehearsal(self, log.ledger(), peers);
    opening = new Opening(self, log, pools);
    reopening = new Reopening(self, log, peers);
    siteFirst = new SiteFirst(self, peers, planner);
    poll = newPoll();
    nextSearchAt = self.now() + self.timing().gate().search();
    nextReportAt = self.now() + REPORT_MILLIS;
    planner.suggest(
        log.ledger().roster().sample(self.settings().site(), NEARBY_TRIED, self.random()));
  }

  public void advance() {
    openForReadsIfWanted();
    if (!hasAnswers && archive.reidentifies()) {
      return;
    }
    if (poll != null && siteFirst != null) {
      Set<String> addresses = others();
      addresses.addAll(poll.expected());
      if (siteFirst.advance(addresses)) {
        siteFirst = null;
        sitePulledUsn = log.lastUsn();
        log.hurry();
        beginPoll();
      }
    } else if (poll != null && poll.advance(others(), lossAccepted) && !awaitsArchive(poll)) {
      boolean good = !poll.broughtNews() && isFresh(poll.startedAt());
      boolean first = !hasAnswers;
      hasAnswers |= good;
      if (good) {
        archive.pass();
        FormatUpgrade.raiseOldDisk(self, log);
        peers.membership().fence().accept();
        if (poll.heardNoWholeDisk()
            || (first && poll.heardNoneRunning() && archive.givesUpWrites())) {
          reopening.write(archive.pools());
        }
        if (first && poll.heardNoneRunning()) {
          reopening.noteOutage(archive.wasOverruledUnheard());
        }
        holdTrimsFor(poll.unheardAfterLostVoters());
        if (poll.hasVotes()) {
          self.vouch();
        }
      }
      freshAt = poll.startedAt();
      nextPullAt = self.now() + self.timing().gate().search();
      poll = null;
      if (!good) {
        beginPoll();
      }
    }
    if (poll == null && self.now() >= nextPullAt) {
      // Nobody follows this server's needs yet, and its voters may have been replaced or declared
      // gone.
      nextPullAt = self.now() + self.timing().gate().search();
      peers.all().forEach(peer -> peer.inbound().refresh());
    }
    if (poll == null && peers.membership().exclusion() == null && witnesses.begin()) {
      // The claim travels with the list. Its second phase waits until this server serves.
      pools.advance(self.disk().hasRoom());
      if (openAtUsn < 0 && self.disk().hasRoom()) {
        reverts.announce();
      }
      if (openAtUsn >= 0 || !pullsLongBacklog()) {
        finish();
      }
    }
    if (self.now() >= nextReportAt && !self.isServing()) {
      nextReportAt = self.now() + Math.max(REPORT_MILLIS, self.ageMillis() / 2);
      self.note(Notice.WAITING, nextStep());
    }
  }

  /**
   * Asked of a poll that is otherwise complete, which then goes on looking for a running server.
   */
  private boolean awaitsArchive(GatePoll complete) {
    boolean awaits = !hasAnswers && archive.objects() && complete.heardNoneRunning();
    if (awaits) {
      complete.lookFurther();
    }
    return awaits;
  }

  /**
   * Servers that are all behind can answer each other in the middle of it. Preparing to open then
   * would send the rest down the live path.
   */
  private boolean pullsLongBacklog() {
    return planner.fetchesLayers()
        || peers.all().stream()
            .anyMatch(peer ->
                peer.isLocal()
                    && peer.inbound().isBulk()
                    && peer.inbound().backlog() >= self.tuning().healBacklog());
  }

  private void holdTrimsFor(List<String> unheard) {
    if (!unheard.isEmpty()) {
      log.originate(0, new UnheardList(self.address(), unheard, List.of()));
    }
  }

  private void finish() {
    if (openAtUsn < 0) {
      openAtUsn = log.lastUsn();
      log.hurryToWitnesses();
      if (!readsWanted) {
        applier.prepareToOpen(openAtUsn);
      }
    }
    long needed = Math.max(openAtUsn, readsAtUsn);
    if (!witnesses.listCounts()
        || applier.confirmedUsn() < needed
        || applier.appliedUsn() < needed
        || !log.hasBegun()
        || !PauseCheck.mayServe(self, log.ledger())) {
      return;
    }
    if (!isFresh(freshAt)) {
      beginPoll();
      return;
    }
    if (self.identity().suspect()) {
      if (!archive.followsReopen()) {
        self.vouch();
      }
      self.save(self.identity().cleared());
    }
    if (self.tokenUnchanged()) {
      if (log.fetchedBack() > 0) {
        self.note(
            Notice.FETCHED_BACK,
            "fetched back " + log.fetchedBack() + " writes of the disk's last run that it lacked");
      }
      self.enter(State.SERVING);
      self.host().endCatchUp();
      self.again();
      openPort();
    }
  }

  /** Called now and then while this server serves. */
  public void review() {
    vouch();
    rehearsal.advance();
  }

  /** Calls back within seconds, unless the run ends first. */
  void rehearse(Set<String> revertedWith, Consumer<GateRehearsal.Verdict> asker) {
    rehearsal.begin(revertedWith, asker);
  }

  /**
   * After a plain start a voter fetches back any votes that it may have lost, while it serves.
   * Until then it votes on neither trims nor voter sets: after a revert that nothing detected, it
   * could let both sides of a partition trim.
   */
  private void vouch() {
    if (self.isVouched() || !log.ledger().electorate().mayVote(self.address())) {
      return;
    }
    if (poll == null) {
      poll = new GatePoll(self, log.ledger(), peers, GatePoll.Need.VOTES, Set.of());
    }
    if (poll.advance(List.of(), false)) {
      if (!poll.broughtNews()) {
        self.vouch();
      }
      poll = null;
    }
  }

  /** Called on every turn of a run that has passed. */
  public void openPort() {
    opening.advance(readsWanted);
  }

  /** The run's state as clients and operators see it. */
  public State state() {
    return opening.isPending() ? State.AT_GATE : self.state();
  }

  /** Once a start has had its answers, later polls only keep it fresh. */
  private GatePoll newPoll() {
    GatePoll.Need first =
        archive.followsReopen()
            ? GatePoll.Need.REOPENED
            : self.identity().suspect() ? GatePoll.Need.SUSPECT : GatePoll.Need.PLAIN_START;
    return new GatePoll(
        self, log.ledger(), peers, hasAnswers ? GatePoll.Need.FRESHNESS : first, Set.of());
  }

  private void beginPoll() {
    poll = newPoll();
    followUntil = hasAnswers ? followUntil : self.now() + self.timing().gate().follow();
    openAtUsn = -1;
    self.again();
  }

  /**
   * Whether this server and the peer should follow each other for now. With both streams open, a
   * question to a voter takes one round trip instead of three. They repeat what the tree delivers,
   * so they end with the first answers to the claim, and do not begin while applying hides the
   * wait.
   */
  public boolean follows(Peer peer) {
    return self.now() < followUntil
        && pools.awaitsVoters()
        && log.lastUsn() - applier.appliedUsn() < self.tuning().bulkBacklog()
        && log.ledger().electorate().mayVote(peer.address());
  }

  /**
   * Where the journal will end. Until the site has been pulled to its tail, more is expected than
   * any peer has announced. What the disk had left to apply and the whole backlog then share one
   * portion of the store, and none of it takes the slower live path.
   */
  public long expectedUsn() {
    boolean pulling = siteFirst != null || log.durableUsn() < sitePulledUsn;
    return pulling && !readsWanted && !planner.fetchesFiles()
        ? Math.max(planner.expectedUsn(), log.lastUsn() + self.tuning().bulkBacklog())
        : planner.expectedUsn();
  }

  private boolean isFresh(long since) {
    return self.now() - since
        < self.timing().gate().fresh() + self.ageMillis() / FRESH_SHARE_OF_AGE;
  }

  /** An old disk may name only servers that are gone, so the search widens while it waits. */
  private Set<String> others() {
    List<ServerEntry> known = log.ledger().roster().active();
    if (self.now() >= nextSearchAt && !known.isEmpty()) {
      nextSearchAt = self.now() + self.timing().gate().search();
      strangers.removeIf(peers::hasFailed);
      if (strangers.size() < NEARBY_TRIED) {
        strangers.add(known.get(self.random().nextInt(known.size())).address());
      }
    }
    Set<String> others = new LinkedHashSet<>(planner.nearby());
    others.addAll(strangers);
    if (known.isEmpty() || self.ageMillis() >= self.timing().gate().search()) {
      others.addAll(peers.seeds());
    }
    for (Peer peer : peers.all()) {
      others.add(peer.address());
    }
    return others;
  }

  /**
   * The operator accepts that reads may be stale, and may show writes that only this disk holds.
   */
  public void openForReads() {
    opening.advance(true);
    if (self.state() == State.AT_GATE && !readsWanted) {
      readsWanted = true;
      readsAtUsn = log.lastUsn();
      applier.prepareToOpen(readsAtUsn);
      self.note(Notice.OPERATOR, "an operator opened this server for reads only");
    }
  }

  /**
   * The operator gives up what only reverted servers held. It counts only if the gate is asking
   * that.
   */
  boolean acceptLoss() {
    lossAccepted |= poll != null && poll.isAllReverted();
    if (lossAccepted) {
      peers.membership().fence().accept();
    }
    if (lossAccepted || (poll != null && poll.looksFurther())) {
      archive.overrule();
    }
    return lossAccepted || archive.givesUpWrites() || reseed.acceptLoss();
  }

  /** Whether it has what the other servers hold, and waits at most for the archive or to open. */
  boolean hasHeardEnough() {
    return hasAnswers || (poll != null && poll.looksFurther());
  }

  /** The pools that the archive has told of. */
  BitSet archivedPools() {
    return archive.pools();
  }

  private void openForReadsIfWanted() {
    if (readsWanted
        && self.state() == State.AT_GATE
        && applier.appliedUsn() >= readsAtUsn
        && log.hasBegun()
        && self.tokenUnchanged()) {
      self.enter(State.READ_ONLY);
      self.host().endCatchUp();
      self.host().serve();
      self.again();
    }
  }

  public boolean hasAnswers() {
    return hasAnswers;
  }

  public List<String> waitingFor() {
    if (self.isEmpty()) {
      return reseed.awaitedWitnesses();
    }
    if (poll != null) {
      return poll.missing();
    }
    if (!witnesses.listCounts()) {
      List<String> voters = log.ledger().roster().present(log.ledger().electorate().voters());
      voters.removeIf(voter -> voter.equals(self.address()) || peers.find(voter) != null);
      return voters;
    }
    return applier.confirmedUsn() < openAtUsn ? witnesses.list() : List.of();
  }

  /** What this server is doing or needs in order to serve, as a sentence. */
  public String nextStep() {
    String exclusion = peers.membership().exclusion();
    if (exclusion != null && !self.isServing()) {
      return exclusion;
    }
    if (self.isEmpty()) {
      return reseed.nextStep();
    }
    if (planner.activity() instanceof String copying) {
      return copying;
    }
    if (peers.membership().fence().refusal() instanceof String refusal) {
      return refusal;
    }
    if (opening.isPending()) {
      return opening.nextStep();
    }
    if (self.isServing() || self.ending() != null) {
      return "";
    }
    if (!self.disk().hasRoom()) {
      return "The disk is nearly full. Free some space.";
    }
    if (log.ledger().electorate().settled() == null && log.ledger().epoch() > 0) {
      return self.identity().founder()
          ? "The whole directory is restored here. Start a second server, with an empty data directory."
          : "Waiting for a server that knows the voters. If no second server has joined since the restore, restore again.";
    }
    if (log.ledger().electorate().settled() == null) {
      return self.identity().founder()
          ? "A server alone neither serves nor writes. Start a second server that joins this one."
          : "Waiting for a server that knows the voters. If no second server ever joined, stop this one and run ratchet init --keep-entries.";
    }
    ReplicaStatus.CatchUp progress = planner.progress();
    List<String> silent = new ArrayList<>(waitingFor());
    silent.removeIf(peers::isInReach);
    if (poll != null && poll.isAllReverted() && !lossAccepted) {
      return "Every server that answers was reverted or runs on a copy of its files, so saved writes may be gone and deleted users may be back. "
          + (silent.isEmpty()
              ? "If any other server has later data, connect it."
              : "If any of "
                  + String.join(", ", silent)
                  + " was not reverted, or may have later data, start or reconnect it.")
          + archive.offer()
          + " To serve what the disks hold now, run: ratchet reopen";
    }
    if (poll != null && poll.looksFurther()) {
      return archive.nextStep(silent);
    }
    if (progress != null && (silent.isEmpty() || siteFirst != null)) {
      return progress.sentence();
    }
    if (progress != null && applier.isInBulk()) {
      return progress.sentence()
          + " It may then need "
          + String.join(", ", silent)
          + ", which it does not reach.";
    }
    if (!silent.isEmpty() && GateRule.mayHaveOlderServers(log.ledger())) {
      return "Waiting for "
          + String.join(", ", silent)
          + ". This disk is from before 0.8.0, so the whole cluster is upgraded at once. Upgrade and start them, or remove any that will never return.";
    }
    if (!silent.isEmpty()) {
      return "Waiting for "
          + String.join(", ", silent)
          + ". Start or reconnect them, or remove any that will never return.";
    }
    if (peers.all().stream().noneMatch(Peer::isInReach)) {
      return "A server alone neither serves nor writes. Start or reconnect a second server; a new one needs an empty data directory and this one among its peers.";
    }
    if (self.settings().refusesWhenCutOff()
        && applier.witnessedUsn() >= openAtUsn
        && applier.confirmedUsn() < openAtUsn) {
      return "Waiting for another site to confirm its last writes. To open without that, run: ratchet save-alone "
          + self.settings().site();
    }
    return "Catching up on the last changes, and waiting for other servers to confirm them.";
  }
}
