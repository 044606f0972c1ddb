package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Common;
import dev.ratchet.replication.wire.Message.Report;
import dev.ratchet.replication.wire.Message.Vouching;
import dev.ratchet.replication.wire.Message.Wanted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Merges the site's reports into one vector of what is common, and sends it to its followers. A
 * round goes as soon as its last report has come.
 *
 * <p>A member vouches for a change if it and all who hold its leases show that change. The change
 * is common once a quorum vouches. Each report is a fact about one moment, and never goes stale. So
 * any server may gather, several may at once, and none needs electing.
 */
final class Gatherer {
  private static final class Origin {
    final RunId run;
    long commonUsn;

    Origin(RunId run) {
      this.run = run;
    }
  }

  /** Those of one list in force that report, and how many make a quorum of it. */
  private record Members(List<Reporter> reporting, int quorum) {}

  private final LocalRun self;
  private final AwakeClock clock;
  private final MemberLists lists;
  private final Tempo tempo;
  private final Latecomers latecomers;
  private final Laggards laggards;
  private final Map<RunId, Reporter> reporters = new LinkedHashMap<>();
  private final Map<String, Reporter> byAddress = new HashMap<>();
  private final Map<RunId, Integer> numbers = new HashMap<>();
  private final List<Origin> origins = new ArrayList<>();

  /** The origins of which someone has reported more than is common, and those to weigh again. */
  private final BitSet open = new BitSet();

  private final BitSet moved = new BitSet();

  /** The reporters of each set of holders, and of each panel. */
  private final IdentityHashMap<Collection<RunId>, List<Reporter>> holding =
      new IdentityHashMap<>();

  private List<Members> inForce = List.of();

  Gatherer(LocalRun self, AwakeClock clock, MemberLists lists, Tempo tempo) {
    this.self = self;
    this.clock = clock;
    this.lists = lists;
    this.tempo = tempo;
    latecomers = new Latecomers(self.timing(), clock, tempo, lists, reporters);
    laggards = new Laggards(clock, reporters, latecomers::waitsForWan);
  }

  void received(Mate mate, Report report) {
    Reporter reporter = reporters.get(mate.run());
    if (reporter == null || !reporter.mate.equals(mate)) {
      reporter = new Reporter(mate);
      reporters.put(mate.run(), reporter);
      byAddress.put(mate.address(), reporter);
      regroup();
    }
    reporter.unanswered++;
    if (report.vouching() instanceof Vouching vouching) {
      Set<RunId> holders = new HashSet<>(vouching.holders());
      if (!holders.isEmpty()) {
        // The sets of members that hold each other are then equal.
        holders.add(mate.run());
      }
      reporter.holders = shared(holders, other -> other.holders);
      reporter.panels = shared(vouching.panels(), other -> other.panels);
      reporter.vouches = vouching.vouches();
      reporter.queuedUntil = reporter.queued ? clock.awake() : reporter.queuedUntil;
      reporter.queued = vouching.queued();
      holding.clear();
      moved.or(open);
    }
    for (Position head : report.heads()) {
      int origin = numbers.computeIfAbsent(head.run(), this::addOrigin);
      if (reporter.owed.isEmpty()) {
        reporter.toldAt = clock.awake();
      }
      reporter.reported(origin, head.usn());
      if (head.usn() > origins.get(origin).commonUsn) {
        open.set(origin);
        moved.set(origin);
      }
    }
  }

  private <T> T shared(T value, Function<Reporter, T> field) {
    return reporters.values().stream().map(field).filter(value::equals).findAny().orElse(value);
  }

  private int addOrigin(RunId run) {
    origins.add(new Origin(run));
    return origins.size() - 1;
  }

  /** The mate has begun to follow, and needs what is common of all that it has reported. */
  void followedBy(Mate mate) {
    if (reporters.get(mate.run()) instanceof Reporter reporter) {
      reporter.known.stream()
          .filter(origin -> reporter.head(origin) > 0)
          .forEach(reporter.owed::set);
    }
  }

  /** The links or the lists have changed. */
  void regroup() {
    reporters.values().removeIf(reporter -> reporter.mate.isClosed());
    byAddress.values().removeIf(reporter -> reporter.mate.isClosed());
    inForce =
        lists.inForce().stream()
            .map(list -> new Members(found(list, byAddress), MemberLists.quorumOf(list)))
            .toList();
    holding.clear();
    latecomers.regroup();
    moved.or(open);
  }

  private static <K> List<Reporter> found(Collection<K> keys, Map<K, Reporter> among) {
    List<Reporter> found = new ArrayList<>(keys.size());
    for (K key : keys) {
      if (among.get(key) instanceof Reporter reporter) {
        found.add(reporter);
      }
    }
    return found;
  }

  private List<Reporter> reportersOf(Collection<RunId> runs) {
    return holding.computeIfAbsent(runs, all -> found(all, reporters));
  }

