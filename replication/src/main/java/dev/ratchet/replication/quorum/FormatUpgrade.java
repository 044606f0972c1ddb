package dev.ratchet.replication.quorum;

import dev.ratchet.model.Format;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Control;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Moves the cluster to the newest format once every server has been seen to read it. A server that
 * is down holds the move back until it returns upgraded, or is removed. So does a read-only server
 * until its permit ends, since it would be shut out and go on answering.
 */
public final class FormatUpgrade {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final Set<String> ready = new HashSet<>();
  private List<String> awaited = List.of();
  private long nextAt;

  public FormatUpgrade(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
  }

  /** Called on the voter that has the initiative. It meets the servers one at a time. */
  public void review() {
    // Safety rule: format-by-all.
    if (log.ledger().format() == Format.NEWEST || self.now() < nextAt) {
      return;
    }
    ready.add(self.address());
    List<String> servers = log.ledger().roster().present(log.ledger().electorate().voters());
    log.ledger().roster().active().forEach(entry -> servers.add(entry.address()));
    for (String address : servers) {
      if (!ready.contains(address) && !meet(address)) {
        return;
      }
    }
    if (peers.all().stream().allMatch(peer -> peer.format() >= Format.NEWEST)
        && followersAreReady()) {
      begin(self, log, Format.NEWEST);
    }
  }

  private boolean followersAreReady() {
    List<String> older = self.host().olderFollowers(Format.NEWEST);
    if (older.isEmpty()) {
      return true;
    } else if (!older.equals(awaited)) {
      awaited = older;
      self.note(
          Notice.VOTERS,
          "the new format waits until these read-only servers are upgraded or removed: "
              + String.join(", ", older));
    }
    // A full server may be reverted to the old release meanwhile.
    ready.clear();
    nextAt = self.now() + self.timing().voters().grace();
    return false;
  }

  /** An old server starts the count again, since the upgrade may be on its way back. */
  private boolean meet(String address) {
    Peer peer = peers.reach(address);
    if (peer != null && peer.format() >= Format.NEWEST) {
      return ready.add(address);
    }
    if (peer != null || peers.hasFailed(address)) {
      ready.clear();
      nextAt = self.now() + self.timing().voters().grace();
    }
    return false;
  }

  /** A new cluster has no older server to wait for. Called as soon as the run has its name. */
  public static void raiseFounder(LocalRun self, Log log) {
    if (!self.isEmpty()
        && self.identity().founder()
        && log.ledger().electorate().settled() == null) {
      begin(self, log, Format.NEWEST);
    }
  }

  /**
   * Called at the gate, so no client's write is ever made in a format that has no writer. It waits
   * for the gate's answers, since until then the disk's format says how the disk may catch up.
   * Every peer that can link reads the result.
   */
  public static void raiseOldDisk(LocalRun self, Log log) {
    begin(self, log, Format.OLDEST_SPOKEN);
  }

  private static void begin(LocalRun self, Log log, int format) {
    if (log.ledger().format() >= format) {
      return;
    }
    log.originate(0, new Control.Upgrade(format));
    self.note(Notice.VOTERS, "the cluster now uses format " + format);
  }
}
