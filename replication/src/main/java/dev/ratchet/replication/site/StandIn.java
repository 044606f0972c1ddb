package dev.ratchet.replication.site;

import dev.ratchet.replication.link.AwakeClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Grants leases in the place of a writer that a reader cannot hear.
 *
 * <p>Such a lease names the writes of that writer that this server has reported shown. With its
 * next report, this server tells the writer how long the lease still runs, and the writer waits
 * that out. Once the writer has shown that it is alive, the leases have no length, so it waits only
 * once.
 */
final class StandIn {
  /** How long a writer counts as alive after a mark. */
  private static final long ALIVE_MILLIS = 1000;

  private static final class Writer {
    long askedAt;
    long leasesEndAt;
    long aliveUntil;
  }

  private final AwakeClock clock;
  private final Map<String, Writer> writers = new HashMap<>();

  StandIn(AwakeClock clock) {
    this.clock = clock;
  }

  void track(List<String> addresses) {
    writers.keySet().retainAll(addresses);
  }

  /** Returns the length of a lease that stands in for these writers. */
  long grant(List<String> unheard, long mostMillis) {
    long millis = mostMillis;
    for (String address : unheard) {
      millis = writer(address).aliveUntil > clock.awake() ? 0 : millis;
    }
    for (String address : unheard) {
      Writer writer = writer(address);
      writer.askedAt = clock.awake();
      writer.leasesEndAt = Math.max(writer.leasesEndAt, clock.awake() + millis);
    }
    return millis;
  }

  private Writer writer(String address) {
    return writers.computeIfAbsent(address, _ -> new Writer());
  }

  void marked(String address) {
    Writer writer = writers.get(address);
    if (writer != null && clock.awake() - writer.askedAt <= Readers.LEASE_MILLIS) {
      writer.aliveUntil = clock.awake() + ALIVE_MILLIS;
    }
  }

  /** How long the leases that were granted in that writer's place still run. */
  long holdMillis(String address) {
    Writer writer = writers.get(address);
    return writer == null ? 0 : Math.max(0, writer.leasesEndAt - clock.awake());
  }
}
