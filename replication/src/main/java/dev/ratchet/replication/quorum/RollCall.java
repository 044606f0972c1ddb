package dev.ratchet.replication.quorum;

import dev.ratchet.model.Change;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Waits until every server shows this one's journal, and this one shows all that they held by then.
 * No change can still arrive that was made without knowledge of that journal.
 */
public final class RollCall {
  private static final int SERVERS_AT_ONCE = 8;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Function<Roster, List<String>> roll;
  private final List<SessionWaiter> current = new ArrayList<>();
  private final List<SessionWaiter> next = new ArrayList<>();
  private @Nullable Poll poll;
  private long pulledUsn;

  /** The last change that the owner had checked by the end of the poll, until its fate is known. */
  private @Nullable Stamp intended;

  public RollCall(
      LocalRun self, Log log, Applier applier, Peers peers, Function<Roster, List<String>> roll) {
    this.roll = roll;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  public void await(SessionWaiter waiter) {
    next.add(waiter);
  }

  public void review() {
    // Safety rule: forget-by-all.
    if (poll != null) {
      Set<String> answered = poll.ask(List.of()).keySet();
      Roster roster = log.ledger().roster();
      List<String> missing =
          roll.apply(roster).stream()
              .filter(address -> !address.equals(self.address()) && !answered.contains(address))
              .limit(SERVERS_AT_ONCE)
              .toList();
      poll.ask(roster.present(missing));
      if (missing.isEmpty()) {
        poll = null;
        pulledUsn = log.lastUsn();
        SequencedCollection<Change> open = log.ledger().intents().open();
        intended = open.isEmpty() ? null : open.getLast().stamp();
      }
    } else if (intended instanceof Stamp awaited) {
      if (log.ledger().intents().open().stream().map(Change::stamp).noneMatch(awaited::equals)) {
        intended = null;
        pulledUsn = log.lastUsn();
      }
    } else if (!current.isEmpty()) {
      if (applier.appliedUsn() >= pulledUsn) {
        finish(current, true);
      }
    } else if (!next.isEmpty()) {
      current.addAll(next);
      next.clear();
      poll = new Poll(peers, log.lastUsn(), Proof.SHOWN);
    }
  }

  public void abandon() {
    finish(current, false);
    finish(next, false);
  }

  private static void finish(List<SessionWaiter> waiters, boolean complete) {
    waiters.forEach(waiter -> waiter.finish(complete));
    waiters.clear();
  }
}
