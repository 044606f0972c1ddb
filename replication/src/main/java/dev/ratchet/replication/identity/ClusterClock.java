package dev.ratchet.replication.identity;

import dev.ratchet.replication.port.Host;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, which is the median of the voters' clocks. A server that reaches most voters
 * measures it, and the others take it from a peer. All keep it as a distance from their {@linkplain
 * #steadyMillis steady uptime}, so it outlasts a cut, and neither a jump of a host's clock nor its
 * slewing moves it. Within its bounds the host's own clock is used.
 *
 * <p>The time goes back only when every voter's clock is behind it, because clocks that are resumed
 * from snapshots are behind together.
 */
public final class ClusterClock {
  /** How often each link's far end is asked for its time. */
  public static final long ASK_MILLIS = 2000;

  /** Clocks that differ by more disagree. */
  public static final long TOLERANCE_MILLIS = 1000;

  private static final long FRESH_MILLIS = 5 * ASK_MILLIS / 2;

  /** Clocks that differ by less are left alone. */
  private static final long SLACK_MILLIS = 10;

  /** A clock that is a tenth slow loses less between two questions. */
  private static final long LEAP_MILLIS = ASK_MILLIS / 8;

  /**
   * The cluster's time as a server holds it.
   *
   * @param serial rises with each measurement, so that the newer of two is known without a clock.
   *     It is 0 if no voters stand behind the time, and it then only shows a peer its own pauses.
   */
  public record Held(long serial, long leastMillis, long mostMillis) {}

  private record Heard(ClockReading reading, long heardAt) {}

  private final Host host;
  private final String address;
  private final Map<String, Heard> clocks = new HashMap<>();
  private volatile @Nullable ClockReading time;
  private volatile long floorMillis;
  private volatile long slewedMillis;

  /** The latest of the clocks that have been heard, less the steady uptime. */
  private volatile long latestHeard;

  /** What the peers hold under this server's serial. */
  private final Map<String, Heard> equalSerials = new HashMap<>();

  /** What each peer held when it last answered. */
  private final Map<String, Heard> peersTimes = new HashMap<>();

  private long leaps;

  /** The time that the last leap has shown to be past, and until when that is passed on. */
  private long leaptToMillis;

  private long leaptUntil;

  /** Zero while the time comes from the site's clocks alone. */
  private long serial;

  ClusterClock(Host host, String address) {
    this.host = host;
    this.address = address;
  }

  /** Until the time is known, it is taken to be no earlier than this. */
  public void assumeAtLeast(long timeMillis) {
    floorMillis = timeMillis;
  }

  public long floorMillis() {
    return floorMillis;
  }

  /** The uptime without what a time service has slewed. Every uptime here is one of these. */
  public long steadyMillis() {
    slewedMillis = host.slewedMillis();
    return host.uptimeMillis() - slewedMillis;
  }

  /** What the uptime had gained by slewing at the last {@link #steadyMillis}. */
  public long slewedMillis() {
    return slewedMillis;
  }

  /** Safe on any thread. */
  public long millis() {
    long own = host.timeMillis();
    long uptime = host.uptimeMillis() - slewedMillis;
    ClockReading bounds = time;
    return bounds == null
        ? Math.max(own, floorMillis)
        : uptime + Math.clamp(own - uptime, bounds.least(), bounds.most());
  }

  /**
   * The same, but until the time is known it is the latest that any clock in reach shows. To be
   * late is the safe error for what ends, and for the date by which a poll finds a change. On any
   * thread.
   */
  public long latestMillis() {
    return isKnown()
        ? millis()
        : Math.max(millis(), host.uptimeMillis() - slewedMillis + latestHeard);
  }

  /** Whether the journal or another clock says that this host's is slow. Safe on any thread. */
  public boolean hostSeemsSlow() {
    return latestMillis() - host.timeMillis() > TOLERANCE_MILLIS;
  }

  /** Safe on any thread. */
  public boolean isKnown() {
    return time != null;
  }

  /** Whether voters stand behind the time. */
  public boolean isMeasured() {
    return serial > 0;
  }

  /** What to tell a peer, unless the time is not known. */
  public @Nullable Held held(long now) {
    ClockReading bounds = current(now);
    return bounds == null ? null : new Held(serial, now + bounds.least(), now + bounds.most());
  }

  /** That server's own wall clock showed this time between the two uptimes. */
  public void heard(String peer, long timeMillis, long askedAt, long now) {
    Heard earlier = clocks.get(peer);
    ClockReading reading =
        ClockReading.between(timeMillis - SLACK_MILLIS, timeMillis + SLACK_MILLIS, askedAt, now);
    clocks.put(peer, new Heard(reading.narrowedBy(earlier == null ? null : earlier.reading), now));
    if (!isKnown()) {
      latestHeard = clocks.values().stream().mapToLong(it -> it.reading.least()).max().orElse(0);
    }
  }

  /** A peer held this between the two uptimes. */
  public void heard(String peer, Held held, long askedAt, long now, Collection<String> voters) {
    ClockReading theirs = ClockReading.between(held.leastMillis, held.mostMillis, askedAt, now);
    // A new peer with an older measurement may not have heard that the time went back. And two
    // sites that go by their own clocks may differ for good.
    boolean mayLead =
        held.serial == 0
            ? serial == 0 && peersTimes.containsKey(peer)
            : held.serial == serial || peersTimes.containsKey(peer);
    if (notesLeap(peer, held.leastMillis, now) && mayLead) {
      time = theirs;
    }
    peersTimes.put(peer, new Heard(theirs, now));
    if (held.serial > serial) {
      take(theirs, now, voters);
      serial = held.serial;
      equalSerials.clear();
    }
    if (held.serial == serial && serial > 0 && current(now) instanceof ClockReading mine) {
      equalSerials.put(peer, new Heard(theirs, now));
      reconcile(mine, theirs, now);
    }
  }

  /** The least that the time is at an uptime, for a confirmation. It is 0 if it is not known. */
  public long leastMillis(long uptimeMillis) {
    ClockReading bounds = time;
    return bounds == null ? 0 : uptimeMillis - slewedMillis + bounds.least();
  }

  /**
   * The same for a confirmation that is passed on. It may have shown that this server's time is
   * behind, and then the mates' may be too.
   */
  public long relayedMillis(long uptimeMillis) {
    boolean leapt = uptimeMillis - slewedMillis < leaptUntil;
    return Math.max(leastMillis(uptimeMillis), leapt ? leaptToMillis : 0);
  }

  /**
   * Takes a time that a peer has passed by now. Returns whether that has leapt ahead of both this
   * server's time and the peer's last answer, as after a pause that no clock here shows. A steady
   * difference is no leap, or it could spoil every write of a long cut.
   */
  public boolean notesLeap(String peer, long leastMillis, long now) {
    if (!(current(now) instanceof ClockReading mine)) {
      return false;
    }
    long most =
        peersTimes.get(peer) instanceof Heard last && now - last.heardAt <= FRESH_MILLIS
            ? Math.max(mine.most(), last.reading.most())
            : mine.most();
    if (leastMillis - now - most <= LEAP_MILLIS) {
      return false;
    }
    leaps++;
    // One that comes back from a mate is not passed on for longer.
    if (leastMillis > leaptToMillis || (leastMillis < leaptToMillis && now >= leaptUntil)) {
      leaptToMillis = leastMillis;
      leaptUntil = now + ASK_MILLIS;
    }
    // They were measured against an uptime that has lost time since.
    clocks.clear();
    equalSerials.clear();
    return true;
  }

  /** Rises whenever the writes so far may have been dated early. */
  public long leaps() {
    return leaps;
  }

  /**
   * Servers that began with one measurement have come to differ. An uptime can hide a pause but
   * never adds one, so the later is right. But a small difference may come from an oscillator's
   * rate, and then the median decides, so that the fastest does not carry the others with it.
   */
  private void reconcile(ClockReading mine, ClockReading theirs, long now) {
    equalSerials.values().removeIf(heard -> now - heard.heardAt > FRESH_MILLIS);
    List<ClockReading> all = new ArrayList<>(List.of(mine));
    equalSerials.values().forEach(heard -> all.add(heard.reading.asOf(now)));
    if (mine.lagBehind(theirs) > (all.size() > 2 ? TOLERANCE_MILLIS : 0)) {
      time = theirs;
    } else if (ClockReading.median(all, all.size(), TOLERANCE_MILLIS) instanceof ClockReading median
        && !median.isWithin(0, mine)
        && !goesBack(median, now)) {
      time = median;
    }
  }

  /**
   * Measures the time by the voters' clocks. Without those, and while no peer has it either, most
   * of the site's must agree.
   *
   * @param site the servers of this site, or those of any if it has no other in reach
   */
  public void measure(long now, Collection<String> voters, Collection<String> site) {
    clocks.values().removeIf(heard -> now - heard.heardAt > FRESH_MILLIS);
    peersTimes.values().removeIf(heard -> now - heard.heardAt > FRESH_MILLIS);
    List<ClockReading> read = readings(voters, now);
    if (ClockReading.median(read, voters.size(), TOLERANCE_MILLIS) instanceof ClockReading median) {
      // A voter that was not read may still agree with the time that is held.
      if (read.size() == voters.size() || !goesBack(median, now)) {
        take(median, now, voters);
        serial++;
        equalSerials.clear();
      }
    } else if (serial == 0) {
      read = readings(site, now);
      if (read.size() > 1
          && ClockReading.median(read, read.size(), TOLERANCE_MILLIS)
              instanceof ClockReading median) {
        time = median;
      }
    }
  }

  private void take(ClockReading next, long now, Collection<String> voters) {
    // Safety rule: one-time.
    ClockReading mine = serial == 0 ? null : current(now);
    long near = goesBack(next, now) ? TOLERANCE_MILLIS : LEAP_MILLIS;
    boolean stays =
        mine != null
            && next.lagBehind(mine) > LEAP_MILLIS
            && readings(voters, now).stream().anyMatch(voter -> voter.lagBehind(mine) <= near);
    // A slow answer that just misses the time must not leave a wrong clock all of its width.
    ClockReading nearby =
        mine != null && next.isWithin(LEAP_MILLIS, mine) ? mine.movedInto(next) : mine;
    time = stays ? mine : next.narrowedBy(nearby);
  }

  private boolean goesBack(ClockReading next, long now) {
    return serial > 0
        && current(now) instanceof ClockReading mine
        && next.lagBehind(mine) > TOLERANCE_MILLIS;
  }

  private @Nullable ClockReading current(long now) {
    ClockReading bounds = time;
    return bounds == null ? null : bounds.asOf(now);
  }

  private List<ClockReading> readings(Collection<String> servers, long now) {
    List<ClockReading> readings = new ArrayList<>();
    for (String server : servers) {
      if (server.equals(address)) {
        long own = host.timeMillis() - steadyMillis();
        readings.add(new ClockReading(own - SLACK_MILLIS, own + SLACK_MILLIS, now));
      } else if (clocks.get(server) instanceof Heard heard) {
        readings.add(heard.reading.asOf(now));
      }
    }
    return readings;
  }
}
