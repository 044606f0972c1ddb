package dev.ratchet.replication.site;

import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.Mark;
import dev.ratchet.replication.wire.Message.Shows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changes that other servers of the site wait for this one to show. */
final class Marks {
  /** Beyond this many from one server, a mark stands for the one before it too. */
  private static final int MOST_KEPT = 256;

  private record Arrival(Position change, long usn, long at) {}

  private static final class Awaited {
    final Deque<Arrival> lacking = new ArrayDeque<>();
    final Deque<Arrival> held = new ArrayDeque<>();
  }

  private final Vector vector;
  private final Applier applier;
  private final AwakeClock clock;
  private final StandIn standIn;
  private final Map<Peer, Awaited> byPeer = new LinkedHashMap<>();

  private final Map<String, Position> shownWrites = new LinkedHashMap<>();

  Marks(Vector vector, Applier applier, AwakeClock clock, StandIn standIn) {
    this.standIn = standIn;
    this.clock = clock;
    this.vector = vector;
    this.applier = applier;
  }

  void received(Peer peer, Mark mark) {
    standIn.marked(peer.address());
    add(
        byPeer.computeIfAbsent(peer, _ -> new Awaited()).lacking,
        new Arrival(mark.change(), mark.usn(), clock.awake()));
  }

  /** Only a mark of the same origin implies an earlier one, so the others are all kept. */
  private static void add(Deque<Arrival> marks, Arrival mark) {
    if (marks.size() >= MOST_KEPT && marks.getLast().change().run().equals(mark.change().run())) {
      marks.removeLast();
    }
    marks.add(mark);
  }

  /** Reports the marks that are shown now. */
  void advance() {
    byPeer.keySet().removeIf(Peer::isClosed);
    for (Map.Entry<Peer, Awaited> entry : byPeer.entrySet()) {
      Awaited awaited = entry.getValue();
      while (!awaited.lacking.isEmpty() && holds(awaited.lacking.element().change())) {
        add(awaited.held, awaited.lacking.remove());
      }
      long shownUsn = 0;
      while (!awaited.held.isEmpty() && shows(awaited.held.element().change())) {
        Arrival mark = awaited.held.remove();
        shownUsn = mark.usn();
        if (mark.change().run().equals(entry.getKey().run())) {
          shownWrites.put(entry.getKey().address(), mark.change());
        }
      }
      if (shownUsn > 0) {
        entry.getKey().send(new Shows(shownUsn, standIn.holdMillis(entry.getKey().address())));
      }
    }
  }

  /**
   * The newest writes that this server has reported shown, of the servers that a reader may have
   * missed. One whose lease had lapsed may have missed any that has stopped since.
   */
  List<Position> shownWritesFor(LeaseAsk ask) {
    List<Position> writes = new ArrayList<>();
    for (String address : ask.lapsed() ? shownWrites.keySet() : ask.unheard()) {
      Position write = shownWrites.get(address);
      if (write != null) {
        writes.add(write);
      }
    }
    return writes;
  }

  /** How long the oldest of a server's marks has been waiting to be shown, or 0. */
  long waitingMillis(Peer peer) {
    Awaited awaited = byPeer.get(peer);
    Arrival oldest =
        awaited == null ? null : (awaited.held.isEmpty() ? awaited.lacking : awaited.held).peek();
    return oldest == null ? 0 : clock.awake() - oldest.at;
  }

  void track(List<String> addresses) {
    shownWrites.keySet().retainAll(addresses);
  }

  private boolean holds(Position change) {
    return vector.position(change.run()) >= change.usn();
  }

  private boolean shows(Position change) {
    return applier.shows(change.run(), change.usn());
  }
}
