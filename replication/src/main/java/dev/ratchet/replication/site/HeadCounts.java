package dev.ratchet.replication.site;

import dev.ratchet.model.Format;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.wire.Message.HeadCount;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How large the site is to its other servers. A server that is out of this one's reach, and in
 * theirs, still writes and reads with their help, so "half of the site" has to count it.
 */
final class HeadCounts {
  private final Map<Peer, Integer> heard = new HashMap<>();
  private final Map<Peer, Integer> told = new HashMap<>();

  void received(Peer peer, HeadCount count) {
    heard.keySet().removeIf(Peer::isClosed);
    heard.put(peer, count.others());
  }

  /** How many mates this server has by that one's count. */
  int matesBy(@Nullable Peer peer) {
    return peer == null ? 0 : 1 + heard.getOrDefault(peer, 0);
  }

  void tell(Peer peer, int others) {
    if (peer.format() >= Format.THIRD && others != told.getOrDefault(peer, 0)) {
      told.keySet().removeIf(Peer::isClosed);
      told.put(peer, others);
      peer.send(new HeadCount(others));
    }
  }
}
