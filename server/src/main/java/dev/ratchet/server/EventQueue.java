package dev.ratchet.server;

import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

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
      LockSupport.unpark(consumer);
    }
  }

  /** Waits up to that long for a first event, and delivers a burst. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the consumer writes it.
  void deliver(Replica replica, long waitMillis) {
    turns++;
    if (waitMillis > 0 && events.isEmpty()) {
      parkedMillis = waitMillis;
      if (events.isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(waitMillis));
      }
      parkedMillis = 0;
    }
    ReplicaEvent event;
    for (int i = 0; i < MAX_BURST && (event = events.poll()) != null; i++) {
      event.deliver(replica);
    }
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
