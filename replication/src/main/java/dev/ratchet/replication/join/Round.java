package dev.ratchet.replication.join;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.InboundReplication;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One round of the gate: who must answer, and who is merely waited for. */
final class Round {
  private static final long OPTIONAL_MILLIS = 2000;
  private static final long LAST_DIALS_MILLIS = 100;
  private static final long RENEW_MILLIS = 1000;

  /** What a round must bring. */
  enum Need {
    /** All that this address may ever have shown. */
    SUSPECT,
    /** Evidence that the disk is not out of date. */
    PLAIN_START,
    /** Any answer: an earlier round has brought the rest. */
    FRESHNESS
  }

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final Poll poll;
  private final Need need;
  private final StartEvidence evidence;
  private final long startedAt;
  private final long listVersion;
  private final long votersRevision;
  private final Set<String> missing = new LinkedHashSet<>();
  private long renewAt;
  private long dialsEndAt;
  private long searchEndsAt = Long.MAX_VALUE;

  Round(LocalRun self, Ledger ledger, Peers peers, Need need) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    this.need = need;
    evidence = new StartEvidence(self, ledger, peers);
    poll = new Poll(peers, 0, Proof.DURABLE);
    startedAt = self.now();
    renewAt = startedAt + RENEW_MILLIS;
    dialsEndAt = startedAt - self.ageMillis() + OPTIONAL_MILLIS;
    listVersion = ledger.roster().version(self.address());
    votersRevision = ledger.electorate().revision();
  }

  /** Everyone who matters. */
  Set<String> expected() {
    Stamp base = ledger.electorate().settled();
    Set<String> expected = neighbours();
    if (base != null) {
      expected.addAll(ledger.electorate().members(base));
    }
    if (needsEveryone(base)) {
      ledger.roster().active().forEach(entry -> expected.add(entry.address()));
    }
    expected.remove(self.address());
    return expected;
  }

  /** This server's witnesses, and the servers that list it. */
  private Set<String> neighbours() {
    Set<String> neighbours = new LinkedHashSet<>(witnesses());
    for (ServerEntry entry : ledger.roster().active()) {
      if (entry.witnesses().contains(self.address())) {
        neighbours.add(entry.address());
      }
    }
    return neighbours;
  }

  /** One that has expired may still hold the only other copy of what this server showed. */
  private List<String> witnesses() {
    // Safety rule: expired-may-return.
    return owed(ledger.roster().witnessesOf(self.address()));
  }

  /** The servers whose second copy a revert may have taken. */
  private List<String> wards() {
    // Safety rule: witness-asks-wards.
    return owed(List.copyOf(ledger.serverLists().wardsOf(self.address())));
  }

  /** A new clone asks the expired partners of the last one at its address only if they answer. */
  private List<String> owed(List<String> servers) {
    List<String> owed = ledger.roster().present(servers);
    owed.removeIf(
        server -> succeedsClone() && ledger.roster().hasExpired(server) && peers.hasFailed(server));
    return owed;
  }

  private boolean succeedsClone() {
    return self.identity().isNewClone()
        && ledger.roster().entry(self.address()) instanceof ServerEntry last
        && last.cloned();
  }

  /** Asks everyone who matters, and {@code others} too. Returns whether the round is complete. */
  boolean advance(Collection<String> others) {
    // Safety rule: suspect-gate.
    List<String> witnesses = witnesses();
    Stamp base = ledger.electorate().settled();
    Set<String> expected = expected();
    if (self.now() >= renewAt) {
      // The way out may be news: a server declared gone, new voters, or a voter no longer suspect.
      renewAt = self.now() + RENEW_MILLIS;
      poll.renew();
    }
    poll.ask(others);
    Map<String, Poll.Answer> answers = poll.ask(expected);

    missing.clear();
    if (answers.isEmpty()) {
      missing.addAll(expected);
    } else if (need == Need.SUSPECT && base != null) {
      missing.addAll(witnesses);
      askToo(wards());
      if (mayHaveLostSite(witnesses, answers)) {
        boolean returning = ledger.roster().hasExpired(self.address()) && !succeedsClone();
        askToo(ledger.serverLists().remoteWitnessesOf(self.settings().site(), returning));
      }
      if (needsEveryone(base)) {
        missing.addAll(expected);
      }
      for (List<String> voters : ledger.electorate().sets(base)) {
        if (!hasTrustedMajority(voters, answers)) {
          missing.addAll(voters);
        }
      }
      missing.remove(self.address());
      missing.removeAll(answers.keySet());
    }
    if (base == null
        || !hasEvidence(expected, answers)
        || answers.isEmpty()
        || !missing.isEmpty()) {
      return false;
    }
    expected.removeAll(answers.keySet());
    return !isWorthWaitingFor(expected) && !seeksNewVoters(base, answers);
  }

  /**
   * A lost site that had most of the voters may since have replaced the others while they were
   * away. They then know as little as it does, so it asks every server outside that it can reach.
   */
  private boolean seeksNewVoters(Stamp base, Map<String, Poll.Answer> answers) {
    // Safety rule: lost-site-asks-remote.
    if (need != Need.SUSPECT
        || ledger.electorate().sets(base).stream()
            .noneMatch(voters -> isMostlyLocal(voters) && !hasTrustedMajority(voters, answers))) {
      return false;
    }
    searchEndsAt = Math.min(searchEndsAt, self.now() + OPTIONAL_MILLIS);
    Set<String> outside = new LinkedHashSet<>();
    ledger.roster().active().stream()
        .map(ServerEntry::address)
        .filter(this::isRemote)
        .forEach(outside::add);
    peers.all().stream().filter(peer -> !peer.isLocal()).map(Peer::address).forEach(outside::add);
    outside.removeAll(poll.ask(outside).keySet());
    return outside.stream()
            .anyMatch(address -> peers.isUndecided(address) || mayAnswer(peers.find(address)))
        && !self.reached(searchEndsAt);
  }

  private boolean isMostlyLocal(List<String> voters) {
    return 2 * voters.stream().filter(this::isRemote).count() < voters.size();
  }

  private boolean isRemote(String address) {
    return ledger.roster().entry(address) instanceof ServerEntry entry
        && !entry.site().equals(self.settings().site());
  }

  private static boolean mayAnswer(@Nullable Peer peer) {
    return peer != null
        && peer.isInReach()
        && !peer.isEmpty()
        && peer.inbound().state() != InboundReplication.State.BROKEN;
  }

  /** If not, this asks further afield, though not while the usual servers may yet be enough. */
  private boolean hasEvidence(Set<String> expected, Map<String, Poll.Answer> answers) {
    if (need == Need.SUSPECT && !evidence.opensSuspect(answers)) {
      askToo(evidence.forSuspect());
      return false;
    }
    if (need == Need.PLAIN_START && !evidence.opensPlainStart(answers)) {
      poll.renewOpened();
      if (self.reached(startedAt + OPTIONAL_MILLIS)
          || !(evidence.isAtHand() || expected.stream().anyMatch(peers::isUndecided))) {
        askToo(evidence.forPlainStart());
      }
      return false;
    }
    return true;
  }

  /**
   * A server of this site that is not suspect holds all that the site has saved, unless it was down
   * while this server and a witness were lost. Otherwise only the remote witnesses are sure to.
   */
  private boolean mayHaveLostSite(List<String> witnesses, Map<String, Poll.Answer> answers) {
    // Safety rule: lost-site-asks-remote.
    boolean hasMate = false;
    boolean trustsMate = false;
    for (ServerEntry entry : ledger.roster().active()) {
      if (entry.site().equals(self.settings().site()) && !entry.address().equals(self.address())) {
        Poll.Answer answer = answers.get(entry.address());
        hasMate = true;
        trustsMate |= answer != null && !answer.suspect();
      }
    }
    return (hasMate && !trustsMate)
        || witnesses.stream()
            .map(answers::get)
            .anyMatch(answer -> answer != null && answer.suspect());
  }

  private void askToo(List<String> servers) {
    missing.addAll(servers);
    missing.remove(self.address());
    missing.removeAll(poll.ask(servers).keySet());
  }

  private boolean needsEveryone(@Nullable Stamp base) {
    return need == Need.SUSPECT && base != null && lacksOtherVoters(base);
  }

  /**
   * Removals can leave a server as its own majority, and then any server may be its only witness.
   */
  private boolean lacksOtherVoters(Stamp base) {
    for (List<String> voters : ledger.electorate().sets(base)) {
      if (voters.stream().allMatch(self.address()::equals)) {
        return true;
      }
    }
    return false;
  }

  /** A suspect counts neither itself nor other suspects: they may have lost the same vote. */
  private static boolean hasTrustedMajority(List<String> voters, Map<String, Poll.Answer> answers) {
    int trusted = 0;
    for (String voter : voters) {
      Poll.Answer answer = answers.get(voter);
      trusted += answer != null && !answer.suspect() ? 1 : 0;
    }
    return trusted > voters.size() / 2;
  }

  /**
   * A plain start has only these servers to tell it of a silent revert. A suspect has heard a
   * majority, so it waits only for those whose second copy it may have lost, and briefly for a
   * dial.
   */
  private boolean isWorthWaitingFor(Set<String> unanswered) {
    if (self.identity().suspect()) {
      unanswered.retainAll(neighbours());
      dialsEndAt = Math.min(dialsEndAt, self.now() + LAST_DIALS_MILLIS);
    }
    for (String address : unanswered) {
      Peer peer = peers.find(address);
      boolean likely =
          peer == null ? !peers.hasFailed(address) && !self.reached(dialsEndAt) : mayAnswer(peer);
      if (likely && !self.reached(startedAt + OPTIONAL_MILLIS)) {
        return true;
      }
    }
    return false;
  }

  /**
   * For a complete round: the servers that it did not hear, if most voters may have forgotten their
   * votes.
   */
  List<String> unheardAfterLostVoters() {
    // Safety rule: trim-by-majority.
    Map<String, Poll.Answer> answers = poll.ask(List.of());
    List<String> voters = ledger.roster().present(ledger.electorate().voters());
    boolean lost =
        need == Need.SUSPECT
            && !hasTrustedMajority(voters, answers)
            && voters.stream()
                .map(answers::get)
                .anyMatch(answer -> answer != null && answer.suspect());
    return ledger.roster().active().stream()
        .map(ServerEntry::address)
        .filter(address -> lost && !address.equals(self.address()) && !answers.containsKey(address))
        .toList();
  }

  /** Whether the round itself changed who should have been asked. */
  boolean broughtNews() {
    return listVersion != ledger.roster().version(self.address())
        || votersRevision != ledger.electorate().revision();
  }

  long startedAt() {
    return startedAt;
  }

  List<String> missing() {
    return List.copyOf(missing);
  }
}
