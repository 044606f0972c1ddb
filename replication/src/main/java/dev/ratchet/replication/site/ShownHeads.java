package dev.ratchet.replication.site;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.AwakeClock;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What this server shows, as the newest change of each origin, and how much of that is
 * <em>common</em>: shown by every server of the site that may answer.
 *
 * <p>A change implies all that came before it in its origin's journal. So a change of this run
 * stands for the directory's whole past, and no message need list the runs that have retired.
 */
final class ShownHeads {
  /** The heads that one turn added to the journal. */
  private static final class Stretch {
    final long lastUsn;
    final List<Position> heads;
    long afterTick;
    long shownAt;

    Stretch(long lastUsn, List<Position> heads) {
      this.lastUsn = lastUsn;
      this.heads = heads;
    }
  }

  private record Head(Position position, long tick) {}

  private final LocalRun self;
  private final Log log;
  private final Applier applier;
  private final AwakeClock clock;
  private final Vector vector;
  private final Map<RunId, Long> journaled = new HashMap<>();
  private final LinkedHashMap<RunId, Head> shown = new LinkedHashMap<>();
  private final Map<RunId, Long> common = new HashMap<>();
  private final Deque<Stretch> unshown = new ArrayDeque<>();
  private final Deque<Stretch> uncommon = new ArrayDeque<>();

  /** The quicker rounds. The others waited for a stall, which must not lengthen the leases. */
  private final UsualTime round = new UsualTime(5);

  private long vectorTick;
  private long tick;
  private long stretchTick;
  private long lastShownUsn;
  private boolean opened;
  private @Nullable Position base;
  private long baseTick;
  private long commonUsn = -1;

  ShownHeads(LocalRun self, Log log, Applier applier, AwakeClock clock) {
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.clock = clock;
    vector = log.ledger().vector();
    vectorTick = vector.tick();
  }

  /** Notes what this turn has journaled. */
  void endTurn() {
    if (vectorTick == vector.tick()) {
      return;
    }
    List<Position> heads = new ArrayList<>();
    for (Position head : vector.headsSince(vectorTick)) {
      Long before = journaled.get(head.run());
      if (head.usn() > (before == null ? vector.positionAtOpen(head.run()) : before)) {
        journaled.put(head.run(), head.usn());
        heads.add(head);
      }
    }
    vectorTick = vector.tick();
    if (!heads.isEmpty()) {
      unshown.add(new Stretch(log.lastUsn(), heads));
    }
  }

  /** Takes in what the store has applied. */
  void advance() {
    while (!unshown.isEmpty() && unshown.element().lastUsn <= applier.appliedUsn()) {
      Stretch stretch = unshown.remove();
      stretch.afterTick = stretchTick;
      stretch.shownAt = clock.awake();
      stretch.heads.forEach(this::show);
      lastShownUsn = stretch.lastUsn;
      stretchTick = tick;
      if (opened) {
        uncommon.add(stretch);
      } else {
        moveBase(stretch);
      }
    }
    showOwnWrites();
    if (!opened && self.isServing()) {
      open();
    }
  }

  /**
   * A turn's writes come before the changes that it takes from peers, and need not wait for them.
   */
  private void showOwnWrites() {
    if (opened && unshown.peek() instanceof Stretch next) {
      for (Position head : next.heads) {
        if (head.run().equals(self.run()) && head.usn() <= applier.appliedUsn()) {
          show(head);
        }
      }
    }
  }

  private void show(Position head) {
    if (!(shown.get(head.run()) instanceof Head last) || last.position.usn() < head.usn()) {
      shown.putLast(head.run(), new Head(head, ++tick));
    }
  }

  private void moveBase(Stretch stretch) {
    for (Position head : stretch.heads) {
      if (head.run().equals(self.run())) {
        base = head;
        baseTick = stretch.afterTick;
      }
    }
  }

  /** Nothing that the gate applied is known to be common. A run on a full disk has no base. */
  private void open() {
    opened = true;
    if (base == null) {
      for (Position head : vector.headsSince(0)) {
        if (!shown.containsKey(head.run())) {
          show(new Position(head.run(), Math.min(head.usn(), vector.positionAtOpen(head.run()))));
        }
      }
    }
    Stretch all = new Stretch(lastShownUsn, since(baseTick));
    all.afterTick = baseTick;
    all.shownAt = clock.awake();
    uncommon.add(all);
  }

  /** A server that writes nothing would come to name in its floor every run that has retired. */
  void shortenFloor() {
    if (base != null
        && base.usn() == vector.head(self.run())
        && self.disk().hasRoom()
        && shown.size() > log.ledger().recentRuns()
        && since(baseTick).size() > log.ledger().recentRuns()) {
      log.originate(0, new Control.Presence(self.invocationId()));
    }
  }

  /** A gatherer says that those changes are common. */
  void common(List<Position> heads) {
    heads.forEach(head -> common.merge(head.run(), head.usn(), Math::max));
    long waited = uncommonMillis();
    int before = uncommon.size();
    while (!uncommon.isEmpty() && uncommon.element().heads.stream().allMatch(this::isCommon)) {
      Stretch stretch = uncommon.remove();
      moveBase(stretch);
      commonUsn = Math.max(commonUsn, stretch.lastUsn);
    }
    if (uncommon.size() < before) {
      round.took(waited);
    }
    commonUsn = Math.max(commonUsn, common.getOrDefault(self.run(), -1L));
  }

  private boolean isCommon(Position head) {
    return common.getOrDefault(head.run(), 0L) >= head.usn();
  }

  /** The journal is common up to here. It is negative until what the gate applied is. */
  long commonUsn() {
    return commonUsn;
  }

  /** How long the oldest change that is not common has been shown here. */
  long uncommonMillis() {
    return uncommon.isEmpty() ? 0 : clock.awake() - uncommon.element().shownAt;
  }

  /**
   * How long a change is shown here before it is common, unless a holder stalls. A server that lags
   * sees little.
   */
  long usualRoundMillis() {
    return round.millis();
  }

  boolean isAllCommon() {
    return uncommon.isEmpty();
  }

  /** The tick before the oldest change that is not common. */
  long uncommonTick() {
    return uncommon.isEmpty() ? stretchTick : uncommon.element().afterTick;
  }

  /** Rises whenever a head moves. */
  long tick() {
    return tick;
  }

  /** This change and the heads after {@link #baseTick} imply all that is shown here. */
  @Nullable Position base() {
    return base;
  }

  long baseTick() {
    return baseTick;
  }

  List<Position> since(long afterTick) {
    List<Position> heads = new ArrayList<>();
    for (Head head : shown.sequencedValues().reversed()) {
      if (head.tick <= afterTick) {
        break;
      }
      heads.add(head.position);
    }
    return heads;
  }

  /** A USN up to which all changes of that origin are shown. Only for a server that serves. */
  Position of(RunId origin) {
    Head head = shown.get(origin);
    return head != null ? head.position : new Position(origin, vector.positionAtOpen(origin));
  }

  /** Whether the journal has a change of that origin that is not shown yet. */
  boolean awaitsChangeOf(RunId origin) {
    return journaled.getOrDefault(origin, 0L) > of(origin).usn();
  }

  /** Only control records follow this USN in the journal. */
  long lastWriteUsn() {
    return log.ledger().lastWriteUsn();
  }

  /** Whether a read that begins now sees that change. */
  boolean shows(Position change) {
    return change.run().equals(self.run())
        ? change.usn() <= applier.appliedUsn()
        : applier.shows(change.run(), change.usn());
  }
}
