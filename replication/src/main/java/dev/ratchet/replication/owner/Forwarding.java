package dev.ratchet.replication.owner;

import dev.ratchet.model.OwnerRequest;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.wire.Message.Forward;
import dev.ratchet.replication.wire.Message.Forwarded;
import dev.ratchet.replication.wire.Message.Withdraw;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Takes this server's requests to the owner. A request leaves only once the owner has said that it
 * is ready, so an owner that is gone costs a wait or a plain refusal, and seldom an unknown
 * outcome.
 */
final class Forwarding {
  /** {@code reached} says that an owner has had it, and has let it go. */
  private record Waiting(OwnerRequest request, Executor here, long since, boolean reached) {
    Waiting returned() {
      return new Waiting(request, here, since, true);
    }
  }

  private record Sent(Waiting waiting, Peer owner) {}

  /** A request that this server, as the owner, holds for {@link PlainWrites}. */
  private static final class Kept {
    final Waiting waiting;
    Runnable closing = () -> {};

    Kept(Waiting waiting) {
      this.waiting = waiting;
    }
  }

  private record Finished(OwnerRequest request, Runnable answer) {}

  private final LocalRun self;
  private final Peers peers;
  private final OwnerSearch search;
  private final PlainWrites plainWrites;

  private final Deque<Kept> kept = new ArrayDeque<>();

  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private final List<Finished> finished = new ArrayList<>();

  /** The IDs of those sent that the owner has been asked to drop. */
  private final Set<Long> withdrawn = new HashSet<>();

  private long lastId;
  private long lookedAt;
  private long cutOffSince;
  private boolean closed;

  Forwarding(LocalRun self, Peers peers, OwnerSearch search, PlainWrites plainWrites) {
    this.plainWrites = plainWrites;
    this.self = self;
    this.peers = peers;
    this.search = search;
  }

  void submit(OwnerRequest request, Executor here) {
    if (!self.isServing() || closed) {
      turnAway(request);
    } else {
      waiting.add(new Waiting(request, here, self.now(), false));
    }
  }

  /** While it is closed, no request leaves. Those that have left still get their answers. */
  void setClosed(boolean now) {
    closed = now;
  }

  boolean isIdle() {
    return waiting.isEmpty() && kept.isEmpty() && sent.isEmpty() && finished.isEmpty();
  }

  void received(Peer peer, Forwarded reply) {
    if (!(sent.get(reply.id()) instanceof Sent(Waiting asked, Peer owner)) || !owner.equals(peer)) {
      return;
    }
    sent.remove(reply.id());
    OwnerRequest request = asked.request;
    switch (reply.fate()) {
      case ANSWERED -> finished.add(new Finished(request, () -> request.answered(reply.answer())));
      case UNKNOWN -> fail(request, true);
      case TURNED_AWAY -> {
        search.forget(peer.address());
        waiting.add(asked.returned());
      }
    }
  }

  void advance() {
    if (!sent.isEmpty()) {
      sent.values().removeIf(this::giveUp);
      sent.forEach(this::withdrawIfGivenUp);
    }
    withdrawn.retainAll(sent.keySet());
    if (waiting.isEmpty()) {
      return;
    }
    OwnerSearch.Result found = search.find();
    boolean cutOff = search.isCutOff(found);
    // A server that was frozen has heard nobody either.
    if (!cutOff || self.now() - lookedAt > self.timing().reach()) {
      cutOffSince = self.now();
    }
    lookedAt = self.now();
    for (int left = waiting.size(); left > 0; left--) {
      Waiting next = waiting.remove();
      if (!closed && self.now() - next.since <= patience(next.request, found)) {
        if (found.readiness() == Readiness.READY) {
          dispatch(next, found);
        } else {
          waiting.add(next);
        }
      } else if (closed
          || !cutOff
          || (next.request.hasFallback() && self.now() - cutOffSince < self.timing().silence())
          || (next.reached && found.readiness() == Readiness.PENDING)) {
        turnAway(next.request);
      } else {
        fail(next.request, false);
      }
    }
  }

  private long patience(OwnerRequest request, OwnerSearch.Result found) {
    return found.readiness() == Readiness.UNABLE && !request.hasFallback()
        ? self.timing().owner().dial()
        : self.timing().owner().search();
  }

  private void withdrawIfGivenUp(long id, Sent each) {
    if (each.waiting.request.isGivenUp() && withdrawn.add(id)) {

      each.owner.send(new Withdraw(id));
    }
  }

  private boolean giveUp(Sent each) {
    var _ = peers.reach(each.owner.address());
    boolean lost =
        !each.owner.isInReach() || self.now() - each.waiting.since > self.timing().owner().answer();
    if (lost) {
      fail(each.waiting.request, true);
    }
    return lost;
  }

  private void dispatch(Waiting next, OwnerSearch.Result found) {
    String address = found.address();
    OwnerRequest request = next.request;
    if (address.equals(self.address())) {
      Kept own = new Kept(next);
      kept.add(own);
      own.closing = plainWrites.await(request.notices(), this::releaseOldest);
    } else if (peers.find(address) instanceof Peer owner
        && request.encode() instanceof byte[] bytes) {
      sent.put(++lastId, new Sent(next, owner));
      owner.send(new Forward(lastId, found.uptime(), bytes, request.notices()));
    } else {
      fail(request, false);
    }
  }

  private void releaseOldest(boolean caughtUp) {
    Kept oldest = kept.remove();
    if (caughtUp) {
      finished.add(new Finished(oldest.waiting.request, () -> runHere(oldest)));
    } else {
      oldest.closing.run();
      waiting.add(oldest.waiting.returned());
    }
  }

  private static void runHere(Kept own) {
    own.waiting.request.whenOver(() -> own.waiting.here.execute(own.closing));
    own.waiting.request.runHere();
  }

  private void turnAway(OwnerRequest request) {
    finished.add(new Finished(request, request::turnedAway));
  }

  private void fail(OwnerRequest request, boolean mayHaveRun) {
    finished.add(new Finished(request, () -> request.failed(mayHaveRun)));
  }

  /** Answers, after a token read. */
  void answer() {
    if (!finished.isEmpty() && self.tokenUnchanged()) {
      List<Finished> due = List.copyOf(finished);
      finished.clear();
      due.forEach(each -> each.answer.run());
    }
  }

  /** After a memory revert, another timeline may have sent even what this one has not. */
  void abandon() {
    waiting.forEach(each -> each.request.failed(true));
    sent.values().forEach(each -> each.waiting.request.failed(true));
    finished.forEach(each -> each.request.failed(true));
    kept.forEach(each -> each.waiting.request.failed(true));
    kept.clear();
    waiting.clear();
    sent.clear();
    finished.clear();
  }
}
