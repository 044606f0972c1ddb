package dev.ratchet.replication.site;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Tempo;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Grant;
import dev.ratchet.replication.wire.Message.LeaseAsk;
import dev.ratchet.replication.wire.Message.Mark;
import dev.ratchet.replication.wire.Message.Shows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of read leases: a write is acknowledged once every awaited server of the site
 * shows it.
 *
 * <p>A server that is late is left out, and no lease that it was granted outlasts that moment. It
 * then gets leases of no length, so it must ask before each answer, until it keeps up again.
 *
 * <p>That server may have given up on this one too. It then needs leases from more than half of the
 * site, and a write waits until half shows it, so one of those leases names the write.
 */
final class Readers {
  static final long LEASE_MILLIS = 120;

  /** Longer than a lease, so that one granted before a write ends before the wait does. */
  private static final long LONGEST_WAIT_MILLIS = 125;

  /**
   * A server that is this late twice in a row is left out, though it is within the longest wait.
   */
  private static final long LATE_MILLIS = 60;

  /** The least time that any reader is given. */
  private static final long PROMPT_MILLIS = 20;

  /** How long one that was left out must be prompt before writes wait for it again. */
  private static final long PROBATION_MILLIS = 200;

  /** That time doubles, up to this, for a server that is left out again and again. */
  private static final long LONGEST_PROBATION_MILLIS = 3200;

  /** A server that has been prompt for this long starts afresh. */
  private static final long FORGIVEN_MILLIS = 10_000;

  /** How long a write waits for half of the site. A reader declares a split before that. */
  private static final long SPLIT_MILLIS = 500;

  /** A server that has been silent for a split and a pulse no longer counts as part of the site. */
  private static final long APART_MILLIS = 750;

  private static final long NEVER = Long.MAX_VALUE / 2;

  /** When a mark was sent, when this server showed it, and when most of the site did. */
  private static final class Times {
    final long usn;
    final long sentAt;
    long appliedAt = NEVER;
    long commonAt = NEVER;

    Times(long usn, long sentAt) {
      this.usn = usn;
      this.sentAt = sentAt;
    }
  }

  private static final class Reader {
    @Nullable Peer link;

    /** Its last link, if it was serving then. */
    @Nullable Peer servedOn;

    boolean awaited;
    @Nullable LeaseAsk ask;
    long shownUsn;
    long awaitedSince;

    /** When it last said that a marked change waits for the WAN. */
    long queuedAt = -NEVER;

    long leaseEndsAt;

    /** When the leases end that were granted over links that are closed now. */
    long lostLeaseEndsAt;

    long leaveAt = NEVER;
    long probationMillis;
    long lateAt = -NEVER;

    /** The journal's end when it last reported late. */
    long lateUntilUsn = NEVER;
  }

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final Peers peers;
  private final AwakeClock clock;
  private final StandIn standIn;
  private final HeadCounts counts;
  private final Tempo tempo;
  private final Map<String, Reader> readers = new LinkedHashMap<>();
  private final Deque<Times> unapplied = new ArrayDeque<>();

  /** The recent marks that are shown here, by USN. The oldest stands for all before it. */
  private final TreeMap<Long, Times> applied = new TreeMap<>();

  private @Nullable Mark lastWrite;
  private @Nullable Mark lastMark;
  private long savedUsn;
  private long commonUsn;

  /** Until then a server that is not awaited may hold a lease. */
  private long holdUntil;

  /** Until then the others may not know that this server has opened or thawed. */
  private long newUntil;

  /** Enough of the site shows the marks up to here. */
  private long quorumUsn;

  private long inForceUsn = NEVER;
  private long laggingUsn = Long.MAX_VALUE;

  Readers(
      LocalRun self,
      Log log,
      Applier applier,
      Peers peers,
      StandIn standIn,
      HeadCounts counts,
      Tempo tempo) {
    this.counts = counts;
    this.tempo = tempo;
    this.standIn = standIn;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.peers = peers;
    clock = peers.clock();
  }

  void track(List<String> addresses) {
    readers.keySet().retainAll(addresses);
    addresses.forEach(address -> readers.computeIfAbsent(address, _ -> new Reader()));
  }

  /** Asks the site, by that uptime, to say when it shows a change. */
  void mark(Mark mark, long sentBy) {
    lastMark = mark;
    lastWrite = mark.change().run().equals(self.run()) ? mark : lastWrite;
    unapplied.add(new Times(mark.usn(), clock.awake() + sentBy - self.now()));
    for (Reader reader : readers.values()) {
      if (reader.link != null && SiteMates.takesPart(reader.link)) {
        reader.link.sendBy(sentBy, mark);
      }
    }
  }

  /** Every awaited server shows this run's marked writes up to here. */
  long inForceUsn() {
    return inForceUsn;
  }

  long laggingUsn() {
    return laggingUsn;
  }

  /** A write is about to be acknowledged, so every later lease requires it. */
  void saved(long usn) {
    savedUsn = Math.max(savedUsn, usn);
  }

