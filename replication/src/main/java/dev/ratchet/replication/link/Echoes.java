package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.wire.Message.Echo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells a fault of this server's own network from a peer's: it holds up the echoes from all of
 * them. TCP turns a lost packet into such a delay.
 */
final class Echoes {
  /** So many peers are timed. */
  private static final int TIMED = 3;

  /** So many of the quietest members are asked at a time, until one fails to answer. */
  private static final int WATCHED = 2;

  private static final long NONE = Long.MAX_VALUE;

  /**
   * @param lateMillis for how long even the best of the timed peers' echoes were overdue
   */
  record Period(long lateMillis, boolean heardAny) {}

  /** One link's echoes, in awake time. At most one is on its way. */
  private static final class Probe {
    long askedAt = NONE;
    long leastMillis = NONE;
    long countedUntil;
    long lateMillis;
  }

  private final LocalRun self;
  private final Peers peers;
  private final MemberLists lists;
  private final Map<Peer, Probe> probes = new HashMap<>();
  private List<Peer> timed = List.of();
  private long nextTimingAt;
  private long nextWatchAt;
  private boolean heardAny;
  private boolean apart;

  Echoes(LocalRun self, Peers peers, MemberLists lists) {
    this.self = self;
    this.peers = peers;
    this.lists = lists;
  }

  void received(Peer peer, Echo echo) {
    if (!echo.returns()) {
      peer.send(new Echo(true));
    } else if (probes.get(peer) instanceof Probe probe && probe.askedAt != NONE) {
      count(peer, probe);
      probe.leastMillis = Math.min(probe.leastMillis, ageOf(peer));
      probe.askedAt = NONE;
      heardAny = true;
    }
  }

  /** Called on every turn. Round trips are timed only while something hangs on this server. */
  void advance(boolean times) {
    if (times && self.now() >= nextTimingAt) {
      nextTimingAt = self.now() + self.patience().parent();
      timed = timed.isEmpty() ? chooseTimed() : timed;
      timed.forEach(this::ask);
    }
    if (self.now() >= nextWatchAt) {
      // On the beat of a parent's pulses, which this server sends if it has to watch.
      long period = self.patience().parentPulse();
      nextWatchAt = (Math.floorDiv(self.now(), period) + 1) * period;
      apart = self.isServing() && (apart || endsWanLink()) && watch();
    }
  }

  /**
   * Members come first. One link would not show which end is at fault, and WAN links alone may
   * share a full line.
   */
  private List<Peer> chooseTimed() {
    List<Peer> chosen = new ArrayList<>(linkedMembers());
    peers.all().stream().filter(Peer::isLocal).forEach(chosen::add);
    peers.all().stream().filter(Peer::isLasting).forEach(chosen::add);
    List<Peer> first = chosen.stream().filter(Peer::saidServing).distinct().limit(TIMED).toList();
    return first.size() > 1 && first.getFirst().isLocal() ? first : List.of();
  }

  /** From this server on, so that no member is asked by all. */
  private List<Peer> linkedMembers() {
    List<String> members = new ArrayList<>(lists.members());
    Collections.rotate(members, -members.indexOf(self.address()));
    return members.stream().map(peers::find).filter(Objects::nonNull).toList();
  }

  Period endPeriod() {
    probes.keySet().removeIf(Peer::isClosed);
    probes.forEach(this::count);
    long least =
        timed.stream()
            .mapToLong(peer -> probes.get(peer) instanceof Probe probe ? probe.lateMillis : 0)
            .min()
            .orElse(0);
    Period period = new Period(least, heardAny);
    probes.values().forEach(probe -> probe.lateMillis = 0);
    timed = List.of();
    heardAny = false;
    return period;
  }

  private void count(Peer peer, Probe probe) {
    long usual = peer.isLocal() ? 0 : probe.leastMillis;
    if (probe.askedAt != NONE && ageOf(peer) - overdueMillis() >= usual) {
      long now = peers.clock().awake();
      probe.lateMillis += now - Math.max(probe.askedAt + usual, probe.countedUntil);
      probe.countedUntil = now;
    }
  }

  private boolean endsWanLink() {
    for (Peer peer : peers.active()) {
      if (!peer.isLocal() && peer.isMyChild()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether most members have fallen silent. */
  private boolean watch() {
    int members = lists.members().size();
    int own = lists.members().contains(self.address()) ? 1 : 0;
    if (members - own < 2) {
      return false;
    }
    List<Peer> linked = linkedMembers();
    boolean doubts =
        linked.stream().anyMatch(peer -> silenceOf(peer) > 0 && silenceOf(peer) < overdueMillis());
    linked.stream()
        .filter(peer -> ageOf(peer) < 0 && 2 * peer.quietMillis() >= self.patience().parentPulse())
        .sorted(Comparator.comparingLong(Peer::quietMillis).reversed())
        .limit(doubts ? members : WATCHED)
        .forEach(this::ask);
    long heard = linked.stream().filter(peer -> silenceOf(peer) < overdueMillis()).count();
    return 2 * (heard + own) < members;
  }

  /** For how long it has owed an echo and sent nothing else either. */
  private long silenceOf(Peer peer) {
    return Math.min(ageOf(peer), peer.quietMillis());
  }

  /** Of the echo that is on its way, or -1. */
  private long ageOf(Peer peer) {
    return probes.get(peer) instanceof Probe probe && probe.askedAt != NONE
        ? peers.clock().awake() - probe.askedAt
        : -1;
  }

  /** With the wait for its turn, this gives a mate as long as a silent parent gets. */
  private long overdueMillis() {
    return self.patience().parent() - self.patience().parentPulse();
  }

  private void ask(Peer peer) {
    Probe probe = probes.computeIfAbsent(peer, _ -> new Probe());
    if (probe.askedAt == NONE && !peer.isClosed()) {
      probe.askedAt = peers.clock().awake();
      peer.send(new Echo(false));
    }
  }

  /** Whether another site's WAN link has ended here, and most of this site's members are silent. */
  boolean isApart() {
    return apart;
  }
}
