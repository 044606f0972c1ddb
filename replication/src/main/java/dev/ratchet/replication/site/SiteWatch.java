package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.port.Notice;
import java.util.List;

/**
 * Tells the operator when this server has lost sight of part of its site, or of everyone, and the
 * front end when its clients are better off elsewhere.
 */
final class SiteWatch {
  private final LocalRun self;
  private final Peers peers;
  private final SiteLeases leases;
  private List<String> missing = List.of();
  private long companyAt;
  private long quorumAt;
  private long roomAt;
  private volatile boolean cannotServe;
  private boolean isolated;
  private String refusal = "";

  SiteWatch(LocalRun self, Peers peers, SiteLeases leases) {
    this.self = self;
    this.peers = peers;
    this.leases = leases;
  }

  void review() {
    long now = peers.clock().awake();
    long patience = self.timing().drop();
    List<String> unseen =
        leases.mates.addresses().stream()
            .filter(mate -> peers.liveness().silentMillis(mate) > patience && self.isServing())
            .toList();
    if (!unseen.equals(missing)) {
      noteMissing(unseen);
      missing = unseen;
    }
    boolean hearsAny =
        peers.all().stream().anyMatch(peer -> peer.quietMillis() < self.timing().rescue());
    companyAt = hearsAny || !self.isServing() ? now : companyAt;
    boolean alone = now - companyAt > patience;
    if (alone && !isolated) {
      self.note(Notice.SITE_APART, "this server reaches no other, and hears of no changes");
    } else if (isolated && !alone) {
      self.note(Notice.SITE_WHOLE, "this server reaches others again");
    }
    isolated = alone;
    reviewQuorum(now);
    roomAt = self.disk().hasRoom() ? now : roomAt;
    cannotServe = self.isServing() && !leases.isWaived() && findsItselfUnable(now);
  }

  /**
   * Each trouble must have lasted as long as a request waits. One that load can cause counts so
   * soon only in a server that its site has found to be the odd one out. One that a heal has left
   * behind need only outwait its lease, since it knows that it will get no other.
   */
  private boolean findsItselfUnable(long now) {
    long patience = self.timing().request();
    long behind = leases.reads.behindMillis();
    boolean sick =
        now - roomAt > patience
            || peers.diskHangs()
            || (behind > patience && !peers.isFit())
            || (behind > self.timing().lease() && peers.fitness().isOutrun());
    return !refusal.isEmpty()
        || behind > self.timing().answer()
        || (sick && peers.all().stream().anyMatch(peer -> peer.isLocal() && peer.isFit()));
  }

  /** Safe on any thread. */
  boolean cannotServe() {
    return cannotServe;
  }

  private void noteMissing(List<String> unseen) {
    if (unseen.isEmpty()) {
      self.note(Notice.SITE_WHOLE, "this server reaches its whole site again");
    } else if (!missing.containsAll(unseen)) {
      self.note(
          Notice.SITE_APART,
          "the site is split, or servers are down: this server does not reach "
              + String.join(", ", unseen));
    }
  }

  private void reviewQuorum(long now) {
    quorumAt = !self.isServing() || leases.hasQuorum() ? now : quorumAt;
    String was = refusal;
    refusal = now - quorumAt > self.timing().request() ? describeRefusal() : "";
    if (was.isEmpty() && !refusal.isEmpty()) {
      self.note(Notice.SITE_APART, refusal);
    } else if (refusal.isEmpty() && !was.isEmpty()) {
      self.note(Notice.SITE_WHOLE, "this server reaches enough of its site again");
    }
  }

  private String describeRefusal() {
    List<String> unheard = leases.unheardMembers();
    String state =
        leases.isWaived()
            ? "This server answers from old entries"
            : "This server sends its clients away";
    if (self.isInDoubt()) {
      return state
          + ": it was paused, and may be a snapshot that was resumed. Reconnect most of the voters,"
          + " or run: ratchet open-for-reads";
    }
    if (unheard.isEmpty() && !leases.members().isEmpty()) {
      return state
          + ": it holds writes that the lost servers of its site may have saved, and cannot return them before"
          + " another server has a copy. Start or reconnect one, or run: ratchet open-for-reads";
    }
    if (unheard.isEmpty()) {
      return state + ": its site has no roster yet. Start or reconnect most of the voters.";
    }
    List<String> silent = unheard.stream().filter(mate -> !peers.isInReach(mate)).toList();
    return silent.isEmpty()
        ? state + ": too few of its site serve. It waits for " + String.join(", ", unheard) + "."
        : state
            + ": it reaches too few of its site. Start or reconnect "
            + String.join(", ", silent)
            + ". If they have stopped for good, run: ratchet remove "
            + String.join(" ", silent);
  }

  List<String> missing() {
    return missing;
  }

  boolean isIsolated() {
    return isolated;
  }

  /** Why this server has for some time had no leases, and what reopens it. Empty if it has them. */
  String refusal() {
    return refusal;
  }
}
