package dev.ratchet.replication.join;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Inflow;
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

/** One round of the gate: who must answer, and who is merely waited for. */
final class Round {
  private static final long OPTIONAL_MILLIS = 2000;
  private static final long RENEW_MILLIS = 1000;

  private final Self self;
  private final Ledger ledger;
  private final Peers peers;
  private final Poll poll;
  private final boolean asSuspect;
  private final long startedAt;
  private final long listVersion;
  private final long votersRevision;
  private final Set<String> missing = new LinkedHashSet<>();
  private long renewAt;

  Round(Self self, Ledger ledger, Peers peers, boolean asSuspect) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    this.asSuspect = asSuspect;
    poll = new Poll(peers, 0, Proof.DURABLE);
    startedAt = self.now();
    renewAt = startedAt + RENEW_MILLIS;
    listVersion = ledger.roster().version(self.address());
    votersRevision = ledger.electorate().revision();
  }

  /** Asks everyone who matters, and {@code others} too. Returns whether the round is complete. */
  boolean advance(Collection<String> others) {
    List<String> witnesses = ledger.roster().witnessesOf(self.address());
    Stamp base = ledger.electorate().settled();
    Set<String> expected = new LinkedHashSet<>(witnesses);
    if (base != null) {
      expected.addAll(ledger.electorate().members(base));
    }
    boolean needsEveryone = asSuspect && base != null && lacksOtherVoters(base);
    for (ServerEntry entry : ledger.roster().active()) {
      if (needsEveryone || entry.witnesses().contains(self.address())) {
        expected.add(entry.address());
      }
    }
    expected.remove(self.address());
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
    } else if (asSuspect && base != null) {
      missing.addAll(witnesses);
      if (needsEveryone) {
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
    expected.removeAll(answers.keySet());
    return base != null && !answers.isEmpty() && missing.isEmpty() && !isWorthWaitingFor(expected);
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

  private boolean isWorthWaitingFor(Set<String> unanswered) {
    for (String address : unanswered) {
      Peer peer = peers.find(address);
      boolean likely =
          peer == null
              ? !peers.hasFailed(address) && self.ageMillis() < OPTIONAL_MILLIS
              : peer.isInReach() && !peer.isEmpty() && peer.inflow().state() != Inflow.State.BROKEN;
      if (likely && !self.reached(startedAt + OPTIONAL_MILLIS)) {
        return true;
      }
    }
    return false;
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
