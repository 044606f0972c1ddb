package dev.ratchet.ldap.capacity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The clients that wait for room to send a large entry. A client has one place however many
 * searches it has, so a flood delays another client by one entry. Safe for any thread.
 */
public final class RoomQueue {
  /**
   * A waiting search asks every 20 ms. One that has stopped has ended, or its client is not
   * reading.
   */
  private static final long PLACE_KEPT_NANOS = MILLISECONDS.toNanos(250);

  private final SequencedMap<Object, Long> lastAsked = new LinkedHashMap<>();

  /** Whether there is room, and nobody has waited for it longer. A lack of room gives a place. */
  public synchronized boolean isNext(Object client, boolean hasRoom, long nowNanos) {
    while (!lastAsked.isEmpty()
        && nowNanos - lastAsked.firstEntry().getValue() > PLACE_KEPT_NANOS) {
      lastAsked.pollFirstEntry();
    }
    if (!hasRoom || lastAsked.containsKey(client)) {
      lastAsked.put(client, nowNanos);
    }
    return hasRoom && (lastAsked.isEmpty() || lastAsked.firstEntry().getKey().equals(client));
  }

  /** The same, but a client that is next gives its place up. */
  public synchronized boolean takeTurn(Object client, boolean hasRoom, long nowNanos) {
    boolean next = isNext(client, hasRoom, nowNanos);
    if (next) {
      lastAsked.remove(client);
    }
    return next;
  }
}
