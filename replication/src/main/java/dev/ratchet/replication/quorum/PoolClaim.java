package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control.Claim;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One bid for pools. Each is granted once the ballot has passed and its keepers have answered. */
final class PoolClaim {
  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final Stamp base;
  private final boolean far;
  private final List<Integer> undecided;
  private final Ballot ballot;
  private final Poll keepers;
  private final Set<String> awaited = new LinkedHashSet<>();
  private boolean passed;
  private long passedAt;
  private long heldUntil;
  private long judgedRevision = -1;
  private int judgedAnswers = -1;

  /** {@code far} says that the pools are from the far window. */
  PoolClaim(
      LocalRun self,
      Log log,
      Applier applier,
      Peers peers,
      Collection<Integer> pools,
      boolean far,
      BooleanSupplier nobodyWaits) {
    this.far = far;
    this.self = self;
    this.peers = peers;
    ledger = log.ledger();
    base = Objects.requireNonNull(ledger.electorate().settled());
    undecided = new ArrayList<>(pools);
    long usn = log.originate(0, new Claim(List.copyOf(pools))).originUsn();
    ballot = new Ballot(self, ledger, applier, peers, usn, Proof.SHOWN).patientWhile(nobodyWaits);
    keepers = new Poll(peers, usn, Proof.DURABLE).patientWhile(nobodyWaits);
    findAwaited(Set.of(self.address()));
  }

  /**
   * Advances the claim, and returns the pools that have become this run's own since the last call.
   */
  List<Integer> takeGranted() {
    Set<String> holders = new HashSet<>(keepers.ask(awaited).keySet());
    holders.add(self.address());
    if (!passed) {
      passed = ballot.passed();
      passedAt = self.now();
    }
    if (!passed || isHeld()) {
      heldUntil = self.now();
      return List.of();
    }
    long revision = ledger.electorate().revision() + ledger.roster().revision();
    if (holders.size() == judgedAnswers && revision == judgedRevision) {
      return List.of();
    }
    judgedAnswers = holders.size();
    judgedRevision = revision;
    List<List<String>> sets = ledger.electorate().sets(base);
    List<Integer> decided =
        undecided.stream().filter(pool -> holders.containsAll(PoolKeepers.of(pool, sets))).toList();
    undecided.removeAll(Set.copyOf(decided));
    findAwaited(holders);
    // Safety rule: pool-by-majority.
    return decided.stream().filter(pool -> !ledger.claims().isContested(pool)).toList();
  }

  private void findAwaited(Set<String> holders) {
    List<List<String>> sets = ledger.electorate().sets(base);
    awaited.clear();
    undecided.forEach(pool -> awaited.addAll(PoolKeepers.of(pool, sets)));
    awaited.removeAll(holders);
  }

  /** Whether it will bring no more pools, so that the next claim may begin. */
  boolean isOver() {
    if (!passed) {
      return ballot.isOutdated();
    }
    boolean mayAnswer =
        awaited.stream()
            .anyMatch(keeper -> peers.find(keeper) instanceof Peer peer && peer.isServing());
    return undecided.isEmpty()
        || self.reached(
            heldUntil
                + (mayAnswer
                    ? self.timing().voters().slowKeeper()
                    : self.timing().voters().absentKeeper()));
  }

  boolean heardMajority() {
    return ballot.heardMajority();
  }

  /** Whether no pool can be expected soon. */
  boolean lacksVoters() {
    return !passed && ballot.lacksVoters();
  }

  /** Whether forgotten votes have held it up for longer than servers take to answer. */
  boolean isStuck() {
    return passed && isHeld() && self.reached(passedAt + self.timing().voters().retry());
  }

  private boolean isHeld() {
    return far ? ForgottenVotes.mayHaveRivals(ledger) : ForgottenVotes.mayExist(ledger);
  }
}
