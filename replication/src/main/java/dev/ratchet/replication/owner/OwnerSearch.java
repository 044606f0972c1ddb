package dev.ratchet.replication.owner;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.OwnerClaims;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.wire.Message.OwnerAsk;
import dev.ratchet.replication.wire.Message.OwnerReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the server that is ready for the owner's requests, and answers other servers that look for
 * it. The server with the standing claim is asked first. If it is unable, the voters are asked in
 * turn, and the first that also finds it so takes over. Nothing here bears on safety.
 */
final class OwnerSearch {
  /**
   * The server that is ready, or is waited for.
   *
   * @param uptime what its own clock has reached by now, if it is another server
   */
  record Result(Readiness readiness, String address, long uptime) {}

  private record Target(String address, boolean takeOver) {}

  private record Owed(Peer peer, OwnerAsk ask) {}

  /** What is known of one server's readiness. */
  private final class Probe {
    final long since = self.now();
    long lookedAt;
    @Nullable Peer asked;
    long question;
    @Nullable OwnerReply reply;
    long repliedAt;
  }

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final Candidacy candidacy;
  private final Map<Target, Probe> probes = new LinkedHashMap<>();
  private final List<Owed> owed = new ArrayList<>();
  private OwnerClaims.@Nullable Claim holder;
  private long lastQuestion;

  OwnerSearch(LocalRun self, Ledger ledger, Peers peers, Candidacy candidacy) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    this.candidacy = candidacy;
  }

  void received(Peer peer, OwnerAsk ask) {
    owed.add(new Owed(peer, ask));
  }

  void received(Peer peer, OwnerReply reply) {
    for (Probe probe : probes.values()) {
      if (peer.equals(probe.asked) && probe.question == reply.question()) {
        probe.question = 0;
        probe.reply = reply;
        probe.repliedAt = self.now();
      }
    }
  }

  /** A server that had said it was ready has turned a request away. */
  void forget(String address) {
    probes.keySet().removeIf(target -> target.address.equals(address));
  }

  void advance() {
    OwnerClaims.Claim standing = ledger.ownerClaims().standing();
    if (standing == null ? holder != null : !standing.equals(holder)) {
      holder = standing;
      probes.clear();
    }
    if (!probes.isEmpty() || !owed.isEmpty()) {
      probes
          .values()
          .removeIf(probe -> self.now() - probe.lookedAt > self.timing().owner().fresh());
      owed.removeIf(each -> each.peer.isClosed() || reply(each.peer, each.ask));
    }
  }

  /** The caller must ask again in each turn, for as long as it waits. */
  Result find() {
    List<Target> targets = new ArrayList<>();
    String holding = holder == null ? "" : holder.address();
    if (holder != null) {
      targets.add(new Target(holding, false));
    }
    for (String voter : ledger.roster().present(ledger.electorate().voters())) {
      if (!voter.equals(holding)) {
        targets.add(new Target(voter, true));
      }
    }
    for (Target target : targets) {
      Readiness readiness = readiness(target);
      if (readiness == Readiness.PENDING && !isSelf(target) && !peers.isInReach(target.address)) {
        // Dials that a cut swallows must not wait for each other.
        targets.forEach(this::dial);
      }
      if (readiness != Readiness.UNABLE) {
        long uptime =
            probes.get(target) instanceof Probe probe && probe.reply instanceof OwnerReply reply
                ? reply.uptime() + self.now() - probe.repliedAt
                : 0;
        return new Result(readiness, target.address, uptime);
      }
    }
    return new Result(Readiness.UNABLE, "", 0);
  }

  /** Whether a search that has come to this lacks a line, and not just an answer. */
  boolean isCutOff(Result found) {
    boolean holderIsHeard =
        holder != null
            && holder.address().equals(found.address())
            && peers.isInReach(found.address());
    if (found.readiness() == Readiness.READY || holderIsHeard) {
      return false;
    }
    Electorate electorate = ledger.electorate();
    if (!(electorate.settled() instanceof Stamp base)) {
      return true;
    }
    Set<String> voters = electorate.members(base);
    voters.removeIf(voter -> !isInReach(voter));
    if (!electorate.isMajority(base, voters)) {
      return true;
    }
    // Voters that could take over, and do not, still hear the holder.
    voters.removeIf(voter -> !canVote(voter));
    return electorate.isMajority(base, voters)
        && found.readiness() == Readiness.UNABLE
        && holder != null
        && !isInReach(holder.address());
  }

  /** Whether a voter is there to take over from a server that lags. */
  boolean hasFitVoter() {
    return ledger.roster().present(ledger.electorate().voters()).stream()
        .anyMatch(voter ->
            voter.equals(self.address())
                ? peers.isFit()
                : peers.find(voter) instanceof Peer peer && peer.isFit());
  }

  private boolean canVote(String voter) {
    return voter.equals(self.address())
        ? self.isVouched()
        : peers.find(voter) instanceof Peer peer && peer.isServing() && peer.isVouched();
  }

  private boolean isInReach(String address) {
    return address.equals(self.address()) || peers.isInReach(address);
  }

  private boolean reply(Peer peer, OwnerAsk ask) {
    Readiness readiness = ownReadiness(ask.takeOver());
    if (readiness != Readiness.PENDING) {
      peer.outbound().hurry();
      peer.send(
          new OwnerReply(
              ask.question(), readiness == Readiness.READY, ledger.lastUsn(), self.now()));
    }
    return readiness != Readiness.PENDING;
  }

  private Readiness ownReadiness(boolean takeOver) {
    if (holder == null) {
      return takeOver ? candidacy.seek() : Readiness.UNABLE;
    } else if (holder.address().equals(self.address())) {
      return candidacy.seek();
    } else if (!takeOver) {
      return Readiness.UNABLE;
    }
    return switch (readiness(new Target(holder.address(), false))) {
      case READY -> Readiness.UNABLE;
      case PENDING -> Readiness.PENDING;
      case UNABLE -> candidacy.seek();
    };
  }

  private Readiness readiness(Target target) {
    if (isSelf(target)) {
      return ownReadiness(target.takeOver);
    }
    Probe probe = dial(target);
    Peer peer = peers.find(target.address);
    if (peer == null) {
      boolean late =
          peers.hasFailed(target.address)
              || self.now() - probe.since > self.timing().owner().dial();
      return late ? Readiness.UNABLE : Readiness.PENDING;
    } else if (!peer.isServing() || (peer.lags() && hasFitVoter())) {
      return Readiness.UNABLE;
    }
    boolean newLink = !peer.equals(probe.asked);
    if (newLink
        || (probe.question == 0 && self.now() - probe.repliedAt >= self.timing().owner().probe())) {
      probe.reply = newLink ? null : probe.reply;
      probe.asked = peer;
      probe.question = ++lastQuestion;
      peer.send(new OwnerAsk(probe.question, target.takeOver));
    }
    if (!(probe.reply instanceof OwnerReply reply)) {
      return Readiness.PENDING;
    } else if (reply.ready()) {
      return self.now() - probe.repliedAt < self.timing().owner().fresh()
          ? Readiness.READY
          : Readiness.PENDING;
    }
    // Its journal may name a newer owner.
    var _ = peer.inbound().need(reply.lastUsn());
    return Readiness.UNABLE;
  }

  private Probe dial(Target target) {
    Probe probe = probes.computeIfAbsent(target, _ -> new Probe());
    probe.lookedAt = self.now();
    var _ = peers.reach(target.address);
    return probe;
  }

  private boolean isSelf(Target target) {
    return target.address.equals(self.address());
  }
}
