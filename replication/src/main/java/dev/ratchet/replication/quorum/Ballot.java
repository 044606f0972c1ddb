package dev.ratchet.replication.quorum;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a claim or proposal shown by a majority of the set that was settled when it was written, and
 * of every later proposal. It asks twice: a voter that is reverted after its first answer may have
 * forgotten, and voted for a rival, before the majority was complete.
 */
public final class Ballot {
  private final LocalRun self;
  private final Electorate electorate;
  private final Applier applier;
  private final Peers peers;
  private final Stamp base;
  private final long usn;
  private final Proof proof;
  private final long beganAt;
  private Poll poll;
  private BooleanSupplier nobodyWaits = () -> false;
  private @Nullable Map<String, Poll.Answer> firstAnswers;
  private boolean heardMajority;
  private long giveUpAt;

  public Ballot(LocalRun self, Ledger ledger, Applier applier, Peers peers, long usn, Proof proof) {
    this.proof = proof;
    this.self = self;
    this.applier = applier;
    this.peers = peers;
    this.usn = usn;
    beganAt = self.now();
    electorate = ledger.electorate();
    base = Objects.requireNonNull(electorate.settled());
    poll = new Poll(peers, usn, proof);
  }

  /** See {@link Poll#patientWhile}. */
  Ballot patientWhile(BooleanSupplier condition) {
    nobodyWaits = condition;
    poll.patientWhile(condition);
    return this;
  }

  /** Advances the ballot. Once it has passed, this server holds all that the majorities showed. */
  public boolean passed() {
    // Safety rule: ask-twice.
    Set<String> agreed = new HashSet<>(Set.of(self.address()));
    if (firstAnswers == null) {
      Map<String, Poll.Answer> answers = poll.ask(electorate.members(base));
      agreed.addAll(answers.keySet());
      heardMajority = electorate.isMajority(base, agreed);
      if (self.isServing() && applier.appliedUsn() >= usn && heardMajority) {
        beginPhase(new LinkedHashMap<>(answers));
      }
      return false;
    }
    Map<String, Poll.Answer> second = poll.ask(firstAnswers.keySet());
    firstAnswers.forEach((voter, first) -> {
      Poll.Answer again = second.get(voter);
      if (again != null && again.run().equals(first.run())) {
        agreed.add(voter);
      }
    });
    if (electorate.isMajority(base, agreed)) {
      return true;
    }
    if (second.size() == firstAnswers.size() || self.now() >= giveUpAt) {
      beginPhase(null);
    }
    return false;
  }

  /**
   * Whether newer voters have settled while this ballot made no headway. Its own may be dead by
   * now, and nobody would replace them, so the caller starts afresh.
   */
  public boolean isOutdated() {
    return Objects.requireNonNull(electorate.settled()).beats(base)
        && self.now() - beganAt > self.timing().voters().grace();
  }

  /** Whether the first phase has its majority. The second needs nothing pulled from here. */
  boolean heardMajority() {
    return heardMajority;
  }

  /** Whether too few voters are in reach for this ballot to pass. */
  boolean lacksVoters() {
    Set<String> inReach = electorate.members(base);
    inReach.removeIf(voter -> !voter.equals(self.address()) && !peers.isInReach(voter));
    return !electorate.isMajority(base, inReach)
        && self.reached(beganAt + self.patience().voters());
  }

  private void beginPhase(@Nullable Map<String, Poll.Answer> answers) {
    firstAnswers = answers;
    poll = new Poll(peers, usn, proof).patientWhile(nobodyWaits);
    giveUpAt = self.now() + self.timing().voters().phase();
    self.again();
  }
}
