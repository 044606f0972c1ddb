package dev.ratchet.write;

import dev.ratchet.model.ReplicaHandle;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which connection sent each write that has lately left for the owner. One that is
 * forgotten counts as a stranger's, which can only cost a refusal. Safe for any thread.
 */
final class ForwardIds {
  private static final int KEPT = 1 << 13;

  private final ReplicaHandle replica;
  private final SequencedMap<Long, Object> connections = new LinkedHashMap<>();
  private long issued;

  ForwardIds(ReplicaHandle replica) {
    this.replica = replica;
  }

  /** Never 0. Each run counts from a start of 48 bits that is as random as its ID. */
  synchronized long issue(Object connection) {
    long id = (replica.sessionToken(0).run().low() >>> Short.SIZE) + ++issued;
    connections.put(id, connection);
    if (connections.size() > KEPT) {
      connections.pollFirstEntry();
    }
    return id;
  }

  synchronized @Nullable Object connectionOf(long id) {
    return connections.get(id);
  }
}
