package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This server's lease from one member, over one link. Times are {@link AwakeClock#elapsed}, which
 * counts a pause that either of the host's clocks shows.
 */
final class Lease {
  private static final long NONE = Long.MIN_VALUE / 2;

  /** A short lease is renewed halfway, and a renewal may take twice as long as is usual. */
  private static final int TRIPS_A_LEASE = 4;

  /** In a site that is slow all over, a shorter one would only make every reader wait too. */
  static final int ROUNDS_A_LEASE = 2;

  final Mate grantor;

  /** The changes of its floors that are not shown here, by origin. */
  private final Map<RunId, Position> lacking = new LinkedHashMap<>();

  /** While this is not shown here, the floor may include a change of any origin. */
  private @Nullable Position base;

  /** The list that was settled at the grantor when it last granted. */
  private @Nullable Stamp settled;

  private List<RunId> askedPanel = Panel.NONE;
  private List<RunId> referredTo = Panel.NONE;

  private final UsualTime trip = new UsualTime(2);
  private boolean asking;
  private long askedAt = NONE;
  private long askedTurn;
  private long grantedTurn = -1;
  private long validUntil = NONE;

  Lease(Mate grantor) {
    this.grantor = grantor;
  }

  void ask(
      long now,
      long turn,
      List<RunId> panel,
      long shortMillis,
      boolean waitsForWan,
      boolean queued) {
    grantor.send(
        new LeaseAsk(
            validUntil <= now || shortMillis > 0, panel, shortMillis, waitsForWan, queued));
    askedPanel = panel;
    asking = true;
    askedAt = now;
    askedTurn = turn;
  }

  /** A grant counts for no longer than {@code mostMillis}. */
  void received(Grant grant, long mostMillis, long now) {
    // Safety rule: answer-under-lease.
    if (asking) {
      asking = false;
      grantedTurn = askedTurn;
      if (askedPanel.contains(grantor.run())) {
        trip.took(now - askedAt);
      }
      settled = grantor.settled;
      List<RunId> panel = grant.refers() ? askedPanel : Panel.NONE;
      // Safety rule: panel-stands-in.
      validUntil = panel.equals(referredTo) ? validUntil : NONE;
      referredTo = panel;
      validUntil = Math.max(validUntil, askedAt + Math.min(grant.millis(), mostMillis));
      base = grant.base() == null ? base : grant.base();
      grant.floor().forEach(head -> lacking.put(head.run(), head));
    }
  }

  /** Returns whether more of the floor is shown by now. */
  boolean takeUp(ShownHeads heads) {
    boolean metBase = base != null && heads.shows(base);
    base = metBase ? null : base;
    return (!lacking.isEmpty() && lacking.values().removeIf(heads::shows)) || metBase;
  }

  /** Whether all of its floor is shown here. */
  boolean isMet() {
    return base == null && lacking.isEmpty();
  }

  /** Whether the floor has no change that is lacking here, of that origin or of any unnamed one. */
  boolean isMetFor(@Nullable RunId origin) {
    return base == null && (origin == null || !lacking.containsKey(origin));
  }

  Set<RunId> lackingOrigins() {
    return lacking.keySet();
  }

  /** Whether it was asked for after a request came, or had not run out by then. */
  boolean covers(long requestTurn, long requestAt) {
    return grantedTurn > requestTurn || validUntil > requestAt;
  }

  /** Whether the grantor has seen lists come and go of which this server may know nothing. */
  boolean isAheadOf(MemberLists lists) {
    // Safety rule: lists-before-leases.
    return settled != null && !(lists.settled() instanceof Stamp mine && !settled.beats(mine));
  }

  /** The panel without most of whose own leases this one counts for nothing, if there is one. */
  List<RunId> referredTo() {
    return referredTo;
  }

  /** The length to ask for, if the grantor is on the panel. Doubling keeps renewals on one beat. */
  long shortMillis(Timing timing, long usualRoundMillis) {
    long millis = timing.shortLease();
    while (millis < Math.max(TRIPS_A_LEASE * trip.millis(), ROUNDS_A_LEASE * usualRoundMillis)) {
      millis *= 2;
    }
    return Math.min(millis, timing.lease());
  }

  List<RunId> askedPanel() {
    return askedPanel;
  }

  boolean wasGranted() {
    return grantedTurn >= 0;
  }

  boolean isAsking() {
    return asking;
  }

  long askedAt() {
    return askedAt;
  }

  long validUntil() {
    return validUntil;
  }
}
