package dev.ratchet.replication.site;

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
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gatherer that this server follows, and gathers while anyone follows this one. All
 * choose alike in a healthy site. A bad choice costs only time.
 */
final class Gathering {
  /** The members before this one are the oldest, and have their children in the tree to supply. */
  private static final int FIRST_LEAF = 5;

  private final LocalRun self;
  private final Peers peers;
  private final Mates mates;
  private final Mate me;
  private final MemberLists lists;
  private final ShownHeads heads;
  private final Tempo tempo;

  /** When a gatherer was found silent. It is passed over until it is heard again. */
  private final Map<Mate, Long> silentAt = new HashMap<>();

  private Mate followed;
  private long followedSince;
  private @Nullable Gatherer gatherer;
  private int term;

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
    followed = me;
  }

  /** Null unless this server gathers. */
  @Nullable Gatherer gatherer() {
    return gatherer;
  }

  /** Whether the gatherer has gone silent while this server waits for it. If so, it is left. */
  boolean lostGatherer() {
    AwakeClock clock = peers.clock();
    if (followed.peer() instanceof Peer peer && !heads.isAllCommon()) {
      long waited = Math.min(heads.uncommonMillis(), peer.quietMillis());
      long since = Math.max(followedSince, clock.awake() - waited);
      if (clock.reached(since + self.timing().late() + 2 * tempo.pauseMillis())) {
        silentAt.put(followed, clock.awake());
        return true;
      }
    }
    return false;
  }

  /** Follows the first member among those that hear the most of the site, and tells everyone. */
  void choose() {
    long now = peers.clock().awake();
    silentAt
        .entrySet()
        .removeIf(silent ->
            !(silent.getKey().peer() instanceof Peer peer)
                || peer.isClosed()
                || now - peer.quietMillis() > silent.getValue());
    Mate best = me;
    // In a small site each server gathers for itself, which spares every write a hop.
    boolean small = mates.addresses().size() < Tempo.SMALL_SITE;
    int fewest = small && peers.canBeLeanedOn() ? unheardBy(me) : Integer.MAX_VALUE;
    List<String> candidates = new ArrayList<>(lists.members());
    Collections.rotate(candidates, small ? 0 : -Math.min(FIRST_LEAF, candidates.size() - 1));
    for (String address : candidates) {
      Mate member = address.equals(self.address()) ? me : mates.at(address);
      if (member != null && isUsable(member) && unheardBy(member) < fewest) {
        best = member;
        fewest = unheardBy(member);
      }
    }
    if (fewest == Integer.MAX_VALUE
        && !small
        && !followed.isClosed()
        && mates.isPresent(followed.address())) {
      // If no member answers, servers that each gathered would only multiply the members' reports.
      best = followed;
    }
    followedSince = best.equals(followed) ? followedSince : now;
    followed = best;
    boolean gathers =
        lists.settled() != null
            && (followed.equals(me)
                || mates.linked().stream().anyMatch(mate -> mate.role.follows()));
    if (gathers != (gatherer != null)) {
      gatherer = gathers ? new Gatherer(self, peers.clock(), lists, tempo) : null;
      term++;
    }
    tell(me);
    mates.linked().forEach(this::tell);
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
        new RoundRole(mate.equals(followed), gatherer == null ? 0 : term, mates.unheard());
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
