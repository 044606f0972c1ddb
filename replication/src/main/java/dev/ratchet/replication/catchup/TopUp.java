package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Lag;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.HighestUsns;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.LayersBusy;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the changes that were made during a long fetch to its mount. The first of a chain asks its
 * source once more, and its mates take the further layers from it. If that fails, what has arrived
 * is mounted alone. See journal/a-heal-in-one-mount.md.
 */
final class TopUp {
  /** For an offer, or for more of its files. */
  static final long PATIENCE_MILLIS = 2000;

  private static final int TRIES = 3;

  private final LocalRun self;
  private final Log log;
  private final Vector vector;
  private final Peers peers;
  private final Layers layers;
  private final SiteFetches site;
  private final LayerSupply supply;
  private final Loan loan;
  private final Peer firstSource;

  /** All that has arrived, as one offer, and what it adds. */
  private LayerOffer whole;

  private Mount gain;

  /** The further layers, from when they are offered. */
  private @Nullable LayerOffer further;

  private boolean wasReadied;
  private boolean wasAwaited;
  private int failures;
  private long arrivedBytes;
  private long movedAt;

  /** Begins as the files of that offer have arrived. */
  TopUp(
      LocalRun self,
      Log log,
      Peers peers,
      Layers layers,
      SiteFetches site,
      LayerSupply supply,
      LongSupplier tickets,
      LayerFetch.Taken first) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.layers = layers;
    this.site = site;
    this.supply = supply;
    loan = new Loan(tickets);
    vector = log.ledger().vector();
    firstSource = first.from();
    whole = first.offer();
    gain = first.gain();
  }

  LayerOffer whole() {
    return whole;
  }

  Mount gain() {
    return gain;
  }

  /** The further layers that are here or on their way, as an offer of their own. */
  @Nullable LayerOffer further() {
    return further;
  }

  /** Where the mount will end, if all goes well. */
  Position end() {
    return further == null ? whole.end() : further.end();
  }

  /** Whether the mount is to wait. */
  boolean isPending() {
    return loan.source() != null || (isAllowed() && site.announces(this::hasLater));
  }

  private boolean isAllowed() {
    return failures < TRIES;
  }

  private boolean hasLater(Peer mate) {
    return (mate.equals(firstSource) || (self.isServing() && mate.isServing()))
        && site.endsLater(mate, whole.end());
  }

  /**
   * Called on every turn. It looks for more as the store is first ready, and sooner if a quorum of
   * its mates is.
   */
  void advance(boolean readied, boolean awaited) {
    if (loan.source() instanceof Peer source) {
      watch(source);
    } else if (isPending()) {
      if (site.endOfChain(this::hasLater) instanceof Peer relay) {
        ask(relay);
      }
    } else if (!wasReadied && (readied || (awaited && !wasAwaited))) {
      wasReadied = readied;
      wasAwaited = true;
      Peer ahead = self.isServing() ? site.goneAhead().orElse(firstSource) : firstSource;
      if (isAllowed() && hasMore(ahead)) {
        ask(ahead);
        layers.dial(ahead.address());
      }
    }
  }

  /** A USN is a count. A mate that has mounted also holds what only this site has. */
  private boolean hasMore(Peer peer) {
    long reached =
        whole.end().run().equals(peer.run()) ? whole.end().usn() : log.lastUsn() + gain.count();
    return CatchUpPlanner.isAhead(peer)
        && peer.durableUsn() - reached >= self.tuning().bulkBacklog();
  }

  private HighestUsns held() {
    HighestUsns held = new HighestUsns();
    heads().forEach(head -> held.raise(head.run(), head.usn()));
    return held;
  }

  private List<Position> heads() {
    Stream<Position> fetched =
        whole.heads().stream().map(head -> new Position(head.origin(), head.usn()));
    return Stream.concat(
            vector.headsSince(0).stream(), fetched.filter(it -> it.usn() > vector.head(it.run())))
        .toList();
  }

  private void ask(Peer peer) {
    layers.cancelFetch();
    further = null;
    arrivedBytes = 0;
    movedAt = peers.clock().awake();
    loan.ask(peer, heads());
  }

  private void watch(Peer from) {
    peers.reach(from.address());
    if (layers.intake().bytes() > arrivedBytes) {
      arrivedBytes = layers.intake().bytes();
      movedAt = peers.clock().awake();
    }
    if (from.isClosed() || peers.clock().reached(movedAt + PATIENCE_MILLIS)) {
      fail(from);
    }
  }

  void received(Peer peer, LayersBusy busy) {
    if (loan.isAnsweredBy(peer, busy.question())) {
      peer.inbound().postpone(self.now() + LayerFetch.BUSY_MILLIS);
      cancel();
    }
  }

  void received(Peer peer, LayerReply reply) {
    if (!loan.isAnsweredBy(peer, reply.question())) {
      return;
    }
    HighestUsns held = held();
    LayerOffer offer = reply.offer() == null ? null : reply.offer().beyond(held::of);
    if (offer == null
        || offer.layers().isEmpty()
        || !offer.continues(held::of)
        || !offer.follows(whole)
        || !(hasLater(peer) || Lag.isFarBelow(offer.bytes(), gain.bytes()))) {
      fail(peer);
      return;
    }
    self.note(
        Notice.CATCHING_UP,
        "also fetching the changes made meanwhile from "
            + peer.address()
            + ": "
            + (offer.bytes() >> 10)
            + " kB");
    further = offer;
    movedAt = peers.clock().awake();
    supply.outdate(whole.end());
    layers.fetchFurther(loan.ticket(), peer.address(), !peer.isLocal(), offer.files());
  }

  /** Returns whether the mount has grown. */
  boolean arrived(long fetch) {
    if (loan.source() == null || fetch != loan.ticket() || further == null) {
      return false;
    }
    LayerOffer both = whole.then(further);
    if (!(both.mountOn(vector::countedHead) instanceof Mount mount)) {
      failed(fetch);
      return false;
    }
    whole = both;
    // The store goes on from the files that it has readied, though streams may have covered some.
    gain =
        new Mount(
            Stream.concat(gain.layers().stream(), further.files().stream()).toList(),
            mount.ranges(),
            mount.controls());
    loan.release();
    return true;
  }

  void failed(long fetch) {
    if (loan.source() instanceof Peer source && fetch == loan.ticket()) {
      fail(source);
    }
  }

  private void fail(Peer source) {
    failures++;
    source.inbound().postpone(self.now() + PATIENCE_MILLIS);
    cancel();
  }

  /** Drops the further layers that have yet to arrive. */
  void cancel() {
    if (loan.source() != null) {
      layers.cancelFetch();
      if (further != null) {
        supply.withdraw(further);
      }
      further = null;
      loan.release();
    }
  }
}
