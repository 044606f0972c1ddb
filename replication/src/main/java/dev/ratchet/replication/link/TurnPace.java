package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import java.util.List;

/**
 * Notices that this server loses far more time than its peers do, for want of a processor or to
 * lost packets. Only the server itself can tell, since no mate gets a change before a slow root
 * does. It compares, because servers that all stall have nobody better to turn to.
 */
final class TurnPace {
  /** A turn that begins later than this has stalled. */
  private static final long STALL_MILLIS = 8;

  /** A server that loses no more than this share of a period is never far behind. */
  static final int HARMLESS_PERCENT = 5;

  /** One that loses more than this is far slower for its own clients, with a lease or without. */
  private static final int FELT_PERCENT = 25;

  private final LocalRun self;
  private final Peers peers;
  private final MemberLists lists;
  private final Echoes echoes;
  private final Lag lag = new Lag();
  private final Lag felt = Lag.forClients();
  private long periodAt;
  private long stalledMillis;
  private int percent;
  private boolean losesPackets;
  private boolean blamesNetwork;

  TurnPace(LocalRun self, Peers peers, MemberLists lists, Echoes echoes) {
    this.self = self;
    this.peers = peers;
    this.lists = lists;
    this.echoes = echoes;
    periodAt = self.now();
  }

  /** Called on every turn. A server that nobody needs is not found to lag. */
  void advance(boolean needed) {
    stalledMillis += self.overdueMillis() > STALL_MILLIS ? self.overdueMillis() : 0;
    long millis = self.now() - periodAt;
    if (millis < Lag.PERIOD_MILLIS) {
      return;
    }
    Echoes.Period network = echoes.endPeriod();
    long lost = Math.min(millis, Math.max(stalledMillis, network.lateMillis()));
    percent = self.isServing() ? (int) (100 * lost / millis) : 0;
    boolean byNetwork = Lag.isFarBelow(stalledMillis, network.lateMillis());
    losesPackets = byNetwork && 100 * network.lateMillis() > HARMLESS_PERCENT * millis;
    blamesNetwork = lag.lags() ? blamesNetwork : byNetwork;
    // A server that hears nobody may as well be cut off, which says nothing of its pace.
    if (!byNetwork || network.heardAny()) {
      boolean farBehind = (needed || lag.lags()) && isFarBehind();
      lag.endPeriod(farBehind);
      felt.endPeriod(farBehind && percent > FELT_PERCENT);
    }
    periodAt = self.now();
    stalledMillis = 0;
  }

  private boolean isFarBehind() {
    if (percent <= HARMLESS_PERCENT || self.ageMillis() < self.patience().warmUp()) {
      return false;
    }
    // Idle clones would make all members look slow. A small site compares with other sites too.
    boolean small = lists.members().size() < Tempo.SMALL_SITE;
    List<Integer> others =
        peers.all().stream()
            .filter(peer -> peer.isLocal() ? lists.members().contains(peer.address()) : small)
            .filter(Peer::saidServing)
            .map(Peer::lostPercent)
            .sorted()
            .toList();
    if (others.size() < 2) {
      return false;
    }
    int usual = others.get(others.size() / 2);
    return Lag.isFarBelow(small ? Math.max(usual, matePercent()) : usual, percent)
        || Lag.isFarBelow(100 - percent, 100 - usual);
  }

  /** Two mates that are equally busy must not both lag for the sake of idle sites. */
  private int matePercent() {
    return peers.all().stream()
        .filter(peer -> peer.saidServing() && lists.members().contains(peer.address()))
        .mapToInt(Peer::lostPercent)
        .max()
        .orElse(0);
  }

  /** The share of the last period that it lost. */
  int percent() {
    return percent;
  }

  /** Whether the network held it up in the last period, however its peers fared. */
  boolean losesPackets() {
    return losesPackets;
  }

  boolean lags() {
    return lag.lags();
  }

  boolean keepsClientsWaiting() {
    return felt.lags();
  }

  /** Whether it lags by its links, and not by its processor. */
  boolean blamesNetwork() {
    return blamesNetwork;
  }
}
