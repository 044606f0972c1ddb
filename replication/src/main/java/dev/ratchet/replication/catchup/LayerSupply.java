package dev.ratchet.replication.catchup;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.record.CountedHead;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerReply;
import dev.ratchet.replication.wire.Message.LayersBusy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers peers that ask for layers. It supplies one server of each site at a time, and sends the
 * others to that one, so that they form a chain and every link carries the files once. A borrower
 * that lags goes on fetching, but nobody is sent to it. Nor is a mate at its gate that lacks far
 * less, which is supplied beside it.
 */
final class LayerSupply {
  private static final int READ_WEIGHT = 1 << 20;

  /**
   * A peer's ask, from its arrival until that peer has the files.
   *
   * @param behind by about how many changes the peer was
   */
  private record Loan(long ticket, long question, long behind, @Nullable Position passedOn) {}

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Layers layers;
  private final Map<Peer, Loan> loans = new LinkedHashMap<>();
  private final Map<Long, Optional<Layers.Sealed>> unanswered = new HashMap<>();
  private final SupplyPace pace;
  private long lastTicket;

  /** The end of an offer that has been topped up. Its borrowers keep nobody from the rest. */
  private @Nullable Position outdated;

  LayerSupply(LocalRun self, Log log, Applier applier, Peers peers, Layers layers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    this.layers = layers;
    pace = new SupplyPace(self);
  }

  /** {@code unapplied} are the offers that this server has taken, and that its store lacks yet. */
  void asked(Peer peer, LayerAsk ask, List<LayerOffer> unapplied) {
    released(peer);
    Map<RunId, Long> held = new HashMap<>();
    ask.heads().forEach(head -> held.put(head.run(), head.usn()));
    ToLongFunction<RunId> heads = origin -> held.getOrDefault(origin, 0L);
    LayerOffer passedOn =
        unapplied.stream().filter(offer -> helps(offer, heads)).findFirst().orElse(null);
    long behind = Math.max(0, log.lastUsn() - peer.durableUsn());
    Loan loan =
        new Loan(++lastTicket, ask.question(), behind, passedOn == null ? null : passedOn.end());
    boolean mayOvertake = passedOn == null && peer.isLocal() && !peer.isServing();
    String borrower =
        borrowerIn(
            peer.hello().site(),
            mayOvertake ? LayerFetch.LONG_FETCH_FACTOR * behind : Long.MAX_VALUE);
    if (!borrower.isEmpty() || (passedOn == null && applier.isInBulk())) {
      peer.send(new LayersBusy(ask.question(), borrower));
    } else if (passedOn != null) {
      // Safety rule: mounts-stay-on-offer. Its witnesses need a mount before it can be applied.
      loans.put(peer, loan);
      peer.send(new LayerReply(ask.question(), passedOn));
    } else {
      loans.put(peer, loan);
      layers.seal(loan.ticket, heads);
    }
  }

  private static boolean helps(LayerOffer offer, ToLongFunction<RunId> heads) {
    return offer.continues(heads)
        && offer.heads().stream().anyMatch(head -> head.usn() > heads.applyAsLong(head.origin()));
  }

  void sealed(long ticket, Layers.@Nullable Sealed sealed) {
    unanswered.put(ticket, Optional.ofNullable(sealed));
  }

  /** The heads at the layers' end are today's, less the journal's tail. */
  private @Nullable LayerOffer offerOf(Layers.Sealed sealed) {
    Journal journal = self.disk().journal();
    if (sealed.lastUsn() < journal.trimmedUsn()) {
      return null;
    }
    Map<RunId, CountedHead> heads = new LinkedHashMap<>();
    Vector vector = log.ledger().vector();
    vector.headsSince(0).forEach(head -> heads.put(head.run(), vector.countedHead(head.run())));
    for (long usn = sealed.lastUsn(); usn < log.lastUsn(); ) {
      if (journal.mountHolding(usn + 1) instanceof Mount.Placed placed) {
        placed
            .mount()
            .ranges()
            .forEach(range -> undo(heads, range.origin(), range.previousUsn(), range.changes()));
        usn = placed.lastUsn();
      } else {
        for (Change change : journal.read(usn, log.lastUsn(), READ_WEIGHT)) {
          undo(heads, change.origin(), change.previousUsn(), 1);
          usn++;
        }
      }
    }
    return new LayerOffer(
        new Position(self.run(), sealed.lastUsn()), List.copyOf(heads.values()), sealed.layers());
  }

  private static void undo(
      Map<RunId, CountedHead> heads, RunId origin, long previousUsn, long changes) {
    heads.computeIfPresent(
        origin, (_, head) -> head.movedTo(Math.min(head.usn(), previousUsn), -changes));
  }

  /** Stops those that wait for an offer's files, or a chain could close into a ring. */
  void withdraw(LayerOffer unfinished) {
    for (Peer peer : List.copyOf(loans.keySet())) {
      if (loans.get(peer) instanceof Loan loan && unfinished.end().equals(loan.passedOn)) {
        peer.send(new LayersBusy(loan.question, peer.address()));
        released(peer);
      }
    }
  }

  void outdate(Position end) {
    outdated = end;
  }

  void released(Peer peer) {
    if (loans.remove(peer) instanceof Loan loan) {
      layers.release(loan.ticket);
    }
  }

  /** Called with the journal sealed. */
  void send() {
    // Safety rule: mounts-stay-on-offer.
    layers.keepAfter(self.disk().journal().trimmedUsn());
    pace.measure(layers.outflow());
    peers.fitness().setSuppliesSlowly(pace.lags());
    if (!loans.isEmpty()) {
      peers.fitness().needed();
      loans.keySet().stream().filter(Peer::isClosed).toList().forEach(this::released);
      loans.forEach(this::attend);
    }
    unanswered.clear();
  }

  private void attend(Peer peer, Loan loan) {
    // Keeps the link from being closed as idle.
    peers.reach(peer.address());
    if (unanswered.get(loan.ticket) instanceof Optional<Layers.Sealed> sealed) {
      peer.send(new LayerReply(loan.question, sealed.map(this::offerOf).orElse(null)));
    }
  }

  /** The server of this site that is being supplied, or empty. */
  String borrower() {
    return borrowerIn(self.settings().site(), Long.MAX_VALUE);
  }

  private String borrowerIn(String site, long mostBehind) {
    for (Map.Entry<Peer, Loan> each : loans.entrySet()) {
      Peer peer = each.getKey();
      if (peer.isInReach()
          && !peer.holdsUpFiles()
          && peer.hello().site().equals(site)
          && each.getValue().behind <= mostBehind
          && (outdated == null || !outdated.equals(each.getValue().passedOn))) {
        return peer.address();
      }
    }
    return "";
  }

  boolean lendsTo(Peer peer) {
    return loans.containsKey(peer);
  }

  boolean wasAsked() {
    return lastTicket > 0;
  }

  boolean isIdle() {
    return loans.isEmpty();
  }
}
