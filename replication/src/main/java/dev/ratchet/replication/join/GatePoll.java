package dev.ratchet.replication.join;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One poll of the gate. It asks the likely servers at once, and further ones as {@link GateRule}
 * misses them. Its timers only add waits.
 */
final class GatePoll {
  /** So many may be asked in each period of a search. Every answer carries a vector. */
  private static final int FEW_SERVERS = 25;

  /** What a poll must bring. */
  enum Need {
    /** All that this address may ever have shown. */
    SUSPECT,
    /** All that the site has saved. */
    PLAIN_START,
    /** The same, from servers that an operator has told to do without the archive's writes. */
    REOPENED,
    /** Every vote that an unseen revert may have taken from this voter. */
    VOTES,
    /** Any answer: an earlier poll has brought the rest. */
    FRESHNESS
  }

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final Poll poll;
  private final Need need;
  private final Set<String> supposedReverted;

  private final long startedAt;
  private final long listVersion;
  private final long votersRevision;
  private final Set<String> missing = new LinkedHashSet<>();
  private boolean noWholeDisk;
  private boolean allReverted;
  private boolean looksFurther;
  private boolean lostMostVoters;
  private boolean hasVotes;
  private long renewAt;
  private long dialsEndAt;

  /** {@code supposedReverted} is empty except in a {@link GateRehearsal}. */
  GatePoll(LocalRun self, Ledger ledger, Peers peers, Need need, Set<String> supposedReverted) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    this.need = need;
    this.supposedReverted = supposedReverted;

