package dev.ratchet.server;

import dev.ratchet.peer.LinkLoop;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * What other threads have for one run's replica. It needs no bound of its own: links are bounded by
 * credit, and clients by their requests in flight.
 */
final class EventQueue {
  /** Keeps the time to the next flush, and so to the next sync, around a millisecond. */
  private static final int MAX_BURST = 1_000;

  private final Queue<ReplicaEvent> events = new ConcurrentLinkedQueue<>();
  private final Thread consumer = Thread.currentThread();
  private volatile long parkedMillis;
  private volatile @Nullable LinkLoop links;
  private volatile long turns;
  private volatile boolean closed;

  void post(ReplicaEvent event) {
    post(event, 0);
  }

  /** Lets the consumer sleep on if it is due to wake within that time. */
  void post(ReplicaEvent event, long withinMillis) {
    events.add(event);
    if (closed) {
      dropAll();
    } else if (parkedMillis > withinMillis) {
      parkedMillis = 0;
      if (links instanceof LinkLoop own) {
        own.wake();
      } else {
        LockSupport.unpark(consumer);
      }
    }
  }

  /** From now on the consumer reads and writes the links itself, between its turns. */
  void takeOverLinks(PeerNetwork network) {
    links = network.takeOverLinks(() -> parkedMillis > 0);
  }

  /** Sends what a turn has flushed. */
  void endTurn() {
    if (links instanceof LinkLoop own) {
      own.write();
    }
  }

  /** Waits up to that long for a first event, and delivers a burst. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the consumer writes it.
  void deliver(Replica replica, long waitMillis) {
    turns++;
    await(waitMillis);
    ReplicaEvent event;
    for (int i = 0; i < MAX_BURST && (event = events.poll()) != null; i++) {
      event.deliver(replica);
    }
  }

  private void await(long millis) {
    parkedMillis = Math.max(0, millis);
    if (!events.isEmpty()) {
      parkedMillis = 0;
    }
    long leftNanos = TimeUnit.MILLISECONDS.toNanos(parkedMillis);
    if (links instanceof LinkLoop own) {
      long endNanos = System.nanoTime() + leftNanos;
      do {
        own.read(leftNanos);
        leftNanos = endNanos - System.nanoTime();
      } while (parkedMillis > 0 && leftNanos > 0);
    } else if (leftNanos > 0) {
      LockSupport.parkNanos(leftNanos);
    }
    parkedMillis = 0;
  }

  HangWatch watchConsumer(long patienceLooks) {
    return new HangWatch(consumer, () -> turns, patienceLooks);
  }

  void close() {
    closed = true;
    dropAll();
  }

  private void dropAll() {
    for (ReplicaEvent event = events.poll(); event != null; event = events.poll()) {
      event.drop();
    }
  }
}
