package dev.ratchet.replication.offsite;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Log;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the changes that a client waits for move on: outward to the site's root, which has
 * the WAN link, and across the site. The first goes at once, and later ones go together.
 *
 * <p>A round waits for a witness to confirm an earlier one, so rounds grow as the disks or the
 * processors fall behind. In a busy site only the root also pauses between rounds. The others pass
 * its rounds on at once, so a change waits for one pause, and not for one at each hop. Each then
 * asks only one of its witnesses, unless that one is slow.
 */
final class Rounds {
  /** One is being synced while the next is on its way. See journal/rounds-by-confirmation.md. */
  private static final int MOST_UNCONFIRMED = 2;

  /** Paced rounds are few already, and a parent that held one back would hold up its children. */
  private static final int MOST_UNCONFIRMED_IF_PACED = 8;

  /** A server begins a round of its own after this many pauses without one from the root. */
  private static final int PAUSES_WITHOUT_ROOT = 3;

  /** One witness gets two pauses and this long to confirm a round, before the other is asked. */
  private static final long WITNESS_MILLIS = 2;

  private record Round(long usn, long beganAt) {}

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final OffSiteCopy copy;
  private final RemoteWitnesses remoteWitnesses;
  private final Tempo tempo;
  private final Deque<Round> unconfirmed = new ArrayDeque<>();
  private @Nullable Peer witness;
  private boolean twoSites;
  private boolean slack;
  private boolean outward;
  private boolean across;
  private long outwardAt;
  private long acrossAt;
  private long hurriedUsn;
  private long offSiteUsn;

  Rounds(
      LocalRun self,
      Log log,
      Peers peers,
      OffSiteCopy copy,
      RemoteWitnesses remoteWitnesses,
      Tempo tempo) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.copy = copy;
    this.remoteWitnesses = remoteWitnesses;
    this.tempo = tempo;
  }

  /** The whole site is to show the journal as it is now. */
  void start() {
    log.awaitShowing();
    outward = true;
    across = true;
  }

  /** A server of the site has sent new changes that a client waits for. */
  void passOn(Peer sender) {
    log.awaitShowing();
    across = true;
    if (!sender.equals(uplink())) {
      outward |= twoSites || sender.isInTree();
    } else {
      // They are on their way out already, and were gathered there.
      outward |= twoSites && !copy.sharesAnchor(sender);
      acrossAt = 0;
    }
  }

  /** The same for changes that this server had already, such as its own. */
  void keepStep(Peer sender) {
    if (across && !slack && sender.equals(uplink())) {
      acrossAt = 0;
    }
  }

  /**
   * @param twoSites whether changes are to reach another site
   * @param slack whether that takes so long that only the tree need be hurried
   */
  void advance(boolean twoSites, boolean slack, long witnessedUsn) {
    this.twoSites = twoSites;
    this.slack = slack;
    while (!unconfirmed.isEmpty() && (slack || unconfirmed.element().usn <= witnessedUsn)) {
      unconfirmed.remove();
    }
    outward = twoSites ? outward || log.urgentUsn() > hurriedUsn : outward && uplink() != null;
    long pause = tempo.pauseMillis();
    // A confirmation is about to go down the tree, and changes can go with it for nothing.
    boolean confirming = slack && copy.usn() > offSiteUsn;
    if (across
        && unconfirmed.size() < (tempo.isPaced() ? MOST_UNCONFIRMED_IF_PACED : MOST_UNCONFIRMED)
        && self.reached(confirming ? acrossAt - pause / 2 : acrossAt)) {
      beginRound();
    }
    if (confirming && !across) {
      spread();
    }
    if (outward && (sendsAhead() || !(across && isGateway())) && self.reached(outwardAt)) {
      sendOutward();
    }
    if (unconfirmed.peek() instanceof Round oldest
        && oldest.usn > log.urgentUsn()
        && self.reached(oldest.beganAt + 2 * pause + WITNESS_MILLIS)) {
      log.hurryToWitnesses();
    }
    hurriedUsn = log.urgentUsn();
    offSiteUsn = copy.usn();
  }

  private void beginRound() {
    boolean follows = !slack && uplink() instanceof Peer uplink && uplink.isLocal();
    across = false;
    acrossAt = self.now() + tempo.pauseMillis() * (follows ? PAUSES_WITHOUT_ROOT : 1);
    outward &= twoSites;
    if (!slack && log.ledger().roster().hasWitnessAtHome(self.address())) {
      unconfirmed.add(new Round(log.lastUsn(), self.now()));
    }
    spread();
    if (twoSites && isGateway()) {
      // The others can show these changes only together with all that is in their message.
      sendOutward();
    }
  }

  /** The next server on the way to the site's root, or beyond it. */
  private @Nullable Peer uplink() {
    if (twoSites) {
      return copy.uplink();
    }
    for (Peer peer : peers.active()) {
      if (peer.isMyParent()) {
        return peer;
      }
    }
    return null;
  }

  private void sendOutward() {
    outward = false;
    outwardAt = self.now() + tempo.pauseMillis() / (sendsAhead() && !isGateway() ? 4 : 2);
    if (sendsAhead() && isGateway()) {
      log.hurry();
    }
    if (twoSites) {
      copy.hurry();
    } else if (uplink() instanceof Peer parent) {
      parent.outbound().sendSoon();
    }
  }

  /**
   * Whether changes go to a near site ahead of their round. A server shows a round only once its
   * own earlier writes have been there, so their trip is what the whole site waits for.
   */
  private boolean sendsAhead() {
    return twoSites && !slack && tempo.isPaced();
  }

  private boolean isGateway() {
    return copy.uplink() instanceof Peer uplink && !uplink.isLocal();
  }

  private void spread() {
    if (!slack) {
      askWitnesses();
    }
    for (Peer peer : peers.active()) {
      if (slack
          ? peer.isLocal() && peer.isInTree() && !peer.equals(copy.uplink())
          : peer.isLocal() ? peer.isInTree() || !tempo.isPaced() : remoteWitnesses.counts(peer)) {
        peer.outbound().sendSoon();
      }
    }
  }

  private void askWitnesses() {
    witness = tempo.isPaced() ? quickestWitness() : null;
    if (witness == null) {
      log.hurryToWitnesses();
    } else {
      log.hurry();
      log.awaitShowing();
      witness.outbound().hurry();
    }
  }

  /** The last one stays until another has confirmed more. */
  private @Nullable Peer quickestWitness() {
    Peer best = witness != null && isWitnessAtHome(witness) ? witness : null;
    for (Peer peer : peers.active()) {
      if (isWitnessAtHome(peer)
          && (best == null || peer.outbound().heldUsn() > best.outbound().heldUsn())) {
        best = peer;
      }
    }
    return best;
  }

  private static boolean isWitnessAtHome(Peer peer) {
    return peer.isMyWitness() && peer.isLocal() && peer.isInReach();
  }
}
