package dev.ratchet.replication.quorum;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.ServerLists;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control.UnheardList;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hold on trims and pools that follows the loss or removal of half the voters. They may have
 * let a server trim what only it still holds, or granted it pools. So nobody else trims or gets a
 * pool from the usual window until every server has been pulled from.
 */
public final class ForgottenVotes {
  private static final int SERVERS_AT_ONCE = 8;
  private static final long REPORT_MILLIS = 600_000;

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private @Nullable Poll poll;
  private long nextReportAt;

  public ForgottenVotes(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
  }

  static boolean mayExist(Ledger ledger) {
    // Safety rules: trim-by-majority, pool-by-majority.
    return ledger.electorate().wasHalfRemoved() || ledger.serverLists().hasUnheard();
  }

  /**
   * After removals, other survivors may have voters of their own, and be granting any pool right
   * now.
   */
  static boolean mayHaveRivals(Ledger ledger) {
    return ledger.electorate().wasHalfRemoved() || ledger.serverLists().isUnheardAfterRemovals();
  }

  /** Comes before a proposal, whose settlement would end the hold that the removals began. */
  static void holdIfHalfWereRemoved(LocalRun self, Log log) {
    if (log.ledger().electorate().wasHalfRemoved()) {
      List<String> everyone =
          log.ledger().roster().active().stream().map(ServerEntry::address).toList();
      log.originate(0, new UnheardList(self.address(), everyone, List.of()));
    }
  }

  /** Called on the voter that leads. */
  public void review() {
    // Safety rule: trim-by-majority.
    ServerLists lists = log.ledger().serverLists();
    if (!lists.hasUnheard()) {
      poll = null;
      return;
    }
    if (poll == null) {
      poll = new Poll(peers, 0, Proof.DURABLE);
      nextReportAt = self.now() + self.tuning().voterPatienceMillis();
    }
    List<String> missing = lists.unheard();
    missing.removeAll(poll.ask(List.of()).keySet());
    missing.remove(self.address());
    if (missing.isEmpty()) {
      log.originate(0, new UnheardList(self.address(), List.of(), lists.unheardStamps()));
      poll = null;
      return;
    }
    poll.ask(missing.subList(0, Math.min(SERVERS_AT_ONCE, missing.size())));
    if (self.now() >= nextReportAt) {
      nextReportAt = self.now() + REPORT_MILLIS;
      self.note(
          Notice.OPERATOR,
          "half of the voters were lost at once, so no journal is trimmed  until these answer or are removed: "
              + String.join(", ", missing));
    }
  }
}
