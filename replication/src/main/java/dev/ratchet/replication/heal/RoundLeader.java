package dev.ratchet.replication.heal;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Pacing;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.log.Staging;
import dev.ratchet.replication.record.BacklogRound;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.StagedChanges;
import dev.ratchet.replication.wire.Message.Changes;
import dev.ratchet.replication.wire.Message.RoundEnd;
import dev.ratchet.replication.wire.Message.RoundPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One heal, at the server that pulls the backlog. It cuts the stream into rounds, passes their
 * blocks along the servers of its site, and journals each round once they have all prepared it. The
 * others then journal it as their ordinary streams reach it.
 */
final class RoundLeader {
  /** Several steps of a round take one thread, so the cores need several rounds at a time. */
  static final int MOST_STAGED = 4;

  /** As many of the largest fit in the heap, beside the one that is being gathered. */
  private static final int MOST_LARGE = 2;

  /**
   * A server that is this much slower than the leader is not waited for until it keeps up again.
   */
  private static final long PATIENCE_MILLIS = 10_000;

  /** A source that has sent nothing for so long has stopped, or given its slot to another. */
  private static final long DRY_MILLIS = 3000;

  private static final long BURST_MILLIS = 2;

  /** More rounds are each shown sooner, but leave more files for a read to look into. */
  private static final int ROUNDS = 20;

  /** The first rounds are an eighth, a quarter and a half, so that the cores start early. */
  private static final int FIRST_SMALLNESS = 3;

  /** A staged round, and how much of the source's journal this one holds with it. */
  private record Closed(List<Position> heads, long sourceUsn, List<String> chain) {}

  private final LocalRun self;
  private final Log log;

  private final Peers peers;
  private final Pacing pacing;

  private final Staging staging;
  private final Map<RunId, Long> gathered = new HashMap<>();
  private final Deque<Closed> closed = new ArrayDeque<>();
  private final Set<String> notBehind = new HashSet<>();
  private final Set<String> late = new HashSet<>();
  private Peer source;
  private BacklogRound open = new BacklogRound();
  private List<String> chain = List.of();
  private boolean gathering = true;

  private int smallness = FIRST_SMALLNESS;

  private long sourceUsn;
  private long remaining;
  private long largestBacklog;
  private long fedAt;
  private double spentUntil;
  private long turnAt;

  RoundLeader(LocalRun self, Log log, Peers peers, Pacing pacing, Peer source) {

    this.self = self;
    this.log = log;
    this.peers = peers;
    this.pacing = pacing;
    this.source = source;
    staging = log.staging();
    fedAt = self.now();
  }

  /** Returns false once the stream is back on the live path. */
  boolean advance() {
    // Both ends dial at a heal, so the link is often replaced.
    if (peers.find(source.address()) instanceof Peer now && now.run().equals(source.run())) {
      source = now;
    }
    gather();
    if (!closed.isEmpty() && self.disk().hasRoom() && isDue(closed.element())) {
      Closed round = closed.remove();
      long before = log.lastUsn();
      if (!log.receiveStaged(round.heads)) {
        abandon();
        return false;
      }
      log.raise(new Position(source.run(), round.sourceUsn));
      if (log.lastUsn() > before) {
        pacing.backlogEntered();
      }
      turnAt = self.now();

      self.again();
    }
    boolean goesOn = gathering || open.count() > 0 || !closed.isEmpty();
    if (goesOn) {
      source.inbound().divert(sourceUsn);
    } else {
      source.inbound().endDiversion();
    }
    return goesOn;
  }

  /** Gives up all that is not journaled. */
  void abandon() {
    staging.dropAll();
    source.inbound().endDiversion();
    source.inbound().rewind();
  }

  /**
   * Whether a server has dropped out that was to pass a round on, which the later ones then lack.
   */
  boolean hasLostMate() {
    return Stream.concat(Stream.of(chain), closed.stream().map(Closed::chain))
        .flatMap(addresses -> addresses.stream().limit(Math.max(0, addresses.size() - 1)))
        .anyMatch(address -> !(peers.find(address) instanceof Peer peer && peer.isServing()));
  }

  void leaveOut(String address) {
    notBehind.add(address);
  }

  private void gather() {
    while (gathering && !isFull() && self.reached((long) spentUntil)) {
      Changes next = source.inbound().next();
      if (next == null) {
        gathering = !self.reached(fedAt + DRY_MILLIS);
        break;
      }
      // What is left waits for the live path, which also knows what to do about a gap.
      gathering = next.remaining() >= self.tuning().bulkBacklog() && take(next);
      fedAt = self.now();
    }
    if (open.count() > 0 && (isFull() || !gathering) && hasRoomForOpen()) {
      close();
    }
  }