  void received(Peer peer, Shows shows) {
    Reader reader = readers.get(peer.address());
    if (reader == null || !peer.equals(reader.link)) {
      return;
    }
    if (reader.awaited && isLate(reader)) {
      if (shows.usn() > reader.lateUntilUsn) {
        reader.leaveAt = Math.min(reader.leaveAt, clock.awake() + LEASE_MILLIS);
      }
      reader.lateUntilUsn = Math.min(reader.lateUntilUsn, log.lastUsn());
    } else if (shows.usn() > reader.lateUntilUsn) {
      reader.lateUntilUsn = NEVER;
    }
    reader.shownUsn = Math.max(reader.shownUsn, shows.usn());
    holdUntil = Math.max(holdUntil, clock.awake() + shows.holdMillis());
  }

  /**
   * A write may overtake, on its way out of the site, changes that come before it in a reader's
   * journal. To go on without that reader would stop its reads until those have crossed.
   */
  void queued(Peer peer) {
    Reader reader = readers.get(peer.address());
    if (reader != null && peer.equals(reader.link)) {
      reader.queuedAt = clock.awake();
    }
  }

  void received(Peer peer, LeaseAsk ask) {
    readers.computeIfAbsent(peer.address(), _ -> new Reader()).ask = ask;
  }

  void advance() {
    while (!unapplied.isEmpty() && unapplied.element().usn <= applier.appliedUsn()) {
      Times times = unapplied.remove();
      times.appliedAt = clock.awake();
      applied.put(times.usn, times);
    }
    while (applied.size() > 1
        && isLongAgo(applied.higherEntry(applied.firstKey()).getValue().appliedAt)) {
      applied.pollFirstEntry();
    }
    noteCommon();
    if (!self.isServing() || clock.hasThawed()) {
      newUntil = clock.awake() + SPLIT_MILLIS;
    }
    readers.forEach(this::followLink);
    List<Reader> members = readers.values().stream().filter(this::isMember).toList();
    tellCounts(members.size());
    quorumUsn = quorumUsn(members);
    inForceUsn = quorumUsn;
    laggingUsn = Long.MAX_VALUE;
    readers.forEach(this::advance);
    // Safety rule: stand-in-lease.
    if (!clock.reached(holdUntil) && readers.values().stream().anyMatch(other -> !other.awaited)) {
      inForceUsn = 0;
    }
  }

  /** Lateness is judged against the rest of the site, so that load alone leaves nobody out. */
  private void noteCommon() {
    for (Times times : applied.tailMap(commonUsn, false).values()) {
      int ahead = 1;
      for (Reader reader : readers.values()) {
        ahead += reader.shownUsn >= times.usn ? 1 : reader.awaited ? -1 : 0;
      }
      if (ahead < 0) {
        return;
      }
      times.commonAt = clock.awake();
      commonUsn = times.usn;
    }
  }

  private boolean isLongAgo(long time) {
    return clock.awake() - time > SPLIT_MILLIS;
  }

  private void tellCounts(int members) {
    for (Reader reader : readers.values()) {
      if (reader.link != null) {
        counts.tell(reader.link, members - (isMember(reader) ? 1 : 0));
      }
    }
  }

  /** A server that only a member hears may have that member stand in, so it counts too. */
  private long quorumUsn(List<Reader> members) {
    // Safety rule: stand-in-lease.
    long[] shown = members.stream().mapToLong(reader -> reader.shownUsn).sorted().toArray();
    int mates = shown.length;
    for (Reader member : members) {
      mates = Math.max(mates, counts.matesBy(member.link));
    }
    int needed = mates / 2;
    long usn = needed == 0 ? NEVER : needed > shown.length ? 0 : shown[shown.length - needed];
    if (!clock.reached(newUntil)) {
      usn = Math.min(usn, noticedUsn());
    }
    for (Times times : applied.tailMap(usn, false).values()) {
      if (!clock.reached(times.appliedAt + SPLIT_MILLIS)) {
        break;
      }
      usn = times.usn;
    }
    return usn;
  }

  private boolean isMember(Reader reader) {
    return reader.servedOn != null
        && reader.servedOn.quietMillis() < APART_MILLIS
        && !peers.hasFailed(reader.servedOn.address());
  }

  /** The newest mark that any other server shows, if there may be one that answers clients. */
  private long noticedUsn() {
    // Safety rule: pause-ends-excuses.
    long usn = -1;
    for (Map.Entry<String, Reader> entry : readers.entrySet()) {
      Peer link = entry.getValue().link;
      if (link == null ? peers.isUndecided(entry.getKey()) : SiteMates.takesPart(link)) {
        usn = Math.max(usn, entry.getValue().shownUsn);
      }
    }
    return usn < 0 ? NEVER : usn;
  }

  private void followLink(String address, Reader reader) {
    Peer link = peers.reach(address);
    if (!Objects.equals(link, reader.link)) {
      relink(reader, link);
    }
    if (link != null && link.isInReach()) {
      reader.servedOn = SiteMates.serves(link) ? link : null;
    }
  }

