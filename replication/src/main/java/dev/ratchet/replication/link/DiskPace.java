package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices that this server's disk is much slower than another's, so that the others lean on it no
 * more. It compares, because servers that are all slow have nobody better to turn to.
 */
final class DiskPace {
  /** A sync lags if it takes this long, and several times as long as a mate's. */
  private static final long LAG_MILLIS = 40;

  private static final int LAG_FACTOR = 4;

  /** A disk is slow too once every sync has lagged for this long. */
  private static final long LAGGING_MILLIS = 1000;

  /** Or once a mate has made so many syncs, one after the other, during a single one here. */
  private static final int LAPS = 3;

  /** A quick sync counts this long after the last slow one. */
  private static final long PROBATION_MILLIS = 2000;

  /** With nothing to sync for this long, the disk is trusted again. */
  private static final long IDLE_MILLIS = 30_000;

  private final LocalRun self;
  private final Log log;
  private final AwakeClock clock;
  private boolean slow;
  private long slowAt;

  /** The USN whose sync is being timed, or 0. */
  private long timedUsn;

  private long timedSince;
  private boolean outrun;
  private long outrunAfter;

  /** How long a mate took for the timed sync's changes, or -1 until one has them. */
  private long mateMillis = -1;

  private long laggedMillis;

  /** The mate whose syncs are being counted, and the end of its journal after the last of them. */
  private @Nullable Peer pacer;

  private long pacerUsn;
  private int laps;

  DiskPace(LocalRun self, Log log, AwakeClock clock) {
    this.self = self;
    this.log = log;
    this.clock = clock;
  }

  void measure(List<Peer> peers) {
    long slowMillis = self.timing().links().slowSync();
    long took = clock.awake() - timedSince;
    if (timedUsn > log.durableUsn()) {
      outrunAfter = outrun ? outrunAfter : took;
      if (mateMillis < 0 && peers.stream().anyMatch(this::holdsTimed)) {
        mateMillis = took;
        outrun = took <= slowMillis / 2;
      }
      if (took > slowMillis && (slow || outrun || (!log.mayStream() && isLapped(peers)))) {
        slowAt = clock.awake();
        become(true);
      }
      return;
    }
    if (timedUsn > 0) {
      boolean lags = outrun && took > Math.max(LAG_MILLIS, LAG_FACTOR * outrunAfter);
      laggedMillis = lags ? laggedMillis + took : 0;
      if (laggedMillis > LAGGING_MILLIS || (lags && slow)) {
        slowAt = clock.awake();
        become(true);
      }
    }
    boolean quick = timedUsn > 0 && took <= slowMillis / 2;
    if (clock.awake() - slowAt > (quick ? PROBATION_MILLIS : IDLE_MILLIS)) {
      become(false);
    }
    timedUsn = self.isServing() && log.lastUsn() > log.durableUsn() ? log.lastUsn() : 0;
    timedSince = clock.awake();
    outrun = false;
    mateMillis = -1;
    pacer = null;
  }

  /**
   * No mate is sent this server's control record before it is synced, so none can outrun that sync.
   */
  private boolean isLapped(List<Peer> peers) {
    if (pacer == null || !setsPace(pacer)) {
      pacer = peers.stream().filter(DiskPace::setsPace).findFirst().orElse(null);
      pacerUsn = pacer == null ? 0 : endOf(pacer);
      laps = 0;
    } else if (pacer.durableUsn() > pacerUsn) {
      pacerUsn = endOf(pacer);
      laps++;
    }
    return laps >= LAPS;
  }

  private static boolean setsPace(Peer peer) {
    return peer.isLocal() && peer.isServing() && peer.isFollowed();
  }

  private static long endOf(Peer peer) {
    return Math.max(peer.durableUsn(), peer.inbound().position());
  }

  private boolean holdsTimed(Peer peer) {
    return peer.isLocal() && peer.isServing() && peer.outbound().heldUsn() >= timedUsn;
  }

  private void become(boolean nowSlow) {
    if (nowSlow && !slow) {
      self.note(Notice.SITE_APART, "this server's disk is slow, so the others go on without it");
    } else if (slow && !nowSlow) {
      self.note(Notice.SITE_WHOLE, "this server's disk keeps up again");
    }
    slow = nowSlow;
  }

  /** How long the present sync has taken, if a mate's disk is known to be far quicker; or 0. */
  long hungMillis() {
    long took = timedUsn > log.durableUsn() ? clock.awake() - timedSince : 0;
    return slow || (mateMillis >= 0 && Lag.isFarBelow(mateMillis, took)) ? took : 0;
  }

  boolean isSlow() {
    return slow;
  }
}
