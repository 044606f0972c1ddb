package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control.Presence;
import dev.ratchet.replication.record.Control.Proposal;
import dev.ratchet.replication.record.Control.Settlement;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Founds, grows and heals the voter set. The first serving voter takes the initiative; that only
 * avoids needless proposals, and two that both think they are first break no promise.
 *
 * <p>But across a broken line between two sites each would drop the other's voters, and neither
 * would then reach a majority of both proposals. So such voters hear of each other through a third
 * site, and stay.
 */
public final class Voters {
  private static final int SIGNS_PER_PATIENCE = 4;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Electorate electorate;
  private final VoterChoice choice;
  private final Map<String, Long> silentSince = new HashMap<>();
  private final Map<String, Position> lastSigns = new HashMap<>();
  private @Nullable Stamp proposal;
  private @Nullable Ballot ballot;
  private @Nullable OutsideVoters outside;
  private long settleAtUsn;
  private long seenRevision;
  private long quietSince;
  private long signedAt;
  private boolean reachedAnotherSite;

  public Voters(LocalRun self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    electorate = log.ledger().electorate();
    choice = new VoterChoice(self, log.ledger().roster(), peers);
  }

  /** There is no set of one: the founder writes itself and its first visitor, before answering. */
  public void greeted(Peer peer) {
    // Safety rules: no-lone-voter, found-once.
    Identity identity = self.identity();
    if (identity.founder()
        && !identity.suspect()
        && electorate.settled() == null
        && !peer.hello().knowsVoters()) {
      self.host().spendTicket();
      settle(log.originate(1, new Proposal(List.of(self.address(), peer.address()))));
    }
  }

  /** Drives this server's open proposal, if it has one. */
  public void advance() {
    // Safety rule: settle-after-majorities.

    if (ballot != null && outside != null && outside.agree() && ballot.passed()) {
      ballot = null;
      settleAtUsn = log.lastUsn();
      log.hurryToWitnesses();
    } else if (ballot != null && ballot.isOutdated()) {
      ballot = null;
      proposal = null;
    }
    if (proposal != null && ballot == null && applier.appliedUsn() >= settleAtUsn) {
      settle(proposal);
      proposal = null;
    }
  }

  private void settle(Stamp stamp) {
    log.originate(0, new Settlement(stamp));
    self.note(Notice.VOTERS, "the voters are now " + String.join(", ", electorate.voters()));
  }

  /** Proposes a better set if there is one. Returns whether this server leads a majority. */
  public boolean review() {
    Stamp base = electorate.settled();
    List<String> present = log.ledger().roster().present(electorate.voters());
    if (base == null || !(present.isEmpty() || present.contains(self.address()))) {
      silentSince.clear();
      return false;
    }
    if (seenRevision != electorate.revision()) {
      seenRevision = electorate.revision();
      quietSince = self.now();
    }
    Set<String> serving = serving(electorate.members(base));
    signIfMissed(serving);
    for (String voter : present.subList(0, Math.max(0, present.indexOf(self.address())))) {
      if (serving.contains(voter) || peers.isUndecided(voter)) {
        return false;
      }
    }
    boolean quiet = self.now() - quietSince >= self.timing().voters().phase();
    boolean leads = electorate.isMajority(base, serving);
    if (proposal == null
        && (self.isVouched() || present.isEmpty())
        && leads
        && (quiet || !electorate.hasOpenProposal())) {
      // Safety rule: expired-is-voted-out.
      List<String> staying = log.ledger().roster().staying(present);
      List<String> healthy = new ArrayList<>(staying);
      healthy.removeIf(this::isLongSilent);
      // A silent clone has most likely been discarded, so the set may shrink for it.
      staying.removeIf(voter -> !healthy.contains(voter) && isClone(voter));
      List<String> chosen = choice.choose(staying, healthy, quiet);
      if (chosen.size() >= 2
          && OutsideVoters.areAmong(serving, log.ledger(), base)
          && (electorate.hasOpenProposal()
              || !VoterChoice.sameMembers(chosen, electorate.voters()))) {
        propose(chosen);
      }
    }
    return leads;
  }

  private void propose(List<String> voters) {
    ForgottenVotes.holdIfHalfWereRemoved(self, log);
    proposal = log.originate(electorate.nextVersion(), new Proposal(List.copyOf(voters)));
    ballot = new Ballot(self, log.ledger(), applier, peers, proposal.originUsn(), Proof.VOUCHED);
    outside = new OutsideVoters(self, log.ledger(), peers, proposal.originUsn());
    self.again();
  }

  private boolean isClone(String voter) {
    return log.ledger().roster().entry(voter) instanceof ServerEntry entry && entry.cloned();
  }

  private Set<String> serving(Set<String> members) {
    Set<String> serving = new HashSet<>(Set.of(self.address()));
    silentSince.keySet().retainAll(members);
    lastSigns.keySet().retainAll(members);
    for (String voter : members) {
      Peer peer = peers.reach(voter);
      if (peer != null && peer.isServing()) {
        serving.add(voter);
      }
      if (takeSign(voter) || serving.contains(voter)) {
        silentSince.remove(voter);
      } else {
        silentSince.putIfAbsent(voter, peers.clock().awake());
      }
    }
    return serving;
  }

  private boolean isLongSilent(String voter) {
    long now = peers.clock().awake();
    return now - silentSince.getOrDefault(voter, now) > self.tuning().voterPatienceMillis();
  }

  /** Whether a new presence of that voter has come, by any way. */
  private boolean takeSign(String voter) {
    return log.ledger().roster().entry(voter) instanceof ServerEntry entry
        && log.ledger().lastPresence(entry.invocationId()) instanceof Position sign
        && !sign.equals(lastSigns.put(voter, sign));
  }

  /**
   * A voter that this one does not hear may be missing this one too. If it is, it gives signs
   * itself, so none go on for one that has been silent too long.
   */
  private void signIfMissed(Set<String> serving) {
    Set<String> sitesInReach = new HashSet<>();
    serving.forEach(voter -> sitesInReach.add(choice.siteOf(voter)));
    if (!reachedAnotherSite && sitesInReach.size() > 1) {
      // No sign could come before, so the silence so far says nothing.
      silentSince.replaceAll((_, _) -> peers.clock().awake());
    }
    reachedAnotherSite = sitesInReach.size() > 1;
    boolean missed =
        reachedAnotherSite
            && log.ledger().roster().present(electorate.voters()).stream()
                .anyMatch(
                    voter -> !sitesInReach.contains(choice.siteOf(voter)) && !isLongSilent(voter));
    if (!missed) {
      signedAt = self.now();
    } else if (self.now() - signedAt > self.tuning().voterPatienceMillis() / SIGNS_PER_PATIENCE) {
      signedAt = self.now();
      log.originate(0, new Presence(self.invocationId()));
    }
  }
}
