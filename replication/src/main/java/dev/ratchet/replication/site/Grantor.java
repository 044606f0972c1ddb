package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.Lagging;
import dev.ratchet.replication.wire.Message.Late;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.Report;
import dev.ratchet.replication.wire.Message.Vouching;
import dev.ratchet.replication.wire.Message.Wanted;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Grants leases, and reports what this server shows and who holds one. A grant is a promise that
 * this server vouches for no change that the holder lacks, until the lease has run out.
 *
 * <p>A short lease of the {@link Panel} then lapses. Any other holder stays one, unless it is late
 * or its link has closed. So does one whose journal waits for a WAN, since it could show no new
 * floor.
 */
final class Grantor {
  private static final long NOT_YET = -1;

  /** A server that is late again and again is logged this often. */
  private static final long NOTE_MILLIS = 60_000;

  /** Further reports wait for the gatherer's next word, so that its queue stays short. */
  static final int MOST_UNANSWERED = 3;

  /**
   * A server that is no member must keep up for this many probations, from its first ask too.
   * Clones come by the dozen and start cold, and each one that is found late has held up every
   * write.
   */
  private static final int GUEST_PROBATIONS = 6;

  /** What has been sent over one link. */
  private static final class Sent {
    long firstAskedAt = Long.MAX_VALUE;
    long floorTick = NOT_YET;

    long reportTick = NOT_YET;
    long reportedAt;
    int unanswered;
    @Nullable Vouching vouching;
    final Set<RunId> wanted = new LinkedHashSet<>();
  }

  private final LocalRun self;
  private final ShownHeads heads;
  private final MemberLists lists;
  private final Map<Mate, Sent> links = new LinkedHashMap<>();

  private final Map<Mate, LeaseAsk> asking = new LinkedHashMap<>();

  /**
   * Times are uptimes, which no pause makes run ahead of a holder's clock.
   *
   * @param sinceTick what was shown here when the hold began
   * @param lapses it ends as soon as it has run out
   */
  private record Hold(Mate holder, long sinceTick, long until, boolean lapses) {}

  /** The same for all the holders that have been referred to one panel. */
  private record Referral(long sinceTick, long until) {}

  private final Map<RunId, Hold> holds = new LinkedHashMap<>();
  private final Map<List<RunId>, Referral> referrals = new LinkedHashMap<>();
  private final Map<RunId, Long> lateAt = new HashMap<>();
  private final Map<RunId, Long> notedAt = new HashMap<>();
  private Vouching vouching = new Vouching(List.of(), List.of(), false, false);
  private List<RunId> panel = Panel.NONE;
  private List<RunId> behind = List.of();
  private long behindUntil;
  private boolean holdersChanged;
  private boolean holdsMayEnd;

  Grantor(LocalRun self, ShownHeads heads, MemberLists lists) {
    this.lists = lists;
    this.self = self;
    this.heads = heads;
  }

  private Sent sent(Mate mate) {
    return links.computeIfAbsent(mate, _ -> new Sent());
  }

  void asked(Mate mate, LeaseAsk ask) {
    Sent sent = sent(mate);
    asking.put(mate, ask);
    sent.firstAskedAt = Math.min(sent.firstAskedAt, self.now());
  }

  void received(Mate gatherer, Wanted wanted) {
    sent(gatherer).wanted.addAll(wanted.origins());
  }

  /** The last word of any gatherer counts, and not for long, since that one may have stalled. */
  void received(Lagging news) {
    behind = news.runs();
    behindUntil = self.now() + 2 * self.timing().shortLease();
  }

