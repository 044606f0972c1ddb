package dev.ratchet.replication.site;

import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says when this server may answer: while it shows every write that its site has acknowledged.
 * Leases are renewed only while clients read, so an idle site is silent.
 */
final class ReadLeases {
  private static final long LINGER_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 2000;
  private static final long FETCH_MILLIS = 200;
  private static final long NONE = Long.MAX_VALUE;

  /** It has passed when either of the host's clocks says so. */
  private record Deadline(long uptimeMillis, long wallMillis) {
    static final Deadline PAST = new Deadline(Long.MIN_VALUE, Long.MIN_VALUE);
    static final Deadline NEVER = new Deadline(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private record Waiting(SessionWaiter waiter, long round, long since) {}

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final Marks marks;
  private final HeadCounts counts;
  private final AwakeClock clock;
  private final Map<String, Grantor> grantors = new LinkedHashMap<>();
  private final Excuses excuses;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final List<SessionWaiter> arrived = new ArrayList<>();
  private volatile Deadline deadline = Deadline.PAST;
  private volatile boolean used;
  private List<String> unheard = List.of();
  private boolean witnessed;
  private long listedRound;
  private long commonRound;
  private long round;
  private long wantedUntil;
  private long nextFetchAt;

  /** Since then this server has hidden a write that a restarted server may have acknowledged. */
  private long hidingSince = NONE;

  ReadLeases(LocalRun self, Log log, Applier applier, Peers peers, Marks marks, HeadCounts counts) {
    this.counts = counts;
    this.marks = marks;
    this.log = log;
    this.self = self;
    this.applier = applier;
    this.peers = peers;
    clock = peers.clock();
    excuses = new Excuses(self, log, applier, peers, marks, grantors.values());
  }

  void track(List<String> addresses) {
    grantors.keySet().retainAll(addresses);
    for (String address : addresses) {
      grantors.computeIfAbsent(
          address,
          _ -> new Grantor(address, peers, counts, new Lease(self, applier, clock), self.isOpen()));
    }
    unheard = addresses(Grantor::isUnheard);
  }

  /** Safe on any thread. */
  boolean isCurrent() {
    if (!used) {
      used = true;
    }
    Deadline until = deadline;
    return self.host().uptimeMillis() < until.uptimeMillis
        && self.host().timeMillis() < until.wallMillis;
  }

  void await(SessionWaiter waiter) {
    arrived.add(waiter);
  }

  void received(Peer peer, Grant grant) {
    Grantor grantor = grantors.get(peer.address());
    if (grantor != null) {
      List<Position> writes =
          grant.writes().stream()
              .filter(write -> write.run().equals(peer.run()) || !hasOwnWordFor(write))
              .toList();
      grantor.lease.received(peer, new Grant(writes, grant.millis()));
    }
  }

  /**
   * A third server names all that it shows, acknowledged or not. The writer knows better, but may
   * require nothing of a server that has no witness.
   */
  private boolean hasOwnWordFor(Position write) {
    return witnessed && grantors.values().stream().anyMatch(other -> other.speaksFor(write.run()));
  }

  /** With {@code opening}, the leases are fetched so that the first client need not wait. */
  void advance(boolean opening, boolean hasWitness) {
    // Safety rule: answer-under-lease.
    arrived.forEach(waiter -> waiting.add(new Waiting(waiter, round, clock.elapsed())));
    arrived.clear();
    round++;
    witnessed = hasWitness;
    if (used || opening || !waiting.isEmpty()) {
      used = false;
      wantedUntil = clock.awake() + LINGER_MILLIS;
    }
    excuses.review(round, hasWitness);
    listExcused();
    excuses.settle(round, commonRound, opening || self.isOpen(), hasWitness);
    renew(hasWitness);
    noteHiding(hasWitness);
    boolean unbound =
        self.state() == State.READ_ONLY
            || (grantors.isEmpty() && log.ledger().roster().active().size() <= 1);
    deadline = unbound ? Deadline.NEVER : deadline();
    while (!waiting.isEmpty()) {
      Waiting first = waiting.element();
      boolean covered = unbound || covers(first);
      if (!covered && clock.elapsed() - first.since <= TIMEOUT_MILLIS) {
        break;
      }
      waiting.remove().waiter.finish(covered);
      self.again();
    }
  }

  /** The questions of this round name the servers that are excused by now. */
  private void listExcused() {
    commonRound = Long.MAX_VALUE;
    boolean changed = false;
    for (Grantor grantor : grantors.values()) {
      if (grantor.listIfUnheard(round)) {
        changed = true;
        listedRound = grantor.isUnheard() ? round : listedRound;
      }
      if (!grantor.isExcused()) {
        commonRound = Math.min(commonRound, grantor.lease.grantedRound());
      }
    }
    if (changed) {
      unheard = addresses(Grantor::isUnheard);
      marks.excuse(addresses(Grantor::isExcused));
    }
  }

  private List<String> addresses(Predicate<Grantor> which) {
    return grantors.values().stream().filter(which).map(Grantor::address).toList();
  }

  private void renew(boolean hasWitness) {
    boolean wanted =
        clock.awake() < wantedUntil
            || (self.isServing() && grantors.values().stream().anyMatch(Grantor::isUnsettled));
    Waiting last = waiting.peekLast();
    for (Grantor grantor : grantors.values()) {
      if (!grantor.isExcused()) {
        // It may have stood in for a writer that answers again, and has not acknowledged that
        // write.
        grantor.lease.dropIfNaming(this::hasOwnWordFor);
      }
      if (grantor.isActive() && (wanted || grantor.isExcused())) {
        boolean urgent =
            !grantor.isExcused()
                && (grantor.lease.grantedRound() < listedRound
                    || (last != null && !covers(grantor, last)));
        grantor.lease.renew(round, urgent, hasWitness, unheard);
      }
      fetchIfStuck(grantor.lease.overdue(FETCH_MILLIS));
    }
  }

  /**
   * Without a witness, the catch-up after another server's restart shows nothing new, and no lease
   * of the new run names what the last one saved. So this server stays busy until it shows that. A
   * strict site may never show it, so there a witness is enough.
   */
  private void noteHiding(boolean hasWitness) {
    // Safety rule: account-for-the-absent.
    boolean hiding =
        (!hasWitness || (hidingSince != NONE && !self.settings().refusesWhenCutOff()))
            && grantors.values().stream().anyMatch(grantor -> grantor.wouldRequire(marks));
    hidingSince = hiding ? Math.min(hidingSince, clock.awake()) : NONE;
  }

  private boolean leasesSuffice() {
    return excuses.hold() && hidingSince == NONE;
  }

  private Deadline deadline() {
    if (!leasesSuffice()) {
      return Deadline.PAST;
    }
    long left = grantors.isEmpty() ? AwakeClock.THAW_MILLIS : Readers.LEASE_MILLIS;
    for (Grantor grantor : grantors.values()) {
      if (!grantor.isReplacedFrom(commonRound)) {
        left = Math.min(left, grantor.lease.validUntil() - clock.elapsed());
      }
    }
    return new Deadline(self.now() + left, clock.wallMillis() + left);
  }

  private boolean covers(Waiting request) {
    return leasesSuffice()
        && grantors.values().stream().allMatch(grantor -> covers(grantor, request));
  }

  /** Whether the request misses none of that server's writes. */
  private boolean covers(Grantor grantor, Waiting request) {
    return grantor.isReplacedFrom(commonRound)
        || grantor.lease.grantedRound() > request.round
        || grantor.lease.validUntil() > request.since;
  }

  /** Bridges a cut that keeps the tree from delivering a write. */
  private void fetchIfStuck(@Nullable Peer writer) {
    if (writer != null && clock.awake() >= nextFetchAt && peers.backlog() == 0) {
      nextFetchAt = clock.awake() + FETCH_MILLIS;
      writer.inbound().refresh();
    }
  }

  /** Whether this server has for some time lacked a write that its site has acknowledged. */
  boolean isBehind() {
    return excuses.isBehind()
        || hidingSince < clock.awake() - TIMEOUT_MILLIS / 2
        || grantors.values().stream()
            .anyMatch(grantor ->
                !grantor.isExcused() && grantor.lease.overdue(TIMEOUT_MILLIS / 2) != null);
  }

  void abandon() {
    deadline = Deadline.PAST;
    arrived.forEach(waiter -> waiter.finish(false));
    arrived.clear();
    waiting.forEach(request -> request.waiter.finish(false));
    waiting.clear();
  }
}
