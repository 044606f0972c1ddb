package dev.ratchet.replication.write;

import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.replication.identity.Self;
import dev.ratchet.replication.link.Inflow;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.ServerEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds requests whose session token is not shown yet, and fetches what they wait for. */
public final class Sessions {
  private static final int MOST_WAITING = 10_000;
  private static final long TIMEOUT_MILLIS = 2000;

  /** The token's own server gets this long before its witnesses and the voters are tried too. */
  private static final long WIDEN_MILLIS = 100;

  /** Bounds the pulls that clients can cause, with made-up tokens too. */
  private static final long WAVE_MILLIS = 20;

  private static final int RUNS_PER_WAVE = 16;

  private record Waiting(SessionToken token, SessionWaiter waiter, long since) {}

  private final Self self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final List<Waiting> waiting = new ArrayList<>();
  private long nextWaveAt;
  private long nextWideWaveAt;

  public Sessions(Self self, Log log, Applier applier, Peers peers) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
  }

  public void await(SessionToken token, SessionWaiter waiter) {
    if (waiting.size() >= MOST_WAITING || !self.isOpen()) {
      waiter.finish(false);
    } else {
      waiting.add(new Waiting(token, waiter, self.now()));
    }
  }

  public void advance() {
    if (waiting.isEmpty()) {
      return;
    }
    waiting.removeIf(this::finish);
    Map<RunId, Waiting> lacking = new LinkedHashMap<>();
    for (Waiting request : waiting) {
      if (log.ledger().vector().position(request.token.run()) >= request.token.usn()) {
        log.hurryToWitnesses();
      } else if (lacking.size() < RUNS_PER_WAVE) {
        lacking.putIfAbsent(request.token.run(), request);
      }
    }
    if (!lacking.isEmpty() && self.reached(nextWaveAt)) {
      nextWaveAt = self.now() + WAVE_MILLIS;
      boolean wide = self.now() >= nextWideWaveAt;
      nextWideWaveAt = wide ? self.now() + WIDEN_MILLIS : nextWideWaveAt;
      for (Waiting request : lacking.values()) {
        fetch(request.token, wide && self.now() - request.since >= WIDEN_MILLIS);
      }
    }
  }

  private boolean finish(Waiting request) {
    boolean covered = applier.shows(request.token.run(), request.token.usn());
    boolean done = covered || self.now() - request.since > TIMEOUT_MILLIS;
    if (done) {
      request.waiter.finish(covered);
    }
    return done;
  }

  private void fetch(SessionToken token, boolean wide) {
    Set<String> sources =
        new LinkedHashSet<>(wide ? log.ledger().electorate().voters() : List.of());
    for (ServerEntry entry : log.ledger().roster().active()) {
      if (entry.address().hashCode() == token.serverHash()) {
        sources.add(entry.address());
        sources.addAll(wide ? entry.witnesses() : List.of());
      }
    }
    for (String address : sources) {
      Peer peer = peers.reach(address);
      boolean flowing =
          peer != null
              && peer.run().equals(token.run())
              && peer.inflow().state() == Inflow.State.ACTIVE;
      if (peer != null && !flowing) {
        peer.inflow().fetch(token.run());
      }
    }
  }

  public void abandon() {
    waiting.forEach(request -> request.waiter.finish(false));
    waiting.clear();
  }
}