  void received(Late late) {
    holdsMayEnd = true;
    lateAt.values().removeIf(at -> self.now() - at >= GUEST_PROBATIONS * self.timing().probation());
    notedAt.values().removeIf(at -> self.now() - at >= NOTE_MILLIS);
    late.runs().forEach(run -> lateAt.put(run, self.now()));
    for (Mate mate : links.keySet()) {
      // Under a panel, the hold has lapsed by now or was another server's.
      boolean wasAwaited = holds.containsKey(mate.run()) || (!panel.isEmpty() && !isGuest(mate));
      if (wasAwaited
          && mate.peer() != null
          && late.runs().contains(mate.run())
          && notedAt.putIfAbsent(mate.run(), self.now()) == null) {
        self.note(
            Notice.SITE_WHOLE, "writes no longer wait for " + mate.address() + ", which is late");
      }
    }
  }

  private boolean isEnding(Hold hold) {
    return hold.lapses || isDismissed(hold.holder);
  }

  /** A WAN cut may have caught a write of the holder, which could then show no new floor. */
  private boolean hasEnded(Hold hold) {
    return isEnding(hold)
        && self.reached(hold.until)
        && (isDismissed(hold.holder) || !heads.awaitsChangeOf(hold.holder.run()));
  }

  private boolean isDismissed(Mate holder) {
    return holder.isClosed() || isBarred(holder);
  }

  /** Whether it has been named late, and is still on probation. */
  boolean isBarred(Mate mate) {
    return wasNamedWithin(probation(mate), mate);
  }

  /** Whether a member would be barred in its place. One stall bars a guest for seconds. */
  boolean wasJustLate(Mate mate) {
    return wasNamedWithin(self.timing().probation(), mate);
  }

  private boolean wasNamedWithin(long millis, Mate mate) {
    return lateAt.get(mate.run()) instanceof Long at && self.now() - at < millis;
  }

  private long probation(Mate mate) {
    return self.timing().probation() * (isGuest(mate) ? GUEST_PROBATIONS : 1);
  }

  private boolean isGuest(Mate mate) {
    return !lists.members().contains(mate.address());
  }

  /** The mate has begun or ceased to gather, and knows nothing of earlier reports. */
  void restartReports(Mate mate) {
    Sent sent = sent(mate);
    sent.reportTick = NOT_YET;
    sent.vouching = null;
  }

  void dropClosed() {
    holdsMayEnd = true;
    links.keySet().removeIf(Mate::isClosed);
    asking.keySet().removeIf(Mate::isClosed);
  }

  /**
   * Answers the asks, and then ends the holds that have run out.
   *
   * @param chosen this server's panel
   * @param queued this server shows no more only because its journal waits for another site
   */
  void grant(List<RunId> chosen, boolean queued) {
    panel = chosen;
    asking.forEach(this::answer);
    asking.clear();
    // Safety rules: hold-outlasts-lease, new-run-waits.
    if (holdsMayEnd) {
      holdersChanged |= holds.values().removeIf(this::hasEnded);
      holdsMayEnd = holds.values().stream().anyMatch(this::isEnding);
    }
    holdersChanged |=
        referrals
            .entrySet()
            .removeIf(it -> !it.getKey().equals(panel) && self.reached(it.getValue().until));
    boolean vouches = self.reached(self.now() - self.ageMillis() + self.timing().longestHold());
    if (holdersChanged || vouches != vouching.vouches() || queued != vouching.queued()) {
      holdersChanged = false;
      vouching =
          new Vouching(
              List.copyOf(holds.keySet()), List.copyOf(referrals.keySet()), vouches, queued);
    }
  }

  private void answer(Mate mate, LeaseAsk ask) {
    Sent sent = sent(mate);
    if (ask.shortMillis() > 0) {
      long millis = Math.min(ask.shortMillis(), self.timing().lease());
      // If the WAN has just been cut, a holder that lost its place could not show its next floor.
      boolean lags = !ask.waitsForWan() && self.now() < behindUntil && behind.contains(mate.run());
      hold(mate, sent, lags ? 0 : millis, Timing.holdFor(millis), !ask.queued());
    } else if (Panel.hasMost(ask.panel(), panel::contains)) {
      // Servers change their panels one member at a time, and not all at the same moment.
      refer(mate, sent, ask.panel());
    } else {
      hold(mate, sent, self.timing().lease(), self.timing().hold(), false);
    }
  }

