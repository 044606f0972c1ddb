package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.Late;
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
 * <p>A holder stays one after that, unless it is late or its link has closed. So a server that has
 * been idle needs no new floor, which it might be unable to show while its journal waits for a WAN.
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

  private final Set<Mate> asking = new LinkedHashSet<>();

  /** Times are uptimes, which no pause makes run ahead of a holder's clock. */
  private record Hold(Mate holder, long until) {}

  private final Map<RunId, Hold> holds = new LinkedHashMap<>();
  private final Map<RunId, Long> lateAt = new HashMap<>();
  private final Map<RunId, Long> notedAt = new HashMap<>();
  private Vouching vouching = new Vouching(List.of(), false, false);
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

  void asked(Mate mate) {
    Sent sent = sent(mate);
    asking.add(mate);
    sent.firstAskedAt = Math.min(sent.firstAskedAt, self.now());
  }

  void received(Mate gatherer, Wanted wanted) {
    sent(gatherer).wanted.addAll(wanted.origins());
  }

  void received(Late late) {
    holdsMayEnd = true;
    lateAt.values().removeIf(at -> self.now() - at >= GUEST_PROBATIONS * self.timing().probation());
    notedAt.values().removeIf(at -> self.now() - at >= NOTE_MILLIS);
    for (RunId run : late.runs()) {
      if (holds.get(run) instanceof Hold hold && notedAt.putIfAbsent(run, self.now()) == null) {
        self.note(
            Notice.SITE_WHOLE,
            "writes no longer wait for " + hold.holder.address() + ", which is late");
      }
      lateAt.put(run, self.now());
    }
  }

  private boolean isEnding(Hold hold) {
    return hold.holder.isClosed() || isBarred(hold.holder);
  }

  private boolean isBarred(Mate mate) {
    return lateAt.get(mate.run()) instanceof Long at && self.now() - at < probation(mate);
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
    asking.removeIf(Mate::isClosed);
  }

  /**
   * Ends the holds that have run out, and answers the asks.
   *
   * @param queued this server shows no more only because its journal waits for another site
   */
  void grant(boolean queued) {
    // Safety rules: hold-outlasts-lease, new-run-waits.
    if (holdsMayEnd) {
      holdersChanged |= holds.values().removeIf(hold -> isEnding(hold) && self.reached(hold.until));
      holdsMayEnd = holds.values().stream().anyMatch(this::isEnding);
    }
    asking.forEach(mate -> grant(mate, sent(mate)));
    asking.clear();
    boolean vouches = self.reached(self.now() - self.ageMillis() + self.timing().hold());
    if (holdersChanged || vouches != vouching.vouches() || queued != vouching.queued()) {
      holdersChanged = false;
      vouching = new Vouching(List.copyOf(holds.keySet()), vouches, queued);
    }
  }

  private void grant(Mate mate, Sent sent) {
    // Safety rule: floor-then-lease.
    boolean renews = sent.floorTick != NOT_YET && holds.containsKey(mate.run());
    boolean late =
        isBarred(mate)
            || (!renews && isGuest(mate) && self.now() - sent.firstAskedAt < probation(mate));
    long millis = late ? 0 : self.timing().lease();
    if (renews) {
      mate.send(new Grant(null, List.of(), millis));
    } else {
      boolean first = sent.floorTick == NOT_YET;
      List<Position> floor = heads.since(first ? heads.baseTick() : sent.floorTick);
      mate.send(new Grant(first ? heads.base() : null, floor, millis));
      sent.floorTick = heads.tick();
    }
    if (!late) {
      holdersChanged |=
          holds.put(mate.run(), new Hold(mate, self.now() + self.timing().hold())) == null;
    }
  }

  void heardFrom(Mate gatherer) {
    sent(gatherer).unanswered = 0;
  }

  /** Tells a gatherer what is new. The heads and the holders are those of one moment. */
  void report(Mate gatherer) {
    // Safety rule: site-shows-first.
    Sent sent = sent(gatherer);
    boolean sameHolders = vouching.equals(sent.vouching);
    if ((sent.reportTick == heads.tick() && sameHolders && sent.wanted.isEmpty())
        || (sent.unanswered >= MOST_UNANSWERED
            && !self.reached(sent.reportedAt + self.timing().late() / 2))) {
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
