package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.record.Trust;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Ack;
import dev.ratchet.replication.wire.Message.Ask;
import dev.ratchet.replication.wire.Message.Behind;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.Compare;
import dev.ratchet.replication.wire.Message.Gap;
import dev.ratchet.replication.wire.Message.Heads;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.LayerMessage;
import dev.ratchet.replication.wire.Message.Nearby;
import dev.ratchet.replication.wire.Message.OwnerMessage;
import dev.ratchet.replication.wire.Message.Pull;
import dev.ratchet.replication.wire.Message.Pulse;
import dev.ratchet.replication.wire.Message.Rejection;
import dev.ratchet.replication.wire.Message.Removed;
import dev.ratchet.replication.wire.Message.Reply;
import dev.ratchet.replication.wire.Message.SeedAsk;
import dev.ratchet.replication.wire.Message.SeedReply;
import dev.ratchet.replication.wire.Message.Seen;
import dev.ratchet.replication.wire.Message.SiteMessage;
import dev.ratchet.replication.wire.Message.Stop;
import dev.ratchet.replication.wire.Message.TimeAsk;
import dev.ratchet.replication.wire.Message.TimeReply;
import dev.ratchet.replication.wire.Message.Trimmed;
import dev.ratchet.replication.wire.Message.Want;
import java.util.List;

/** Shares this server among its links: credit for what comes in, slots for what goes out. */
public final class Streams {
  private static final long RETRY_MILLIS = 200;

  private static final long BURST_MILLIS = 10;
  private static final int NEARBY_SUGGESTED = 3;

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Pacing pacing;
  private final Admission admission;
  private final ClockCheck clocks;

  private int turn;

  /** The time up to which bulk streams have spent their byte budget. */
  private double bulkSpentUntil;

  public Streams(LocalRun self, Log log, Applier applier, Peers peers, Pacing pacing) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.pacing = pacing;
    admission = new Admission(self, log, applier, peers, pacing);