  private void refer(Mate mate, Sent sent, List<RunId> named) {
    // Safety rule: panel-stands-in.
    Referral last = referrals.get(named);
    long sinceTick = last == null ? heads.tick() : last.sinceTick;
    long millis = referralMillis();
    long until = self.now() + Timing.holdFor(millis);
    referrals.put(
        named, new Referral(sinceTick, last == null ? until : Math.max(until, last.until)));
    holdersChanged |= last == null;
    send(mate, sent, sinceTick, millis, true);
    if (holds.get(mate.run()) instanceof Hold own) {
      keep(new Hold(mate, own.sinceTick, own.until, true));
    }
  }

  /**
   * A change may be waiting for a panel that is about to be replaced. Referrals then shrink, so
   * that it waits no longer for their end than it would for a late holder.
   */
  private long referralMillis() {
    Timing timing = self.timing();
    long waited = heads.uncommonMillis() * timing.lease() / timing.hold();
    return Math.max(timing.lease(), timing.referral() - waited);
  }

  private void hold(Mate mate, Sent sent, long millis, long holdMillis, boolean lapses) {
    Hold last = holds.get(mate.run());
    boolean renews = last != null && sent.floorTick >= last.sinceTick;
    boolean late =
        millis == 0
            || isBarred(mate)
            || (!renews && isGuest(mate) && self.now() - sent.firstAskedAt < probation(mate));
    long sinceTick = last == null ? heads.tick() : last.sinceTick;
    send(mate, sent, sinceTick, late ? 0 : millis, false);
    if (!late) {
      long until = self.now() + holdMillis;
      keep(new Hold(mate, sinceTick, last == null ? until : Math.max(until, last.until), lapses));
    }
  }

  private void keep(Hold hold) {
    holdersChanged |= holds.put(hold.holder.run(), hold) == null;
    holdsMayEnd |= hold.lapses;
  }

  /** The link's floors must cover all that was shown here before the hold began. */
  private void send(Mate mate, Sent sent, long heldSinceTick, long millis, boolean refers) {
    // Safety rule: floor-then-lease.
    if (sent.floorTick >= heldSinceTick) {
      mate.send(new Grant(null, List.of(), millis, refers));
    } else {
      boolean first = sent.floorTick == NOT_YET;
      List<Position> floor = heads.since(first ? heads.baseTick() : sent.floorTick);
      mate.send(new Grant(first ? heads.base() : null, floor, millis, refers));
      sent.floorTick = heads.tick();
    }
  }

  void heardFrom(Mate gatherer) {
    sent(gatherer).unanswered = 0;
  }

  /** Tells a gatherer what is new. The heads and the holders are those of one moment. */
  void report(Mate gatherer, long pauseMillis) {
    // Safety rule: site-shows-first.
    Sent sent = sent(gatherer);
    // Each long turn of a swamped gatherer keeps its own clients waiting.
    boolean waits =
        sent.unanswered >= MOST_UNANSWERED || (gatherer.told.follows() && gatherer.isSwamped());
    long restMillis = waits ? self.timing().late() / 2 : gatherer.told.follows() ? pauseMillis : 0;
    boolean sameHolders = vouching.equals(sent.vouching);
    if ((sent.reportTick == heads.tick() && sameHolders && sent.wanted.isEmpty())
        || !self.reached(sent.reportedAt + restMillis)) {
      return;
    }
    List<Position> news =
        heads.since(sent.reportTick == NOT_YET ? heads.uncommonTick() : sent.reportTick);
    sent.wanted.forEach(origin -> news.add(heads.of(origin)));
    gatherer.send(new Report(gatherer.role.term(), news, sameHolders ? null : vouching));
    sent.wanted.clear();
    sent.reportedAt = self.now();
    sent.unanswered = gatherer.told.follows() && gatherer.peer() != null ? sent.unanswered + 1 : 0;
    sent.reportTick = heads.tick();
    sent.vouching = vouching;
  }
}