  private boolean hasRoomForOpen() {
    return closed.size() < MOST_LARGE
        || (closed.size() < MOST_STAGED
            && staging.weight() + open.weight() <= MOST_LARGE * staging.roundWeight());
  }

  private boolean isFull() {
    long enough = Math.max(self.tuning().healBacklog(), largestBacklog / ROUNDS);
    return open.count() >= enough
        || open.weight() >= Math.max(1, staging.roundWeight() >> smallness);
  }

  private boolean take(Changes message) {
    if (message.block() instanceof StagedChanges || !hasNoGap(message.block())) {
      return false;
    }
    PackedChanges block = lacking(message.block());
    if (block != null) {
      boolean first = open.count() == 0;
      if (!open.add(block)) {
        return false;
      }
      block.heads().forEach(head -> gathered.put(head.run(), head.usn()));
      chain = first ? mates() : chain;
      SiteHeal.passOn(peers, chain, onward -> new RoundPart(self.address(), onward, first, block));
      // Half of a source's budget, since the links that carry it also carry clients' writes.
      spentUntil =
          Math.max(spentUntil, (double) (self.now() - BURST_MILLIS))
              + block.packedBytes() * 2000.0 / self.tuning().bulkBytesPerSecond();
    }
    sourceUsn = Math.max(sourceUsn, message.untilUsn());
    remaining = message.remaining();
    largestBacklog = Math.max(largestBacklog, remaining);
    source.inbound().staged();
    return true;
  }

  /** Only a memory revert could make a change of this very run new here. */
  private boolean hasNoGap(ChangeBlock block) {
    // Safety rule: no-gaps.
    if (block instanceof PackedChanges packed) {
      return packed.spans().stream()
          .allMatch(span ->
              (span.origin().equals(self.run()) ? span.lastUsn() : span.previousUsn())
                  <= head(span.origin()));
    }
    Map<RunId, Long> heads = new HashMap<>();
    for (Change change : block.changes()) {
      long head = heads.getOrDefault(change.origin(), head(change.origin()));
      if (change.originUsn() > head) {
        if (change.previousUsn() != head || change.origin().equals(self.run())) {
          return false;
        }
        heads.put(change.origin(), change.originUsn());
      }
    }
    return true;
  }

  private @Nullable PackedChanges lacking(ChangeBlock block) {
    if (block instanceof PackedChanges packed) {
      return packed.beyond(this::head);
    }
    List<Change> changes =
        block.changes().stream()
            .filter(change -> change.originUsn() > head(change.origin()))
            .toList();
    return changes.isEmpty() ? null : PackedChanges.of(changes);
  }

  private long head(RunId origin) {
    return Math.max(gathered.getOrDefault(origin, 0L), log.ledger().vector().head(origin));
  }

  private List<String> mates() {
    return peers.all().stream()
        .filter(peer -> SiteHeal.takesPart(peer) && !peer.equals(source))
        .map(Peer::address)
        .filter(address -> !notBehind.contains(address))
        .sorted()
        .toList();
  }

  private void close() {
    BacklogRound round = open;
    boolean first = smallness == FIRST_SMALLNESS;
    open = new BacklogRound();
    smallness = Math.max(0, smallness - 1);
    turnAt = closed.isEmpty() ? self.now() : turnAt;
    fedAt = self.now();
    staging.add(round, remaining);
    closed.add(new Closed(round.heads(), sourceUsn, chain));
    SiteHeal.passOn(
        peers,
        chain,
        onward ->
            new RoundEnd(self.address(), onward, first, round.heads(), round.count(), remaining));
    self.again();
  }

  private boolean isDue(Closed round) {
    if (log.ledger().vector().holds(round.heads)) {
      return true;
    }
    if (staging.readyCount() == 0) {
      turnAt = self.now();
    }
    List<String> unready = new ArrayList<>();
    for (String address : round.chain) {
      if (peers.find(address) instanceof Peer peer
          && peer.isServing()
          && !notBehind.contains(address)
          && !peer.outbound().isReadyFor(round.heads)) {
        unready.add(address);
      }
    }
    boolean due =
        (staging.readyCount() > 0 && late.containsAll(unready))
            || self.reached(turnAt + PATIENCE_MILLIS);
    if (due) {
      late.clear();
      late.addAll(unready);
    }
    return due;
  }
}