  private void advance(String address, Reader reader) {
    // Safety rule: site-shows-first.
    if (!peers.hasFailed(address) && !clock.reached(reader.lostLeaseEndsAt)) {
      inForceUsn = Math.min(inForceUsn, reader.shownUsn);
    }
    Peer link = reader.link;
    if (link == null) {
      return;
    } else if (reader.awaited && isOverdue(reader, link)) {
      leaveOut(address, reader);
    } else if (!reader.awaited && SiteMates.takesPart(link)) {
      readmitIfPrompt(reader, link);
    }
    if (reader.awaited) {
      inForceUsn = Math.min(inForceUsn, reader.shownUsn);
      Long owed = applied.higherKey(reader.shownUsn);
      laggingUsn = owed == null ? laggingUsn : Math.min(laggingUsn, owed);
    }
  }

  private void leaveOut(String address, Reader reader) {
    boolean again = reader.probationMillis > 0 && clock.awake() - reader.lateAt < FORGIVEN_MILLIS;
    reader.awaited = false;
    reader.probationMillis =
        again ? Math.min(2 * reader.probationMillis, LONGEST_PROBATION_MILLIS) : PROBATION_MILLIS;
    reader.lateAt = clock.awake();
    if (!again) {
      self.note(Notice.SITE_WHOLE, "writes no longer wait for " + address + ", which is late");
    }
  }

  /** Changes are gathered at each level of the tree, which is no fault of the reader's. */
  private boolean isLate(Reader reader) {
    long since = Math.max(owedSince(reader), reader.queuedAt);
    return clock.awake() - since > LATE_MILLIS + 2 * tempo.pauseMillis();
  }

  /** A reader is not late for a mark that most of the site lacks too. */
  private boolean isOverdue(Reader reader, Peer link) {
    Long owed = applied.higherKey(reader.shownUsn);
    if (owed != null && owed > quorumUsn) {
      return false;
    }
    return clock.reached(deadline(reader, link));
  }

  /**
   * The reader may not know yet that the old link has closed. Only a failed dial proves it dead.
   */
  private void relink(Reader reader, @Nullable Peer link) {
    reader.lostLeaseEndsAt = reader.leaseEndsAt;
    reader.awaited = false;
    reader.link = link;
    reader.shownUsn = 0;
    reader.probationMillis = 0;
    if (link != null && SiteMates.takesPart(link)) {
      if (lastWrite != null) {
        link.send(lastWrite);
      }
      if (lastMark != null && !lastMark.equals(lastWrite)) {
        link.send(lastMark);
      }
    }
  }

  private void readmitIfPrompt(Reader reader, Peer link) {
    if (isLate(reader)) {
      reader.lateAt = clock.awake();
    } else if (link.isServing() && clock.awake() - reader.lateAt >= reader.probationMillis) {
      reader.awaited = true;
      reader.awaitedSince = clock.awake();
      reader.leaveAt = NEVER;
      reader.lateUntilUsn = NEVER;
    }
  }

  /** When most of the site showed the oldest mark that the reader does not. */
  private long owedSince(Reader reader) {
    Map.Entry<Long, Times> owed = applied.higherEntry(reader.shownUsn);
    return owed == null ? NEVER : owed.getValue().commonAt;
  }

  /**
   * A reader that has been silent since the mark was sent holds no newer lease, so the wait for it
   * runs beside the wait for another site.
   */
  private long deadline(Reader reader, Peer link) {
    Map.Entry<Long, Times> owed = applied.higherEntry(reader.shownUsn);
    if (owed == null) {
      return reader.leaveAt;
    }
    Times times = owed.getValue();
    long silentSince = Math.max(times.sentAt, clock.awake() - link.quietMillis());
    long owedSince = Math.max(times.sentAt, Math.min(times.appliedAt, silentSince));
    long since = Math.max(owedSince, Math.max(reader.awaitedSince, reader.queuedAt));
    return Math.min(
        reader.leaveAt, Math.max(since + LONGEST_WAIT_MILLIS, times.appliedAt + PROMPT_MILLIS));
  }

  /**
   * Answers the questions of this turn.
   *
   * @param stranded this server has had no witness for a while, and so requires nothing of a reader
   *     that has none either: they would otherwise keep each other from answering
   */
  void grant(Marks marks, boolean stranded) {
    // Safety rule: site-shows-first.
    for (Reader reader : readers.values()) {
      if (reader.ask != null && reader.link != null) {
        List<Position> writes = marks.shownWritesFor(reader.ask);
        writes.add(new Position(self.run(), savedUsn));
        long left = reader.awaited ? deadline(reader, reader.link) - clock.awake() : 0;
        boolean waived = stranded && !reader.ask.hasWitness();
        long millis = standIn.grant(reader.ask.unheard(), Math.clamp(left, 0, LEASE_MILLIS));
        reader.leaseEndsAt = Math.max(reader.leaseEndsAt, clock.awake() + millis);
        reader.link.send(new Grant(waived ? List.of() : writes, millis));
      }
      reader.ask = null;
    }
  }
}
