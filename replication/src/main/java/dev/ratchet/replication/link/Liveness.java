package dev.ratchet.replication.link;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The one view of how long a server has been away. It counts only time in which this server ran, so
 * a server that was frozen blames nobody else. It may start a wait, a refusal, a proposal or an
 * alarm, and proves nothing. Each count begins with the first call for its address, and that call
 * must be repeated while the count matters.
 */
public final class Liveness {
  /** The awake time of a server's last sign. */
  private static final class Moment {
    long at;
  }

  private final Peers peers;
  private final Map<String, Moment> heardAt = new HashMap<>();
  private final Map<String, Moment> servedAt = new HashMap<>();

  Liveness(Peers peers) {
    this.peers = peers;
  }

  /** How long nothing has come from it. */
  public long silentMillis(String address) {
    return since(heardAt, address, peers.find(address));
  }

  /** How long it has been silent, at its gate, or with a full or slow disk. */
  public long absentMillis(String address) {
    Peer peer = peers.find(address);
    return since(servedAt, address, peer != null && peer.saidServing() ? peer : null);
  }

  /** Whether it refuses connections, or has not served for as long as a rescue waits. */
  public boolean isGone(String address) {
    return absentMillis(address) >= peers.timing().rescue()
        || (peers.find(address) == null && peers.hasFailed(address));
  }

  private long since(Map<String, Moment> times, String address, @Nullable Peer sign) {
    long now = peers.clock().awake();
    Moment last = times.get(address);
    if (last == null) {
      last = new Moment();
      last.at = now;
      times.put(address, last);
    }
    if (sign != null) {
      last.at = now - sign.quietMillis();
    }
    return now - last.at;
  }
}
