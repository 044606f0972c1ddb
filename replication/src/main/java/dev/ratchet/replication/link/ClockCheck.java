package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.ClusterClock;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.ClusterTime;
import dev.ratchet.replication.wire.Message.TimeAsk;
import dev.ratchet.replication.wire.Message.TimeReply;
import java.util.ArrayList;
import java.util.List;

/** Feeds the {@link ClusterClock} from the links that there are. It opens none, and keeps none. */
final class ClockCheck {
  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final ClusterClock clock;
  private long askAt;
  private long askedAfterLeaps;
  private long measuredUnder;
  private boolean heard;
  private boolean reportedWrong;
  private boolean reportedUnknown;

  ClockCheck(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    clock = self.clock();
  }

  /** A pause that the uptime hid has put every reading out. */
  void advance() {
    long now = clock.steadyMillis();
    // Safety rule: one-time. A new server hears the clocks before it knows whose count.
    if (heard || (!clock.isMeasured() && measuredUnder != ledger.electorate().revision())) {
      heard = false;
      measuredUnder = ledger.electorate().revision();
      measure(now);
    }
    if (self.now() >= askAt || peers.clock().hasThawed() || clock.leaps() > askedAfterLeaps) {
      askedAfterLeaps = clock.leaps();
      askAt = self.now() + ClusterClock.ASK_MILLIS;
      peers.all().forEach(this::ask);
      report();
    }
  }

  void ask(Peer peer) {
    peer.send(new TimeAsk(clock.steadyMillis()));
  }

  void received(Peer peer, TimeAsk ask) {
    if (clock.held(clock.steadyMillis()) instanceof ClusterClock.Held held) {
      peer.send(
          new ClusterTime(ask.askedAt(), held.serial(), held.leastMillis(), held.mostMillis()));
    }
    peer.send(new TimeReply(ask.askedAt(), self.host().timeMillis()));
  }

  void received(Peer peer, ClusterTime time) {
    clock.heard(
        peer.address(),
        new ClusterClock.Held(time.serial(), time.leastMillis(), time.mostMillis()),
        time.askedAt(),
        clock.steadyMillis(),
        voters());
  }

  void received(Peer peer, TimeReply reply) {
    long now = clock.steadyMillis();
    peer.timed(Math.max(0, now - reply.askedAt()));
    clock.heard(peer.address(), reply.timeMillis(), reply.askedAt(), now);
    heard = true;
  }

  /** Only a peer can show a pause that none of this machine's clocks does. */
  void received(Peer peer, Message.Ack ack) {
    // Safety rule: confirm-with-time.
    clock.notesLeap(peer.address(), ack.timeMillis(), self.now() - clock.slewedMillis());
  }

  private void measure(long now) {
    List<Peer> mates = peers.all().stream().filter(Peer::isLocal).toList();
    List<String> site = new ArrayList<>(List.of(self.address()));
    (mates.isEmpty() ? peers.all() : mates).forEach(peer -> site.add(peer.address()));
    clock.measure(now, voters(), site);
  }

  private List<String> voters() {
    return ledger.roster().present(ledger.electorate().voters());
  }

  private void report() {
    long error = self.host().timeMillis() - clock.millis();
    long limit = ClusterClock.TOLERANCE_MILLIS;
    if (!reportedWrong && clock.isKnown() && Math.abs(error) >= limit) {
      self.note(
          Notice.OPERATOR,
          "this machine's clock is "
              + Math.abs(error)
              + (error > 0 ? " ms ahead of" : " ms behind")
              + " the cluster's time, which this server goes by");
    }
    reportedWrong = clock.isKnown() && Math.abs(error) >= (reportedWrong ? limit / 2 : limit);
    if (!reportedUnknown && !clock.isKnown() && self.isServing()) {
      reportedUnknown = true;
      self.note(
          Notice.OPERATOR,
          "the clocks in reach disagree, and no server in reach knows the cluster's time: writes are refused until the clocks are set right");
    }
  }
}