  /** {@code offSiteMillis} is how long a write waits for another site in any case. */
  void advance(List<RunId> panel, long offSiteMillis, long usualRoundMillis) {
    if (!moved.isEmpty() && lists.settled() != null) {
      reporters.values().forEach(this::askForUnknown);
      for (int origin = moved.nextSetBit(0); origin >= 0; origin = moved.nextSetBit(origin + 1)) {
        weigh(origin);
      }
      moved.clear();
    }
    for (Reporter reporter : reporters.values()) {
      if (reporter.mate.role.follows() && (!reporter.owed.isEmpty() || reporter.unanswered > 0)) {
        tell(reporter);
      }
    }
    long lease = self.timing().shortLease();
    long usualLag = Lease.ROUNDS_A_LEASE * usualRoundMillis;
    laggards.advance(
        panel, Math.max(lease / 2, usualLag) + tempo.pauseMillis() + offSiteMillis, lease);
    moved.or(latecomers.advance(offSiteMillis, origin -> origins.get(origin).commonUsn));
  }

  /** Whether another server has reported that it shows a change which that run does not. */
  boolean isOutrun(RunId run) {
    return reporters.get(run) instanceof Reporter one
        && reporters.values().stream()
            .anyMatch(other ->
                other.known.stream().anyMatch(origin -> other.head(origin) > one.head(origin)));
  }

  private void askForUnknown(Reporter reporter) {
    BitSet unknown = (BitSet) moved.clone();
    unknown.andNot(reporter.known);
    if (!unknown.isEmpty()) {
      reporter.known.or(unknown);
      reporter.mate.send(new Wanted(unknown.stream().mapToObj(it -> origins.get(it).run).toList()));
    }
  }

  private void weigh(int origin) {
    // Safety rule: site-shows-first.
    long most = 0;
    long least = Long.MAX_VALUE;
    for (Reporter reporter : reporters.values()) {
      most = Math.max(most, reporter.head(origin));
      least = Math.min(least, reporter.head(origin));
    }
    IdentityHashMap<Set<RunId>, Long> byHolders = new IdentityHashMap<>(4);
    Function<Set<RunId>, Long> shownByAll = all -> leastOf(all, origin);
    ToLongFunction<Reporter> held =
        it ->
            it.vouches
                ? Math.min(it.head(origin), byHolders.computeIfAbsent(it.holders, shownByAll))
                : 0;
    IdentityHashMap<List<List<RunId>>, Long> byPanels = new IdentityHashMap<>(2);
    Function<List<List<RunId>>, Long> heldByMost = panels -> ofPanels(panels, held);
    long vouched =
        ofQuorum(
            it -> Math.min(held.applyAsLong(it), byPanels.computeIfAbsent(it.panels, heldByMost)));
    Origin weighed = origins.get(origin);
    weighed.commonUsn = Math.max(weighed.commonUsn, vouched);
    open.set(origin, weighed.commonUsn < most);
    long shown = ofQuorum(member -> member.head(origin));
    if (shown > Math.min(least, vouched)) {
      latecomers.quorumShows(origin, shown);
      if (reporters.containsKey(weighed.run)) {
        laggards.quorumShows(origin, shown);
      }
    }
  }

  private long leastOf(Set<RunId> holders, int origin) {
    List<Reporter> reporting = reportersOf(holders);
    long least = reporting.size() < holders.size() ? 0 : Long.MAX_VALUE;
    for (Reporter holder : reporting) {
      least = Math.min(least, holder.head(origin));
    }
    return least;
  }

  /** The highest value that a quorum of every list reaches. */
  private long ofQuorum(ToLongFunction<Reporter> value) {
    long least = Long.MAX_VALUE;
    for (Members list : inForce) {
      least = Math.min(least, reachedBy(list.quorum, list.reporting, value));
    }
    return least;
  }

  /** The highest value that most of every panel reaches. */
  private long ofPanels(List<List<RunId>> panels, ToLongFunction<Reporter> value) {
    // Safety rule: panel-stands-in.
    long least = Long.MAX_VALUE;
    for (List<RunId> panel : panels) {
      least = Math.min(least, reachedBy(Panel.most(panel), reportersOf(panel), value));
    }
    return least;
  }

  private static long reachedBy(int count, List<Reporter> among, ToLongFunction<Reporter> value) {
    long[] values = new long[Math.max(count, among.size())];
    for (int i = 0; i < among.size(); i++) {
      values[i] = value.applyAsLong(among.get(i));
    }
    Arrays.sort(values);
    return values[values.length - count];
  }

  /** A follower that has to wait gets empty rounds, so that it can tell a wait from a freeze. */
  private void tell(Reporter follower) {
    List<Position> news = new ArrayList<>();
    BitSet owed = follower.owed;
    for (int number = owed.nextSetBit(0); number >= 0; number = owed.nextSetBit(number + 1)) {
      Origin origin = origins.get(number);
      if (follower.learns(number, origin.commonUsn)) {
        news.add(new Position(origin.run, origin.commonUsn));
      }
    }
    long sign = self.timing().late() / 2;
    boolean waits = follower.mate.peer() != null && !owed.isEmpty();
    if (!news.isEmpty()
        || follower.unanswered >= Grantor.MOST_UNANSWERED
        || (waits && clock.reached(follower.toldAt + sign))) {
      follower.mate.send(new Common(news));
      follower.toldAt = clock.awake();
      follower.unanswered = 0;
    }
    if (waits) {
      clock.reached(follower.toldAt + sign);
    }
  }
}
