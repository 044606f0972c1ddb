package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.wire.Message.KnownList;
import dev.ratchet.replication.wire.Message.LeaseMessage;
import dev.ratchet.replication.wire.Message.RoundRole;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A link to one run of a server of this site, or this run's link to itself. All that the lease
 * protocol keeps about a link ends with that link.
 */
final class Mate {
  private final String address;
  private final Supplier<RunId> run;
  private final @Nullable Peer peer;
  private final Consumer<LeaseMessage> sender;

  /**
   * This server's lease from the mate. It lasts as long as the link, whether or not the mate is a
   * member: a grant answers the link's one open ask, and a floor adds to the link's earlier floors.
   */
  final Lease lease = new Lease(this);

  /** What the mate last said of itself, and what it was last told of this server. */
  RoundRole role = RoundRole.NONE;

  RoundRole told = RoundRole.NONE;

  /** The proposed lists that it has been told of, as of that revision of the site's lists. */
  final Set<KnownList> toldLists = new HashSet<>();

  long toldRevision = -1;

  /** The newest list that it has called settled. It no longer tells of those before. */
  @Nullable Stamp settled;

  Mate(Peer peer) {
    this.peer = peer;
    address = peer.address();
    run = peer::run;
    sender = peer::send;
  }

  Mate(LocalRun self, Consumer<LeaseMessage> loopback) {
    peer = null;
    address = self.address();
    run = self::run;
    sender = loopback;
  }

  String address() {
    return address;
  }

  RunId run() {
    return run.get();
  }

  /** Null for this run itself. */
  @Nullable Peer peer() {
    return peer;
  }

  /** False for this run itself. */
  boolean lags() {
    return peer != null && peer.lags();
  }

  /** Whether it lags, and has lost time in the last second too. */
  boolean stillLags() {
    return peer != null && peer.lags() && peer.losesTime();
  }

  boolean stallsOften() {
    return peer != null && peer.stallsOften();
  }

  boolean isSwamped() {
    return peer != null && peer.isSwamped();
  }

  boolean isClosed() {
    return peer != null && peer.isClosed();
  }

  void send(LeaseMessage message) {
    sender.accept(message);
  }
}
