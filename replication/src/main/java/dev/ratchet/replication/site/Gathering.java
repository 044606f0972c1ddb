package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.wire.Message.RoundRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses this server's panel and the gatherers that it follows, and gathers while anyone follows
 * this one. All choose alike in a healthy site. A bad choice costs only time.
 */
final class Gathering {
  /** The members before this one are the oldest, and have their children in the tree to supply. */
  private static final int FIRST_LEAF = 5;

  /** A large site has two, so that no write waits while one of them stalls. */
  private static final int GATHERERS = 2;

  /**
   * If all gatherers are swamped, the load is at fault. It would swamp them again, or the next
   * ones, as soon as reports came freely.
   */
  private static final long OVERLOAD_MILLIS = 2000;

  /** Only a second overload within this time shows that the first was no passing stall. */
  private static final long RELAPSE_MILLIS = 10_000;

  private final LocalRun self;
  private final Peers peers;
  private final Mates mates;
  private final Mate me;
  private final MemberLists lists;
  private final ShownHeads heads;
  private final Tempo tempo;

  /** When a gatherer was found silent. It is passed over until it is heard again. */
  private final Map<Mate, Long> silentAt = new HashMap<>();

  private final Map<Mate, Long> followedSince = new LinkedHashMap<>();
  private List<RunId> panel = Panel.NONE;
  private @Nullable Gatherer gatherer;
  private int term;
  private long overloadedUntil = Long.MIN_VALUE / 2;
  private boolean relapsed;

  Gathering(
      LocalRun self,
      Peers peers,
      Mates mates,
      Mate me,
      MemberLists lists,
      ShownHeads heads,
      Tempo tempo) {
    this.tempo = tempo;
    this.self = self;
    this.peers = peers;
    this.mates = mates;
    this.me = me;
    this.lists = lists;
    this.heads = heads;
  }

  /** Null unless this server gathers. */
  @Nullable Gatherer gatherer() {
    return gatherer;
  }

  /** Empty in a small site, and unless enough members are fit for one. */
  List<RunId> panel() {
    return panel;
  }

  /** The least time between two reports. An overloaded gatherer gets one a millisecond in all. */
  long reportPauseMillis() {
    return self.now() < overloadedUntil ? lists.members().size() : 0;
  }

  /** Whether a gatherer has gone silent while this server waits for it. If so, it is left. */
  boolean lostGatherer() {
    AwakeClock clock = peers.clock();
    boolean lost = false;
    for (var each : followedSince.entrySet()) {
      if (each.getKey().peer() instanceof Peer peer && !heads.isAllCommon()) {
        long waited = Math.min(heads.uncommonMillis(), peer.quietMillis());
        long since = Math.max(each.getValue(), clock.awake() - waited);
        if (clock.reached(since + self.timing().late() + 2 * tempo.pauseMillis())) {
          lost |= silentAt.put(each.getKey(), clock.awake()) == null;
        }
      }
    }
    return lost;
  }

  /** Takes the first members among those that hear the most of the site, and tells everyone. */
  void choose(Predicate<Mate> isLate) {
    long now = peers.clock().awake();
    silentAt
        .entrySet()
        .removeIf(silent ->
            !(silent.getKey().peer() instanceof Peer peer)
                || peer.isClosed()
                || now - peer.quietMillis() > silent.getValue());
    boolean small = mates.addresses().size() < Tempo.SMALL_SITE;
    List<Mate> ranked = rank(small);
    panel = lists.members().size() > Panel.SIZE ? panelOf(ranked, isLate) : Panel.NONE;
    List<Mate> best = small ? forSmallSite(ranked) : forLargeSite(ranked);
    followedSince.keySet().retainAll(best);
    best.forEach(mate -> followedSince.putIfAbsent(mate, now));
    if (best.stream().allMatch(Mate::isSwamped)) {
      noteOverload();
    }
    boolean gathers =
        lists.settled() != null
            && (followedSince.containsKey(me)
                || mates.linked().stream().anyMatch(mate -> mate.role.follows()));
    if (gathers != (gatherer != null)) {
      gatherer = gathers ? new Gatherer(self, peers.clock(), lists, tempo) : null;
      term++;
    }
    tell(me);
    mates.linked().forEach(this::tell);
  }

  private void noteOverload() {
    long sinceLast = self.now() - overloadedUntil;
    relapsed = sinceLast < 0 ? relapsed : sinceLast < RELAPSE_MILLIS;
    overloadedUntil = self.now() + (relapsed ? RELAPSE_MILLIS : OVERLOAD_MILLIS);
  }

  private List<Mate> rank(boolean small) {
    List<String> candidates = new ArrayList<>(lists.members());
    Collections.rotate(candidates, small ? 0 : -Math.min(FIRST_LEAF, candidates.size() - 1));
    SortedMap<Integer, List<Mate>> byUnheard = new TreeMap<>();
    for (String address : candidates) {
      Mate member = address.equals(self.address()) ? me : mates.at(address);
      if (member != null && isUsable(member)) {
        byUnheard.computeIfAbsent(unheardBy(member), _ -> new ArrayList<>()).add(member);
      }
    }
    List<Mate> usable = new ArrayList<>(candidates.size());
    byUnheard.values().forEach(usable::addAll);
    return usable;
  }

  /** The gatherers have enough to do, and come last. */
  private static List<RunId> panelOf(List<Mate> ranked, Predicate<Mate> isLate) {
    List<Mate> others = new ArrayList<>(ranked);
    Collections.rotate(others, -GATHERERS);
    List<RunId> first =
        others.stream().filter(isLate.negate()).limit(Panel.SIZE).map(Mate::run).sorted().toList();
    return first.size() == Panel.SIZE ? first : Panel.NONE;
  }

  /** Each server gathers for itself, which spares every write a hop. */
  private List<Mate> forSmallSite(List<Mate> ranked) {
    boolean itself =
        ranked.isEmpty()
            || (peers.canBeLeanedOn() && unheardBy(me) <= unheardBy(ranked.getFirst()));
    return List.of(itself ? me : ranked.getFirst());
  }

  private List<Mate> forLargeSite(List<Mate> ranked) {
    if (!ranked.isEmpty()) {
      return ranked.subList(0, Math.min(GATHERERS, ranked.size()));
    }
    // If no member answers, servers that each gathered would only multiply the members' reports.
    List<Mate> kept =
        followedSince.keySet().stream()
            .filter(mate -> !mate.isClosed() && mates.isPresent(mate.address()))
            .toList();
    return kept.isEmpty() ? List.of(me) : kept;
  }

  private boolean isUsable(Mate member) {
    return member.equals(me)
        ? peers.isFit()
        : mates.isPresent(member.address()) && !silentAt.containsKey(member) && !member.lags();
  }

  /** A server that lags comes and goes, and must not move the role each time. */
  private int unheardBy(Mate member) {
    int unheard = 0;
    for (String address : member.equals(me) ? mates.unheard() : member.role.unheard()) {
      unheard += mates.at(address) instanceof Mate mate && mate.lags() ? 0 : 1;
    }
    return unheard;
  }

  private void tell(Mate mate) {
    RoundRole role =
        new RoundRole(
            followedSince.containsKey(mate), gatherer == null ? 0 : term, mates.unheard());
    if (!role.equals(mate.told)) {
      mate.told = role;
      mate.send(role);
    }
  }

  /** Null for a term that has ended, whose reports built on what is now forgotten. */
  @Nullable Gatherer gathererOf(int reportTerm) {
    return reportTerm == term ? gatherer : null;
  }
}
