package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells an operator whether this server would open after a revert, by making a suspect's poll now.
 * A server that is frozen or cut off fails to answer that, whatever else it answers.
 */
public final class GateRehearsal {
  /**
   * Whether the gate would open.
   *
   * @param missing the servers that it would wait for
   * @param allReverted whether it would wait because no other server is left to vouch
   */
  public record Verdict(boolean opens, List<String> missing, boolean allReverted) {}

  private record Trial(GatePoll poll, long endsAt, Consumer<Verdict> asker) {}

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final List<Trial> trials = new ArrayList<>();

  GateRehearsal(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
  }

  void begin(Set<String> revertedWith, Consumer<Verdict> asker) {
    Set<String> reverted = new HashSet<>(revertedWith);
    reverted.add(self.address());
    GatePoll poll = new GatePoll(self, ledger, peers, GatePoll.Need.SUSPECT, reverted);
    trials.add(new Trial(poll, self.now() + self.timing().gate().rehearsal(), asker));
  }

  void advance() {
    trials.removeIf(this::finishes);
  }

  private boolean finishes(Trial trial) {
    boolean opens = trial.poll.meetsRule(List.of());
    if (opens || self.now() >= trial.endsAt) {
      trial.asker.accept(new Verdict(opens, trial.poll.missing(), trial.poll.isAllReverted()));
      return true;
    }
    return false;
  }
}
