package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ratchet.ldap.capacity.ClientMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Takes memory back while it is short, first from those who have held the most for the longest
 * without using it. It looks at the connections of all network threads, from one thread of its own.
 */
public final class Reclaimer {
  public static final long PASS_MILLIS = 50;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private record Holding(ClientConnection connection, long bytes, long quietNanos) {
    boolean isIdle() {
      return quietNanos > PATIENCE_NANOS;
    }

    double blame() {
      return (double) bytes * (quietNanos + MILLISECONDS.toNanos(PASS_MILLIS));
    }
  }

  private final ClientMemory memory;
  private final List<NetworkLoop> loops;
  private long lastRoomNanos = System.nanoTime();

  public Reclaimer(ClientMemory memory, List<NetworkLoop> loops) {
    this.memory = memory;
    this.loops = loops;
  }

  public void pass() {
    long now = System.nanoTime();
    lastRoomNanos = memory.isTight() ? lastRoomNanos : now;
    if (!memory.isShort()) {
      return;
    }
    // A client that does a little now and then must not keep the others' searches waiting.
    boolean pressing = memory.isExhausted() || now - lastRoomNanos > PATIENCE_NANOS;
    List<Holding> holdings = holdings(now);
    long total = holdings.stream().mapToLong(Holding::bytes).sum();
    long idle = holdings.stream().filter(Holding::isIdle).mapToLong(Holding::bytes).sum();
    for (Holding holding : holdings) {
      if ((holding.isIdle() && memory.wouldCrowd(idle))
          || (pressing && memory.wouldRunShort(total))) {
        holding.connection.shed();
        total -= holding.bytes;
        idle -= holding.isIdle() ? holding.bytes : 0;
      }
    }
  }

  private List<Holding> holdings(long now) {
    List<Holding> holdings = new ArrayList<>();
    for (NetworkLoop loop : loops) {
      for (ClientConnection connection : loop.connections) {
        long bytes = connection.heldBytes();
        if (bytes > 0) {
          holdings.add(new Holding(connection, bytes, connection.quietNanos(now)));
        }
      }
    }
    holdings.sort(Comparator.comparingDouble(Holding::blame).reversed());
    return holdings;
  }
}