    poll = new Poll(peers, 0, Proof.DURABLE);
    startedAt = self.now();
    renewAt = startedAt + self.timing().gate().search();
    dialsEndAt = startedAt - self.ageMillis() + self.patience().gate();
    listVersion = ledger.roster().version(self.address());
    votersRevision = ledger.electorate().revision();
  }

  /** Those that are asked in any case. */
  Set<String> expected() {
    Set<String> expected = neighbours();
    if (ledger.electorate().settled() instanceof Stamp voterSet) {
      expected.addAll(ledger.electorate().members(voterSet));
    }
    expected.remove(self.address());
    return expected;
  }

  /** This server's witnesses, and the servers that list it. */
  private Set<String> neighbours() {
    Set<String> neighbours =
        new LinkedHashSet<>(ledger.serverLists().witnessLists().witnessesOf(self.address()));
    for (ServerEntry entry : ledger.roster().active()) {
      if (entry.witnesses().contains(self.address())) {
        neighbours.add(entry.address());
      }
    }
    return neighbours;
  }

  /**
   * Asks {@code others} too. Returns whether the poll is complete.
   *
   * @param acceptsLoss whether an operator has given up what only reverted servers held
   */
  boolean advance(Collection<String> others, boolean acceptsLoss) {
    return (meetsRule(others) || (allReverted && acceptsLoss)) && !isWorthWaiting();
  }

  /** Advances the poll, and does not wait for answers that the rule can do without. */
  boolean meetsRule(Collection<String> others) {
    if (self.now() >= renewAt) {
      // The way out may be news: a server declared gone, new voters, or a voter no longer suspect.
      int periods = Math.max(1, peers.all().size() / FEW_SERVERS);
      renewAt = self.now() + periods * self.timing().gate().search();
      poll.renew();
    }
    poll.renewOpened();
    Set<String> expected = expected();
    poll.ask(others);
    Map<String, Trust> answers = trustOf(poll.ask(expected));
    missing.clear();
    looksFurther = false;
    if (answers.isEmpty()) {
      missing.addAll(expected);
    }
    if (!(ledger.electorate().settled() instanceof Stamp voterSet)) {
      return false;
    }
    GateRule rule = new GateRule(self, ledger, voterSet, answers);

    switch (need) {
      case SUSPECT -> rule.requireForSuspect();
      case VOTES -> rule.requireForVoter();
      case PLAIN_START -> rule.requireForPlainStart();
      case REOPENED -> rule.requireForReopened();
      case FRESHNESS -> {}
    }
    if (need == Need.SUSPECT || need == Need.PLAIN_START) {
      rule.requireUpgradedCluster();
    }
    boolean met = rule.isMet() && !answers.isEmpty();
    missing.addAll(rule.missing());
    if (met && need == Need.PLAIN_START) {
      rule.requireForVoter();
      hasVotes = rule.isMet();
    }
    lostMostVoters = need == Need.SUSPECT && rule.lostMostVoters();
    Trust own = trustOf(self.address(), self.identity().trust());
    noWholeDisk = met && need == Need.SUSPECT && rule.hasNoWholeDisk(own);
    allReverted = noWholeDisk && rule.isAllReverted(own);
    if (allReverted) {
      missing.addAll(unheard());
    }
    if (!allReverted || searchesEveryone()) {
      poll.ask(missing);
    }
    return met && !allReverted;
  }

  /** Whether every server that has answered was still waiting for its own answers. */
  boolean heardNoneRunning() {
    // Safety rule: archive-is-heard.
    return poll.ask(List.of()).values().stream().noneMatch(it -> it.serving() || it.vouched());
  }

  /** Asks the servers that the rule can do without, for this turn. */
  void lookFurther() {
    looksFurther = true;
    missing.addAll(unheard());
    if (searchesEveryone()) {
      poll.ask(missing);
    }
  }

  boolean looksFurther() {
    return looksFurther;
  }

  /**
   * The voters look for a server that was not reverted, and all others open once a voter has. If
   * all looked at once, each would link to every other.
   */
  private boolean searchesEveryone() {
    return ledger.roster().active().size() <= FEW_SERVERS
        || !supposedReverted.isEmpty()
        || ledger.electorate().mayVote(self.address())
        || self.ageMillis() >= self.timing().gate().everyone();
  }

  private Map<String, Trust> trustOf(Map<String, Poll.Answer> answers) {
    Map<String, Trust> trust = new HashMap<>();
    answers.forEach((address, answer) -> trust.put(address, trustOf(address, answer.trust())));
    return trust;
  }

  private Trust trustOf(String address, Trust stated) {
    return supposedReverted.contains(address) ? Trust.REVERTED : stated;
  }

  /**
   * Servers that were all off together are a group too. If one that stayed up is in reach, they
   * open only after its backlog, however long that takes.
   */
  private boolean ignoresAServingPeer() {
    return need == Need.PLAIN_START
        && poll.ask(List.of()).values().stream().noneMatch(Poll.Answer::serving)
        && peers.all().stream().anyMatch(peer -> peer.isServing() && mayAnswer(peer));
  }

  /**
   * A plain start has only these servers to tell it of a silent revert. A suspect has heard a
   * majority, so it waits only for those whose second copy it may have lost, and briefly for a
   * dial.
   */
  private boolean isWorthWaiting() {
    if (wouldGiveUpAPull()) {
      return true;
    }
    if (ignoresAServingPeer()) {
      return true;
    }
    Set<String> unanswered = expected();
    unanswered.removeAll(poll.ask(List.of()).keySet());
    if (self.identity().suspect()) {
      unanswered.retainAll(neighbours());
      dialsEndAt = Math.min(dialsEndAt, self.now() + self.timing().gate().lastDials());
    }
    for (String address : unanswered) {
      Peer peer = peers.find(address);
      boolean likely =
          peer == null ? !peers.hasFailed(address) && !self.reached(dialsEndAt) : mayAnswer(peer);
      if (likely && !self.reached(startedAt + self.patience().gate())) {
        return true;
      }
    }
    return false;
  }

  /** What this server lacks as it reopens is given up, so it takes all that it is being offered. */
  private boolean wouldGiveUpAPull() {
    Set<String> answered = poll.ask(List.of()).keySet();
    return noWholeDisk
        && peers.all().stream()
            .anyMatch(peer ->
                poll.hasReplied(peer.address())
                    && !answered.contains(peer.address())
                    && mayAnswer(peer)
                    && peer.inbound().state() != InboundReplication.State.TRIMMED);
  }

  private static boolean mayAnswer(Peer peer) {
    return peer.isInReach()
        && !peer.isEmpty()
        && peer.inbound().state() != InboundReplication.State.BROKEN;
  }

  /**
   * Whether the only thing that the poll lacks is an answer from a server that was not reverted.
   */
  boolean isAllReverted() {
    return allReverted;
  }

  /** Whether opening on these answers may give up saved writes. */
  boolean heardNoWholeDisk() {
    return noWholeDisk;
  }

  /** The servers that this poll did not hear, if most voters may have forgotten their votes. */
  List<String> unheardAfterLostVoters() {
    // Safety rule: trim-by-majority.
    return lostMostVoters ? unheard() : List.of();
  }

  private List<String> unheard() {
    Set<String> heard = poll.ask(List.of()).keySet();
    return ledger.roster().active().stream()
        .map(ServerEntry::address)
        .filter(address -> !address.equals(self.address()) && !heard.contains(address))
        .toList();
  }

  /** Whether the poll itself changed who should have been asked. */
  boolean broughtNews() {
    return listVersion != ledger.roster().version(self.address())
        || votersRevision != ledger.electorate().revision();
  }

  /** Whether a plain start has had the answers of {@link Need#VOTES} too. */
  boolean hasVotes() {
    return hasVotes;
  }

  long startedAt() {
    return startedAt;
  }

  List<String> missing() {
    return List.copyOf(missing);
  }
}
