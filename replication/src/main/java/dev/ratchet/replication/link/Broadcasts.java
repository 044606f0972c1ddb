package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.wire.Message.Bulletin;
import dev.ratchet.replication.wire.Message.Bulletins;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Floods small messages to every server, over the links that carry changes. Nothing is journaled or
 * confirmed, so a bulletin may come twice, out of order or not at all.
 *
 * <p>Each server keeps the recent ones and gives them to every new neighbour. So they outlive a
 * restart, a change of the tree and a short cut.
 */
public final class Broadcasts {
  private static final long LIFETIME_MILLIS = 300_000;
  private static final int MAX_KEPT = 20_000;

  // A flood of bulletins must leave a slow line to the changes.
  private static final long PERIOD_MILLIS = 100;
  private static final int A_PERIOD_BETWEEN_SITES = 100;
  private static final int A_PERIOD_IN_A_SITE = 2000;

  /** {@code endsAt} is an uptime. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Kept(long id, long endsAt, byte[] body) {}

  /** What one neighbour has yet to get. The newest goes first, so a backlog delays no news. */
  private static final class Outlet {
    final ArrayDeque<Long> unsent = new ArrayDeque<>();
    long periodEndsAt;
    int allowance;
  }

  private final LocalRun self;
  private final Peers peers;
  private final SequencedMap<Long, Kept> kept = new LinkedHashMap<>();
  private final Map<Peer, Outlet> outlets = new HashMap<>();
  private Consumer<byte[]> listener = _ -> {};

  public Broadcasts(LocalRun self, Peers peers) {
    this.self = self;
    this.peers = peers;
  }

  /** The listener first gets those that have arrived already. */
  public void listen(Consumer<byte[]> next) {
    listener = next;
    kept.values().forEach(bulletin -> next.accept(bulletin.body));
  }

  public void publish(byte[] body) {
    keep(new Kept(self.random().nextLong(), self.now() + LIFETIME_MILLIS, body), null);
  }

  public void received(Peer from, Bulletins message) {
    for (Bulletin bulletin : message.bulletins()) {
      if (!kept.containsKey(bulletin.id())) {
        keep(new Kept(bulletin.id(), self.now() + bulletin.leftMillis(), bulletin.body()), from);
        listener.accept(bulletin.body());
      }
    }
  }

  public void send() {
    while (!kept.isEmpty() && kept.firstEntry().getValue().endsAt <= self.now()) {
      kept.pollFirstEntry();
    }
    if (kept.isEmpty()) {
      outlets.clear();
      return;
    }
    outlets.keySet().removeIf(Peer::isClosed);
    for (Peer peer : peers.active()) {
      if (peer.isFollowed() && peer.isInReach()) {
        send(peer, outlets.computeIfAbsent(peer, _ -> newOutlet()));
      }
    }
  }

  private Outlet newOutlet() {
    Outlet outlet = new Outlet();
    outlet.unsent.addAll(kept.keySet());
    return outlet;
  }

  private void send(Peer peer, Outlet outlet) {
    if (outlet.unsent.isEmpty()) {
      return;
    }
    if (self.reached(outlet.periodEndsAt)) {
      outlet.periodEndsAt = self.now() + PERIOD_MILLIS;
      outlet.allowance = peer.isLocal() ? A_PERIOD_IN_A_SITE : A_PERIOD_BETWEEN_SITES;
    }
    List<Bulletin> batch = new ArrayList<>();
    while (batch.size() < outlet.allowance && !outlet.unsent.isEmpty()) {
      if (kept.get(outlet.unsent.removeLast()) instanceof Kept next && next.endsAt > self.now()) {
        batch.add(new Bulletin(next.id, next.endsAt - self.now(), next.body));
      }
    }
    if (!batch.isEmpty()) {
      outlet.allowance -= batch.size();
      peer.send(new Bulletins(batch));
    }
  }

  private void keep(Kept bulletin, @Nullable Peer from) {
    kept.put(bulletin.id, bulletin);
    if (kept.size() > MAX_KEPT) {
      kept.pollFirstEntry();
    }
    outlets.forEach((peer, outlet) -> {
      if (!peer.equals(from)) {
        outlet.unsent.addLast(bulletin.id);
        if (outlet.unsent.size() > MAX_KEPT) {
          outlet.unsent.removeFirst();
        }
      }
    });
  }
}
