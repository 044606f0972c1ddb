package dev.ratchet.replication.catchup;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Fitness;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.SeedAsk;
import dev.ratchet.replication.wire.Message.SeedReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks for a copy of all of a peer's files, one attempt at a time. */
public final class SeedFetch {
  /** How long an empty server holds out for a serving source in its own site. */
  private static final long CHOOSY_MILLIS = 300;

  private static final long BUSY_MILLIS = 50;
  private static final long FAILED_MILLIS = 5000;

  /** A source whose copies are of no use spends at most one part in this many on them. */
  private static final int FAILED_COPY_SHARE = 3;

  private final LocalRun self;
  private final Peers peers;
  private final Map<String, Long> notBefore = new HashMap<>();
  private final Set<String> failed = new HashSet<>();
  private @Nullable Peer source;
  private @Nullable String lackOfRoom;
  private long lackOfRoomUntil;

  /** Present while the host copies. */
  private @Nullable FetchPace pace;

  private boolean holdsSlot;
  private boolean fromReverted;
  private long copyBeganAt;
  private long firstSeenAt = -1;

  SeedFetch(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  boolean isUnderWay() {
    return source != null;
  }

  void advance() {
    if (pace != null) {
      pace.measure(self.host().seedIntake());
    }
    if (source != null && pace == null && !source.isInReach()) {
      giveUp(BUSY_MILLIS);
    } else if (pace != null && pace.hangs()) {
      // The slot also keeps the source from trimming its journal.
      returnSlot();
    } else if (source != null) {
      // Keeps the link, which holds the slot, from being closed as idle.
      peers.reach(source.address());
    }
  }

  void ask(Peer peer) {
    if (mayAsk(peer)) {
      source = peer;
      holdsSlot = true;
      peer.send(new SeedAsk(true));
    } else {
      peer.inbound().postpone(notBefore.getOrDefault(peer.address(), 0L));
    }
  }

  private boolean mayAsk(Peer peer) {
    return self.reached(notBefore.getOrDefault(peer.address(), 0L));
  }

  /** {@code mayFindLocal} says that a server of this site may yet turn up. */
  @Nullable Peer chooseForEmptyDisk(long leastUsn, boolean mayFindLocal) {
    Peer best = null;
    boolean hasLocal = false;
    for (Peer peer : peers.all()) {
      if (peer.durableUsn() < leastUsn) {
        continue;
      }
      hasLocal |= peer.isLocal() && peer.isServing() && !failed.contains(peer.address());
      if (peer.isInReach()
          && !peer.isEmpty()
          && mayAsk(peer)
          && (best == null || rank(peer) > rank(best))) {
        best = peer;
      }
    }
    if (best == null || (best.isLocal() && best.isServing())) {
      return best;
    }
    firstSeenAt = firstSeenAt < 0 ? self.now() : firstSeenAt;
    return hasLocal || !self.reached(firstSeenAt + CHOOSY_MILLIS) || mayFindLocal ? null : best;
  }

  private int rank(Peer peer) {
    return (failed.contains(peer.address()) ? 0 : 8)
        + (peer.isServing() ? 4 : 0)
        + (peer.isLocal() ? 2 : 0)
        + (peer.lags() ? 0 : 1);
  }

  public void received(Peer peer, SeedReply reply) {
    if (source == null || pace != null || !source.address().equals(peer.address())) {
      return;
    }
    if (reply.granted()) {
      pace = new FetchPace(self, peers);
      fromReverted = reply.reverted();
      copyBeganAt = self.now();
      self.note(Notice.RESEEDING, "copying the directory from " + peer.address());
      self.host().fetchSeed(peer.address(), !peer.isLocal());
    } else {
      giveUp(BUSY_MILLIS);
    }
  }

  /** Whether the source of the last copy had yet to pass its gate after a revert. */
  public boolean isFromReverted() {
    return fromReverted;
  }

  public void lackedRoom(String cause) {
    lackOfRoom = "No room to fetch a copy of the directory: " + cause + ". Free some space.";
    lackOfRoomUntil = self.now() + pauseAfterFailure() + FAILED_MILLIS;
    self.note(Notice.ALARM, lackOfRoom);
    peers.all().forEach(peer -> notBefore.put(peer.address(), self.now() + pauseAfterFailure()));
    giveUp(pauseAfterFailure());
  }

  public void failed(String cause) {
    lackOfRoom = null;
    if (source != null) {
      self.note(Notice.RESEEDING, "the copy from " + source.address() + " failed: " + cause);
      failed.add(source.address());
    }
    giveUp(pauseAfterFailure());
  }

  private long pauseAfterFailure() {
    return Math.max(FAILED_MILLIS, (FAILED_COPY_SHARE - 1) * (self.now() - copyBeganAt));
  }

  private void returnSlot() {
    if (holdsSlot && source != null) {
      holdsSlot = false;
      source.send(new SeedAsk(false));
    }
  }

  Fitness.Fetch standing() {
    return pace == null ? Fitness.Fetch.NONE : pace.standing();
  }

  private void giveUp(long pauseMillis) {
    returnSlot();
    if (source != null) {
      notBefore.put(source.address(), self.now() + pauseMillis);
    }
    source = null;
    pace = null;
  }

  /** What is being copied, or why nothing can be, as sentences; or null. */
  @Nullable String activity() {
    if (pace == null || source == null) {
      return self.now() < lackOfRoomUntil ? lackOfRoom : null;
    }
    return "Copying the directory from " + source.address() + ".";
  }
}
