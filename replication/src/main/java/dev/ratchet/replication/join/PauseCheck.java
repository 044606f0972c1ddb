package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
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

  public PauseCheck(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
  }

  /** Called on each turn of a serving run, once what it has pulled is checked for a revert. */
  public void advance() {
    // Safety rule: lone-server-asks-again.
    if (peers.clock().hasSlept()
        && ledger
            .siteLists()
            .of(self.settings().site())
            .members()
            .equals(List.of(self.address()))) {
      poll = new GatePoll(self, ledger, peers, GatePoll.Need.PLAIN_START, Set.of());
    }
    if (poll != null && poll.advance(List.of(), false)) {
      poll = null;
    }
    self.setInDoubt(poll != null);
  }
}
