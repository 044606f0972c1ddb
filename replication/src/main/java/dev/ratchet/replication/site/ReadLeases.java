package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says when this server may answer: while a quorum's leases prove that it shows every common
 * change. Leases are renewed only while clients read, so an idle site is silent.
 *
 * <p>A server that is left out has to ask after each request, though only the {@link Panel} if
 * there is one. It takes no single mate's word that it is current, since a pause may have left that
 * mate with leases that only seem valid.
 */
final class ReadLeases {
  /** Paces the asks of a server whose leases have no length. */
  private static final long PAUSE_MILLIS = 2;

  /** A few swamped members are left in peace. That is half as many as a quorum can do without. */
  private static final int LEASES_A_SPARE = 6;

  private static final long NEVER = Long.MAX_VALUE / 2;

  /** It has passed when either of the host's clocks says so. */
  private record Deadline(long uptimeMillis, long wallMillis) {
    static final Deadline PAST = new Deadline(Long.MIN_VALUE, Long.MIN_VALUE);
    static final Deadline NONE = new Deadline(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private record Waiting(SessionWaiter waiter, long turn, long since) {}

  private final LocalRun self;
  private final Peers peers;
  private final AwakeClock clock;
  private final Mates mates;
  private final MemberLists lists;
  private final ShownHeads heads;
  private final Tempo tempo;

  /** The leases from the linked members, by address. */
  private final Map<String, Lease> leases = new LinkedHashMap<>();

  private final Map<RunId, Lease> byRun = new HashMap<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final List<SessionWaiter> arrived = new ArrayList<>();
  private volatile Deadline deadline = Deadline.PAST;
  private volatile boolean used = true;
  private volatile boolean leftOut;

  /** The newest list that this server may go by. */
  private @Nullable Stamp base;

  private @Nullable Stamp settlement;
  private long settledAfterUsn;
  private List<List<String>> inForce = List.of();

  private List<RunId> panel = Panel.NONE;
  private long roundMillis;
  private boolean waitsForWan;
  private boolean queued;
  private long stalledAt;
  private boolean stale = true;
  private boolean started;
  private boolean readsAlone;
  private boolean inDoubt;
  private long validUntil = -NEVER;
  private long turn;
  private long wantedUntil;

  /** Since when, in awake time, requests could not count on an answer. */
  private long behindSince = NEVER;

  private long nextFetchAt;

  /** No ask is due before then, unless a grant or a request comes or another panel is named. */
  private long nextAskAt = -NEVER;

  private List<RunId> named = Panel.NONE;

  ReadLeases(
      LocalRun self, Peers peers, Mates mates, MemberLists lists, ShownHeads heads, Tempo tempo) {
    this.tempo = tempo;
    this.self = self;
    this.peers = peers;
    this.mates = mates;
    this.lists = lists;
    this.heads = heads;
    clock = peers.clock();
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

  /** Whether its last grant had no length. Safe on any thread. */
  boolean isLeftOut() {
    return leftOut;
  }

  /** Has the leases renewed, as if a client had read. */
  void use() {
    used = true;
  }

  /**
   * Says what the next asks are to name.
   *
   * @param nowRoundMillis the time of a round, to which short leases are fitted
   * @param nowWaitsForWan this server shows no more only because its journal waits for another site
   * @param nowQueued that wait has become a standstill
   */
  void askUnder(
      List<RunId> chosen, long nowRoundMillis, boolean nowWaitsForWan, boolean nowQueued) {
    roundMillis = nowRoundMillis;
    // Under another panel it would get new floors, which it may be unable to show.
    panel = nowQueued ? named : chosen;
    waitsForWan = nowWaitsForWan;
    queued = nowQueued;
  }

  void await(SessionWaiter waiter) {
    arrived.add(waiter);
  }

  /** Whether a request has come in this turn, whose asks would serve another as well. */
  boolean isAwaited() {
    return !arrived.isEmpty();
  }

  void received(Mate mate, Grant grant) {
    mate.lease.received(
        grant, grant.refers() ? self.timing().referral() : self.timing().lease(), clock.elapsed());
    leftOut = grant.refers() ? leftOut : grant.millis() == 0;
    stale = true;
  }

  /** The links or the lists have changed. */
  void regroup() {
    use();
    inForce = base == null ? List.of() : List.copyOf(lists.from(base).values());
    Set<String> members = new LinkedHashSet<>();
    lists.from(base).values().forEach(members::addAll);
    leases
        .values()
        .removeIf(it -> it.grantor.isClosed() || !members.contains(it.grantor.address()));
    for (String address : members) {
      if (mates.at(address) instanceof Mate mate) {
        leases.putIfAbsent(address, mate.lease);
      }
    }
    byRun.clear();
    leases.values().forEach(lease -> byRun.put(lease.grantor.run(), lease));
    stale = true;
  }

  /** With {@code waived}, an operator has said that this server answers whatever it lacks. */
  void advance(boolean waived) {
    arrived.forEach(waiter -> waiting.add(new Waiting(waiter, turn, clock.elapsed())));
    arrived.clear();
    turn++;
    if (used || !waiting.isEmpty()) {
      used = false;
      wantedUntil = clock.awake() + self.timing().linger();
    }
    followLists();
    for (Lease lease : leases.values()) {
      stale |= lease.takeUp(heads);
    }
    if (stale) {
      validUntil = started ? lastCoveredTime() : -NEVER;
    }
    // A site's only member needs no lease, but must not answer before the turn that follows a
    // pause.
    long left = validUntil == NEVER ? AwakeClock.SLEEP_MILLIS : validUntil - clock.elapsed();
    deadline =
        waived || (validUntil == NEVER && readsAlone)
            ? Deadline.NONE
            : left <= 0
                ? Deadline.PAST
                : new Deadline(self.now() + left, clock.wallMillis() + left);
    answerWaiting(waived);
    nextAskAt = stale ? -NEVER : nextAskAt;
    stale = false;
    renew();
  }

  /**
   * A settlement comes after all that was common under the lists that it replaces. Showing the
   * clients' writes before it is enough, so a server with no witness or WAN can go on.
   */
  private void followLists() {
    // Safety rule: show-the-settlement.
    if (!Objects.equals(base, lists.settled()) && lists.settlement() instanceof Stamp record) {
      if (!record.equals(settlement)) {
        settlement = record;
        settledAfterUsn = heads.lastWriteUsn();
      }
      if (heads.shows(new Position(self.run(), settledAfterUsn))
          || heads.shows(new Position(record.origin(), record.originUsn()))) {
        base = lists.settled();
        regroup();
      }
    }
    boolean alone = inForce.size() == 1 && mates.isPair(inForce.getFirst());
    boolean common = heads.commonUsn() >= 0;
    stale |= alone != readsAlone || common != started || inDoubt != self.isInDoubt();
    inDoubt = self.isInDoubt();
    readsAlone = alone;
    started = common;
  }

  private long lastCoveredTime() {
    if (suffice(_ -> false)) {
      return NEVER;
    }
    long[] ends = new long[leases.size()];
    int count = 0;
    for (Lease lease : leases.values()) {
      ends[count++] = lease.validUntil();
    }
    Arrays.sort(ends);
    for (int i = ends.length - 1; i >= 0 && ends[i] > clock.elapsed(); i--) {
      long end = ends[i];
      if ((i == 0 || ends[i - 1] < end) && suffice(lease -> lease.validUntil() >= end)) {
        return end;
      }
    }
    return -NEVER;
  }

  /**
   * Whether those leases, with this server's own word, come from a quorum, and no change that is
   * lacking here can be common. A member whose floor lacks the change has not vouched for it, so
   * over a third of the members have to be such.
   */
  private boolean suffice(Predicate<Lease> counts) {
    // Safety rules: answer-under-lease, floor-then-lease.
    if (readsAlone || !areEnough(grantors(counts))) {
      return readsAlone;
    }
    if (meetEveryQuorum(counts.and(Lease::isMet))) {
      return true;
    }
    Set<@Nullable RunId> doubted = new HashSet<>();
    doubted.add(null);
    leases.values().forEach(lease -> doubted.addAll(lease.lackingOrigins()));
    return doubted.stream()
        .allMatch(origin -> meetEveryQuorum(counts.and(lease -> lease.isMetFor(origin))));
  }

  private boolean meetEveryQuorum(Predicate<Lease> counts) {
    Predicate<String> grantors = grantors(counts);
    return inForce.stream().allMatch(list -> MemberLists.meetsEveryQuorum(list, grantors));
  }

  private Predicate<String> grantors(Predicate<Lease> counts) {
    return address ->
        leases.get(address) instanceof Lease lease
            ? counts.test(lease) && !lease.isAheadOf(lists) && isBacked(lease, counts)
            : address.equals(self.address());
  }

  private boolean isBacked(Lease lease, Predicate<Lease> counts) {
    // Safety rule: panel-stands-in.
    return lease.referredTo().isEmpty()
        || isTrueOfMost(lease.referredTo(), own -> own.referredTo().isEmpty() && counts.test(own));
  }

  private boolean isTrueOfMost(List<RunId> some, Predicate<Lease> test) {
    return Panel.hasMost(
        some,
        run -> byRun.get(run) instanceof Lease lease ? test.test(lease) : run.equals(self.run()));
  }

  private boolean isCovered(Waiting request) {
    return suffice(lease -> lease.covers(request.turn, request.since));
  }

  private void answerWaiting(boolean waived) {
    long coveredTurn = -1;
    while (!waiting.isEmpty()) {
      Waiting first = waiting.element();
      boolean covered =
          waived
              || first.turn == coveredTurn
              || validUntil > first.since
              || (stale && started && isCovered(first));
      if (!covered && clock.elapsed() - first.since <= self.timing().request()) {
        break;
      }
      coveredTurn = covered ? first.turn : -1;
      stale = true;
      waiting.remove().waiter.finish(covered);
      self.again();
    }
  }

  /**
   * A server that floors keep from answering asks for no higher ones. So it can reach them, and its
   * leases run out meanwhile instead of holding up writes.
   */
  private void renew() {
    long now = clock.elapsed();
    stalledAt = self.overdueMillis() > self.timing().shortLease() / 2 ? now : stalledAt;
    boolean blocked =
        validUntil <= now
            && leases.values().stream().anyMatch(lease -> !lease.isMet())
            && !suffice(this::responds);
    boolean behind =
        blocked
            || ((!waiting.isEmpty() || behindSince != NEVER)
                && validUntil <= now
                && !suffice(lease -> lease.validUntil() > now - mostLagMillis()));
    behindSince = behind ? Math.min(behindSince, clock.awake()) : NEVER;
    if (behind) {
      use();
    }
    if (blocked) {
      fetchFloor();
    }
    if (clock.awake() >= wantedUntil || validUntil == NEVER) {
      return;
    }
    List<RunId> usable = isTrueOfMost(panel, this::isPrompt) ? panel : Panel.NONE;
    if (!waiting.isEmpty() || !usable.equals(named) || self.reached(self.now() + nextAskAt - now)) {
      named = usable;
      askThoseDue(now, blocked);
    }
  }

  private void askThoseDue(long now, boolean blocked) {
    Waiting first = waiting.peek();
    long pause = Math.max(PAUSE_MILLIS, tempo.pauseMillis() / 2);
    long clockOffset = self.clock().millis() - now;
    nextAskAt = blocked ? -NEVER : now + self.timing().renewal();
    int spare = leases.size() / LEASES_A_SPARE;
    for (Lease lease : leases.values()) {
      boolean urgent =
          (first != null && !lease.covers(first.turn, first.since))
              || !named.equals(lease.askedPanel());
      if (!urgent && lease.grantor.isSwamped() && !lease.referredTo().isEmpty() && spare-- > 0) {
        continue;
      }
      long shortMillis =
          named.contains(lease.grantor.run()) ? lease.shortMillis(self.timing(), roundMillis) : 0;
      long dueAt =
          urgent
              ? lease.askedAt() + pause
              : nextRenewal(lease, shortMillis, clockOffset) - clockOffset;
      if (lease.isAsking() || (blocked && !lease.isMet())) {
        continue;
      }
      if (self.reached(self.now() + dueAt - now)) {
        lease.ask(now, turn, named, shortMillis, waitsForWan, queued);
      } else {
        nextAskAt = Math.min(nextAskAt, dueAt);
      }
    }
  }

  /**
   * All servers renew at the same moments of the cluster's time, so a few wake-ups serve all of a
   * period's asks and grants.
   */
  private long nextRenewal(Lease lease, long shortMillis, long clockOffset) {
    long period = shortMillis > 0 ? shortMillis / 2 : self.timing().renewal();
    if (!lease.referredTo().isEmpty()) {
      // Referrals are most of the traffic, and differ in length. Each is used nearly to its end.
      long beat = Math.ceilDiv(self.timing().renewal(), 2);
      return (Math.floorDiv(lease.validUntil() + clockOffset - 1, beat) - 1) * beat;
    }
    return (Math.floorDiv(lease.askedAt() + clockOffset + period / 4, period) + 1) * period;
  }

  /** While most of the panel is not, every member is asked for a lease of its own. */
  private boolean isPrompt(Lease lease) {
    long dueAt =
        Math.max(lease.askedAt(), stalledAt) + 2 * lease.shortMillis(self.timing(), roundMillis);
    return !lease.isAsking() || !self.reached(self.now() + dueAt - clock.elapsed());
  }

  private boolean responds(Lease lease) {
    return lease.wasGranted()
        && !(lease.isAsking() && clock.elapsed() - lease.askedAt() > self.timing().late());
  }

  /** Bridges a cut that keeps the tree from delivering a change. */
  private void fetchFloor() {
    long patience = self.timing().lease();
    if (clock.awake() >= Math.max(behindSince + patience, nextFetchAt) && peers.backlog() == 0) {
      nextFetchAt = clock.awake() + patience;
      List<Lease> unmet = leases.values().stream().filter(lease -> !lease.isMet()).toList();
      if (unmet.get(self.random().nextInt(unmet.size())).grantor.peer() instanceof Peer peer) {
        peer.inbound().refresh();
      }
    }
  }

  /** Whether leases from those servers would let this one answer. */
  boolean areEnough(Set<String> grantors) {
    return areEnough(grantors::contains);
  }

  private boolean areEnough(Predicate<String> grantors) {
    return readsAlone
        || (!inDoubt
            && !inForce.isEmpty()
            && inForce.stream().allMatch(list -> MemberLists.isQuorum(list, grantors)));
  }

  /** Whether this server has for some time been unable to show what its site does. */
  boolean isBehind() {
    return behindMillis() > mostLagMillis();
  }

  /**
   * A request may wait for two floors in a row. So a server has caught up only if it reaches one in
   * half of a request's time, and not whenever it has reached an old one.
   */
  private long mostLagMillis() {
    return self.timing().request() / 2;
  }

  long behindMillis() {
    return Math.max(clock.awake() - behindSince, started ? 0 : heads.uncommonMillis());
  }

  void abandon() {
    deadline = Deadline.PAST;
    arrived.forEach(waiter -> waiter.finish(false));
    arrived.clear();
    waiting.forEach(request -> request.waiter.finish(false));
    waiting.clear();
  }
}
