package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peers;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a site's only member ask again, after a long pause, what it asked at its gate. The pause may
 * be that of a memory snapshot, and no mate's lease would show that another run has served since.
 */
public final class PauseCheck {
  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private @Nullable GatePoll poll;
  private boolean slept;

  public PauseCheck(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
  }

  /**
   * Whether a run may leave its gate. A site's only member waits for as long as the longest pause
   * that goes unchecked, so no earlier run can sleep through its service.
   */
  static boolean mayServe(LocalRun self, Ledger ledger) {
    // Safety rule: lone-server-asks-again.
    return !isOnlyMember(self, ledger)
        || self.reached(self.now() - self.ageMillis() + AwakeClock.SLEEP_MILLIS);
  }

  /** Called on each turn, once what this run has pulled is checked for a revert. */
  public void advance() {
    // Safety rule: lone-server-asks-again.
    slept |= peers.clock().hasSlept();
    if (!self.isServing()) {
      return;
    }
    if (slept && isOnlyMember(self, ledger)) {
      poll = new GatePoll(self, ledger, peers, GatePoll.Need.PLAIN_START, Set.of());
    }
    slept = false;
    if (poll != null && poll.advance(List.of(), false)) {
      poll = null;
    }
    self.setInDoubt(poll != null);
  }

  private static boolean isOnlyMember(LocalRun self, Ledger ledger) {
    return ledger.siteLists().of(self.settings().site()).members().equals(List.of(self.address()));
  }
}
