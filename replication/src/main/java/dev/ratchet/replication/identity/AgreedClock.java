package dev.ratchet.replication.identity;

import dev.ratchet.replication.port.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The time that dates changes: the host's wall clock, unless most of the clocks in reach prove it
 * wrong. Theirs are kept as distances from the uptime, so a jump of this host's never counts.
 */
public final class AgreedClock {
  /** How often each link's far end is asked for its time. */
  public static final long ASK_MILLIS = 2000;

  private static final long FRESH_MILLIS = 5 * ASK_MILLIS / 2;

  /** For this long a server that is out of reach still speaks for this host's clock. */
  private static final long KEPT_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Older readings make up this number, so that two servers that are cut off have an umpire. */
  private static final int FEWEST_PEERS = 2;

  /** Two sound clocks take longer than this to drift apart by a millisecond. */
  private static final long DRIFT_MILLIS = 5000;

  /** Clocks that differ by less are left alone. */
  private static final long SLACK_MILLIS = 10;

  /** The bounds of a clock's time less this host's uptime, as of the uptime {@code at}. */
  private record Reading(long least, long most, long at) {
    Reading asOf(long now) {
      long drift = Math.ceilDiv(now - at, DRIFT_MILLIS);
      return new Reading(least - drift, most + drift, now);
    }

    boolean admits(long offset) {
      return least <= offset && offset <= most;
    }

    /** A slow answer says little, so an earlier one stands unless the clock has been set. */
    Reading narrowedBy(Reading earlier) {
      Reading old = earlier.asOf(at);
      return old.least > most || old.most < least
          ? this
          : new Reading(Math.max(least, old.least), Math.min(most, old.most), at);
    }
  }

  private final Host host;
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();
  private volatile Reading agreed = new Reading(Long.MIN_VALUE, Long.MAX_VALUE, 0);

  AgreedClock(Host host) {
    this.host = host;
  }

  /** Safe on any thread. */
  public long millis() {
    long own = host.timeMillis();
    long uptime = host.uptimeMillis();
    Reading bounds = agreed;
    return uptime + Math.clamp(own - uptime, bounds.least, bounds.most);
  }

  /** That server's own wall clock showed this time between the two uptimes. */
  public void heard(String address, long timeMillis, long askedAt, long now) {
    Reading reading =
        new Reading(timeMillis - now - SLACK_MILLIS, timeMillis - askedAt + SLACK_MILLIS, now);
    Reading earlier = readings.get(address);
    readings.putLast(address, earlier == null ? reading : reading.narrowedBy(earlier));
    if (earlier == null) {
      // The new link may stand for one that is gone, such as the one that crossed the WAN.
      forgetOldest(now - FRESH_MILLIS);
    }
    forgetOldest(now - KEPT_MILLIS);
    if (readings.size() >= FEWEST_PEERS) {
      agree(now);
    }
  }

  private void forgetOldest(long ifBefore) {
    if (readings.size() > FEWEST_PEERS && readings.firstEntry().getValue().at < ifBefore) {
      readings.pollFirstEntry();
    }
  }

  /**
   * This server counts too, and never votes against itself. Nor does one that has gone out of
   * reach: its old reading can only keep a cut from making a majority of a few wrong clocks.
   */
  private void agree(long now) {
    long own = host.timeMillis() - now;
    List<Long> least = new ArrayList<>();
    List<Long> most = new ArrayList<>();
    for (Reading reading : readings.sequencedValues().reversed()) {
      Reading current = reading.asOf(now);
      if (now - reading.at <= FRESH_MILLIS || least.size() < FEWEST_PEERS || current.admits(own)) {
        least.add(current.least);
        most.add(current.most);
      }
    }
    least.sort(null);
    most.sort(null);
    int majority = (least.size() + 1) / 2 + 1;
    agreed = new Reading(least.get(least.size() - majority), most.get(majority - 1), now);
  }
}