    clocks = new ClockCheck(self, log.ledger(), peers);
  }

  /** Tells a new peer what it may need to know about itself. */
  public void welcome(Peer peer) {
    clocks.ask(peer);
    Sighting sighting = log.ledger().sighting(peer.address());
    if (sighting != null) {
      peer.send(new Seen(sighting));
    }
    if (!peer.isServing()) {
      suggestSources(peer);
    }
  }

  /** Handles the messages that concern a link alone, and returns false for any other. */
  public boolean received(Peer peer, Message message) {
    peer.heard(message);
    switch (message) {
      case Hello _, Pulse _, Message.Stalls _, Message.WantBlocks _ -> {}
      case Message.Echo echo -> peers.fitness().received(peer, echo);
      case TimeAsk ask -> clocks.received(peer, ask);
      case Message.ClusterTime time -> clocks.received(peer, time);
      case TimeReply reply -> clocks.received(peer, reply);
      case Want want -> peer.wanted(want);
      case Pull pull -> start(peer, pull);
      case Stop stop -> peer.outbound().received(stop);
      case Ack ack -> {
        clocks.received(peer, ack);
        peer.outbound().received(ack);
      }
      case Changes changes -> peer.inbound().received(changes);

      case Behind behind -> peer.inbound().received(behind);
      case Trimmed trimmed -> peer.inbound().received(trimmed);
      case Ask ask -> peer.questions().received(ask);
      case Reply reply -> peer.questions().received(reply);
      case Removed removed -> peers.membership().received(peer, removed);
      case Message.Readmitted back -> peers.membership().received(back);
      case Rejection rejection ->
          self.note(Notice.ALARM, peer.address() + " rejects this server: " + rejection.reason());
      case Compare _ -> tellHeads(peer);
      case SeedAsk ask -> lendSeedSlot(peer, ask.wanted());
      case SiteMessage _,
          LayerMessage _,
          OwnerMessage _,
          Message.Reopened _,
          Seen _,
          Gap _,
          SeedReply _,
          Nearby _,
          Message.Bulletins _,
          Heads _ -> {
        return false;
      }
    }
    return true;
  }

  /**
   * The heads of a server that waits for its store stand still. The asker would take that for a gap
   * in the tree, and make this server its parent just when it can pass nothing on.
   */
  private void tellHeads(Peer peer) {
    if (!admission.waitsForStore()) {
      List<Position> heads = log.ledger().recentHeads();
      peer.send(new Heads(peer.isLocal() ? heads : log.largeChanges().due(heads, self.now())));
    }
  }

  private void start(Peer peer, Pull pull) {
    peer.outbound().start(pull);
    if (pull.bulk() && !hasSlotFor(peer)) {
      peer.outbound().turnAway(RETRY_MILLIS);
      suggestSources(peer);
    }
  }

  /** The founder's first voter set must be durable before a copy can carry it. */
  private void lendSeedSlot(Peer peer, boolean wanted) {
    peer.holdSeedSlot(false);
    if (wanted) {
      boolean granted =
          log.ledger().electorate().settled() != null && log.mayStream() && hasSlotFor(peer);
      peer.holdSeedSlot(granted);
      peer.send(new SeedReply(granted, self.identity().trust() == Trust.REVERTED));
      if (!granted) {
        suggestSources(peer);
      }
    }
  }

  private void suggestSources(Peer peer) {
    peer.send(
        new Nearby(
            log.ledger().roster().sample(peer.hello().site(), NEARBY_SUGGESTED, self.random())));
  }

  /** A holder that lags keeps nobody out, and one without clients keeps out none that has them. */
  private boolean hasSlotFor(Peer asker) {
    long used =
        peers.all().stream()
            .filter(peer -> peer.outbound().usesSlot() || peer.holdsSeedSlot())
            .filter(peer -> !peer.equals(asker) && peer.isInReach() && !peer.lags())
            .filter(peer -> peer.isPastGate() || !asker.isPastGate())
            .count();
    return used < self.tuning().bulkSlots();
  }

  /**
   * Journals waiting changes as far as credit allows, starting with a different link each turn.
   *
   * @param awaitsList whether nothing can be confirmed before a new witness list counts
   */
  public void admit(boolean awaitsList) {
    List<Peer> active = peers.active();
    turn++;
    admission.measure(awaitsList);
    admit(active, true);
    admit(active, false);
  }

  private void admit(List<Peer> active, boolean inTree) {
    for (int i = 0; i < active.size(); i++) {
      Peer peer = active.get(Math.floorMod(turn + i, active.size()));
      if (peer.isInTree() != inTree) {
        continue;
      }
      while (peer.inbound().hasWaiting() && !awaitsTree(peer) && admission.admits(peer)) {
        long before = log.lastUsn();
        boolean enters = admission.entersSite(peer);
        peer.inbound().admit(pacing);
        if (enters && log.lastUsn() > before) {
          pacing.backlogEntered();
        }
      }
      peer.questions().hurry();
    }
  }

  /**
   * What comes down the tree is confirmed by the tree's next word. The same changes from a ring
   * neighbour would need a trip of their own to the WAN link, so the tree gets a head start.
   */
  private boolean awaitsTree(Peer peer) {
    return pacing.goesByTree()
        && peer.isLocal()
        && !peer.isInTree()
        && peer.inbound().nextIsNewSince(Beat.MILLIS + pacing.pauseMillis());
  }

  /** How many changes may wait to be applied while this server serves. */
  public long tail() {
    return admission.tail();
  }

  /** Composes all that is due on every link. The journal is sealed by now. */
  public void pump() {
    clocks.advance();
    peers.fitness().advance();
    Pulse pulse = peers.nextPulse();
    for (Peer peer : peers.active()) {
      if (!self.isEmpty() && !peer.isEmpty()) {
        peer.inbound().steer();
        peer.inbound().acknowledge(pacing);
        peer.questions().answer(applier);
        if (log.mayStream()) {
          supply(peer.outbound());
        }
      }
      peer.pulse(pulse);
    }
    peers.dropThoseAtRest();
  }

  private void supply(OutboundReplication outbound) {
    if (!outbound.isBulk()) {
      outbound.pump(pacing);

    } else if (self.reached((long) bulkSpentUntil)) {
      double millis = outbound.pump(pacing) * 1000.0 / self.tuning().bulkBytesPerSecond();
      bulkSpentUntil = Math.max(bulkSpentUntil, (double) (self.now() - BURST_MILLIS)) + millis;
    }
  }
}
