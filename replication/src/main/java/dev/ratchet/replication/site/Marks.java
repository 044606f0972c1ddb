package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.Mark;
import dev.ratchet.replication.wire.Message.Queued;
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

  /**
   * A writer that is heard this long after a mark that is not shown may go on without half of its
   * site.
   */
  private static final long OVERDUE_MILLIS = 200;

  /** Less than a writer waits before it finds a reader late. */
  private static final long QUEUED_MILLIS = 50;

  private record Arrival(Position change, long usn, long at) {}

  private static final class Awaited {
    final Deque<Arrival> lacking = new ArrayDeque<>();
    final Deque<Arrival> held = new ArrayDeque<>();
    long queuedAt;
  }

  private final Vector vector;
  private final Applier applier;
  private final AwakeClock clock;
  private final StandIn standIn;
  private final Map<Peer, Awaited> byPeer = new LinkedHashMap<>();
  private final Map<String, Position> markedWrites = new LinkedHashMap<>();
  private final Map<String, Position> earlierWrites = new LinkedHashMap<>();
  private final Map<String, Position> overdueWrites = new LinkedHashMap<>();
  private final Map<String, Position> shownWrites = new LinkedHashMap<>();
  private List<String> excused = List.of();

  Marks(Vector vector, Applier applier, AwakeClock clock, StandIn standIn) {
    this.standIn = standIn;
    this.clock = clock;
    this.vector = vector;
    this.applier = applier;
  }

  void received(Peer peer, Mark mark) {
    standIn.marked(peer.address());
    if (mark.change().run().equals(peer.run())) {
      Position last = markedWrites.put(peer.address(), mark.change());
      if (last != null && !last.run().equals(peer.run())) {
        earlierWrites.put(peer.address(), last);
      }
    }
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

  /** Reports the marks that are shown now, and with {@code queued} why the others are not. */
  void advance(boolean queued) {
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
      if (queued) {
        tellQueued(entry.getKey(), awaited);
      }
      noteOverdue(entry.getKey(), awaited.held);
      noteOverdue(entry.getKey(), awaited.lacking);
    }
  }

  private void tellQueued(Peer writer, Awaited awaited) {
    Arrival oldest = awaited.held.peek();
    if (oldest != null
        && writer.format() >= Format.THIRD
        && clock.reached(Math.max(oldest.at(), awaited.queuedAt) + QUEUED_MILLIS)) {
      awaited.queuedAt = clock.awake();
      writer.send(new Queued());
    }
  }

  private void noteOverdue(Peer writer, Deque<Arrival> marks) {
    long before = clock.awake() - writer.quietMillis() - OVERDUE_MILLIS;
    for (Arrival mark : marks) {
      if (mark.at() > before) {
        return;
      } else if (mark.change().run().equals(writer.run())) {
        overdueWrites.put(writer.address(), mark.change());
      }
    }
  }

  /** The servers whose leases this one goes without. */
  void excuse(List<String> addresses) {
    excused = addresses;
  }

  /**
   * The newest writes that this server has reported shown, of the servers that a reader may have
   * missed. One whose lease had lapsed may have missed any that has stopped since. A writer that
   * only the reader cannot hear may also have given up on this server.
   */
  List<Position> shownWritesFor(LeaseAsk ask) {
    List<Position> writes = new ArrayList<>();
    for (String address : ask.lapsed() ? shownWrites.keySet() : ask.unheard()) {
      Position write = shownWrites.get(address);
      if (write != null) {
        writes.add(write);
      }
    }
    for (Peer writer : byPeer.keySet()) {
      Position overdue = overdueWrites.get(writer.address());
      if (overdue != null
          && overdue.run().equals(writer.run())
          && holds(overdue)
          && ask.unheard().contains(writer.address())
          && !excused.contains(writer.address())
          && writer.quietMillis() < Grantor.SPLIT_MILLIS) {
        writes.add(overdue);
      }
    }
    return writes;
  }

  /**
   * Whether a server has announced a write that is not shown here. Without a witness that is no
   * sign of its being acknowledged, unless it was overdue.
   */
  boolean lacksWriteOf(String address, boolean hasWitness) {
    Position write = (hasWitness ? markedWrites : overdueWrites).get(address);
    return write != null && !shows(write);
  }

  /** Whether the last write that an earlier run of that server announced is held, but not shown. */
  boolean hidesEarlierWriteOf(Peer writer) {
    Position write = markedWrites.get(writer.address());
    if (write != null && write.run().equals(writer.run())) {
      write = earlierWrites.get(writer.address());
    }
    return write != null && holds(write) && !shows(write);
  }

  void track(List<String> addresses) {
    List.of(markedWrites, earlierWrites, overdueWrites, shownWrites)
        .forEach(writes -> writes.keySet().retainAll(addresses));
  }

  private boolean holds(Position change) {
    return vector.position(change.run()) >= change.usn();
  }

  private boolean shows(Position change) {
    return applier.shows(change.run(), change.usn());
  }
}
