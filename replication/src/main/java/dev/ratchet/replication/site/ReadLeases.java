package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.ReplicaStatus.State;
import dev.ratchet.replication.wire.Message.Grant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says when this server may answer: while it shows every write that its site has acknowledged.
 * Leases are renewed only while clients read, so an idle site is silent.
 */
final class ReadLeases implements Lease.Others {
  private static final long LINGER_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 2000;
  private static final long PAUSE_MILLIS = 100;
  private static final long FETCH_MILLIS = 200;

  /**
   * Less than a new server of the site waits for its first dial, before it saves without this one.
   */
  static final long LONE_PAUSE_MILLIS = 500;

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
  private final AwakeClock clock;
  private final Map<String, Lease> leases = new LinkedHashMap<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final List<SessionWaiter> arrived = new ArrayList<>();
  private volatile Deadline deadline = Deadline.PAST;
  private volatile boolean used;
  private @Nullable LastResort lastResort;
  private List<String> unheard = List.of();
  private long listedRound;
  private long commonRound;
  private long round;
  private long wantedUntil;

  private long nextFetchAt;

  ReadLeases(LocalRun self, Log log, Applier applier, Peers peers, Marks marks) {
    this.marks = marks;
    this.log = log;
    this.self = self;
    this.applier = applier;
    this.peers = peers;
    clock = peers.clock();
  }

  void track(List<String> addresses) {
    leases.keySet().retainAll(addresses);
    addresses.forEach(address ->
        leases.computeIfAbsent(
            address, _ -> new Lease(address, self, applier, peers, marks, this)));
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
    Lease lease = leases.get(peer.address());
    if (lease != null) {
      lease.received(peer, grant);
    }
  }

  /** With {@code opening}, the leases are fetched so that the first client need not wait. */
  void advance(boolean opening, boolean hasWitness) {
    // Safety rule: answer-under-lease.
    arrived.forEach(waiter -> waiting.add(new Waiting(waiter, round, clock.elapsed())));
    arrived.clear();
    round++;
    if (used || opening || !waiting.isEmpty()) {
      used = false;
      wantedUntil = clock.awake() + LINGER_MILLIS;
    }

    boolean lone = leases.isEmpty();
    boolean unbound =
        self.state() == State.READ_ONLY || (lone && log.ledger().roster().active().size() <= 1);

    // The only server of a site may have been joined by another while it was frozen.
    boolean doubt = lone && !unbound && clock.gapMillis() >= LONE_PAUSE_MILLIS;
    Waiting last = waiting.peekLast();
    if (clock.gapMillis() > PAUSE_MILLIS) {
      boolean alone = leases.values().stream().allMatch(Lease::isExcused);
      leases.values().forEach(lease -> lease.paused(clock.gapMillis(), alone));
    }
    for (Lease lease : leases.values()) {
      lease.advance(
          round,
          clock.awake() < wantedUntil,
          last != null && !lease.covers(last.round, last.since, commonRound),
          hasWitness);
      doubt |= lease.takeDoubt();
      fetchIfStuck(lease.overdue(FETCH_MILLIS));
    }
    if (doubt
        && self.isServing()
        && log.ledger().format() > Format.FIRST
        && leases.values().stream().allMatch(Lease::isExcused)) {
      lastResort = new LastResort(log, applier, peers);
    }
    if (lastResort != null && lastResort.advance()) {
      lastResort = null;
    }
    long longest = lone ? LONE_PAUSE_MILLIS : Readers.LEASE_MILLIS;
    long until = clock.elapsed() + (lastResort == null ? longest : 0);
    if (doubt) {
      leases.values().forEach(lease -> lease.revoke(round));
      self.again();
    }
    listUnheard();
    for (Lease lease : leases.values()) {
      until = Math.min(until, lease.validUntil(commonRound));
    }
    long left = until - clock.elapsed();
    deadline =
        unbound ? Deadline.NEVER : new Deadline(self.now() + left, clock.wallMillis() + left);
    while (!waiting.isEmpty()) {
      Waiting first = waiting.element();
      boolean covered = unbound || (lastResort == null && covers(first));
      if (!covered && clock.elapsed() - first.since <= TIMEOUT_MILLIS) {
        break;
      }
      waiting.remove().waiter.finish(covered);
    }
  }

  /** The questions of the next round name the servers that were excused in this one. */
  private void listUnheard() {
    commonRound = Long.MAX_VALUE;
    for (Lease lease : leases.values()) {
      commonRound = Math.min(commonRound, lease.grantedRound());
      if (lease.listIfUnheard(round + 1)) {
        unheard = leases.values().stream().filter(Lease::isListed).map(Lease::address).toList();
        listedRound = lease.isListed() ? round + 1 : listedRound;
        self.again();
      }
    }
  }

  @Override
  public List<String> unheard() {
    return unheard;
  }

  @Override
  public long listedRound() {
    return listedRound;
  }

  @Override
  public boolean areMostWithout(Lease leaving) {
    int lead = 1;
    for (Lease lease : leases.values()) {
      if (lease.counts() || lease.equals(leaving)) {
        lead += lease.isExcused() || lease.equals(leaving) ? -1 : 1;
      }
    }
    return lead > 0;
  }

  private boolean covers(Waiting request) {
    for (Lease lease : leases.values()) {
      if (!lease.covers(request.round, request.since, commonRound)) {
        return false;
      }
    }
    return true;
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
    return lastResort != null
        || leases.values().stream()
            .anyMatch(lease -> !lease.isExcused() && lease.overdue(TIMEOUT_MILLIS / 2) != null);
  }

  void abandon() {
    deadline = Deadline.PAST;
    arrived.forEach(waiter -> waiter.finish(false));
    arrived.clear();
    waiting.forEach(request -> request.waiter.finish(false));
    waiting.clear();
  }
}
