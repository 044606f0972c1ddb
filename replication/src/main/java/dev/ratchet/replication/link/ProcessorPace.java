package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.Stalls;
import java.util.List;

/**
 * Notices that this server is kept from running far more than its mates are, so that they pass
 * nothing through it. Only the server itself can tell, since no mate gets a change before a slow
 * root does. It compares, because servers that all stall have nobody better to turn to.
 */
final class ProcessorPace {
  private static final long PERIOD_MILLIS = 1000;

  /** A turn that begins later than this has stalled. */
  private static final long STALL_MILLIS = 8;

  /** In a bad period stalls take over this share, and several times the usual one of its mates. */
  private static final int BAD_PERCENT = 5;

  private static final int TIMES_THE_USUAL = 4;

  /** So many periods in a row decide. A server that has shed its roles may stall less for that. */
  private static final int PERIODS_TO_LEAVE = 3;

  private static final int PERIODS_TO_RETURN = 10;

  private final LocalRun self;
  private final Peers peers;
  private final MemberLists lists;
  private Stalls told = Stalls.NONE;
  private long periodAt;
  private long stalledMillis;
  private int contraryPeriods;

  ProcessorPace(LocalRun self, Ledger ledger, Peers peers) {
    lists = ledger.siteLists().of(self.settings().site());
    this.self = self;
    this.peers = peers;
    periodAt = self.now();
  }

  /** Called on every turn. */
  void advance() {
    stalledMillis += self.overdueMillis() > STALL_MILLIS ? self.overdueMillis() : 0;
    if (self.now() - periodAt >= PERIOD_MILLIS) {
      boolean matters = self.isServing() && peers.isBusy();
      endPeriod(matters ? (int) (100 * stalledMillis / (self.now() - periodAt)) : 0);
      periodAt = self.now();
      stalledMillis = 0;
    }
  }

  private void endPeriod(int percent) {
    contraryPeriods = isBad(percent) == told.starved() ? 0 : contraryPeriods + 1;
    boolean starved = told.starved();
    if (contraryPeriods == (starved ? PERIODS_TO_RETURN : PERIODS_TO_LEAVE)) {
      contraryPeriods = 0;
      starved = !starved;
      self.setStarved(starved);
      if (starved) {
        self.note(
            Notice.SITE_APART,
            "this server is short of processor time, so the others go on without it");
      } else {
        self.note(Notice.SITE_WHOLE, "this server has enough processor time again");
      }
    }
    Stalls stalls = new Stalls(percent, starved);
    if (starved || !stalls.equals(told)) {
      peers.all().stream()
          .filter(peer -> peer.isLocal() || stalls.starved() || told.starved())
          .forEach(peer -> peer.send(stalls));
    }
    told = stalls;
  }

  private boolean isBad(int percent) {
    if (percent <= BAD_PERCENT || self.ageMillis() < self.patience().warmUp()) {
      return false;
    }
    // Only members count, or idle clones would make all of those look starved.
    List<Integer> mates =
        peers.all().stream()
            .filter(peer -> lists.members().contains(peer.address()) && peer.isServing())
            .map(peer -> peer.stalls().percent())
            .sorted()
            .toList();
    // With one mate, every write needs this server anyway.
    return mates.size() > 1 && percent > TIMES_THE_USUAL * mates.get(mates.size() / 2);
  }
}
