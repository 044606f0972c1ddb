package dev.ratchet.replication.log;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Store;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Feeds the store, and keeps the shown vector. While clients can read, it applies only what is
 * durable here, held by a witness and, where there are several sites, durable in another one. At
 * the gate nobody reads, so it runs ahead of confirmation, and the gate opens only when
 * confirmation has caught up.
 */
public final class Applier {
  private static final int MAX_OUTSTANDING = 2;
  private static final int OPEN_BATCH_WEIGHT = 256 << 10;
  private static final int GATE_BATCH_WEIGHT = 4 << 20;

  /** A backlog goes the bulk way from this many times {@code Tuning.bulkBacklog}. */
  private static final int BULK_FACTOR = 2;

  private record Unshown(long ticket, long lastUsn, List<Position> positions) {}

  private record Unapplied(long lastUsn, int weight) {}

  private record Mounted(long afterUsn, long lastUsn) {}

  private final LocalRun self;
  private final Store store;
  private final Vector vector;
  private final Deque<Long> outstanding = new ArrayDeque<>();
  private final Deque<Unapplied> blocks = new ArrayDeque<>();
  private final Deque<Mounted> mounts = new ArrayDeque<>();
  private final Deque<Unshown> unshown = new ArrayDeque<>();
  private final Map<RunId, Long> shown = new ConcurrentHashMap<>();

  /** The shown vector has all changes up to here. */
  private long vectorUsn;

  private volatile boolean showsStored;
  private volatile long lastWriteUsn;
  private boolean bulk;
  private long blocksWeight;
  private long appliedUsn;
  private long appliedOneByOne;
  private long dispatchedUsn;
  private long witnessedUsn;
  private long allowedUsn;
  private long unconfirmedLimit = Long.MAX_VALUE;

  public Applier(LocalRun self, Store store, Vector vector) {
    this.self = self;
    this.store = store;
    this.vector = vector;
    appliedUsn = store.seenUsn();
    dispatchedUsn = appliedUsn;
    lastWriteUsn = appliedUsn;
  }

  /**
   * From now on, nothing past this USN is applied unconfirmed, and the write checks see the tail.
   */
  public void prepareToOpen(long usn) {
    Invariant.check(!self.isOpen(), "an open server applies only what is confirmed");
    unconfirmedLimit = usn;
  }

  /** Whether the write checks must hear of each change that is journaled. */
  public boolean watchesTail() {
    return unconfirmedLimit != Long.MAX_VALUE;
  }

  /** How many of the changes up to a USN the write checks keep in memory at the gate. */
  public long watchedUpTo(long usn) {
    return watchesTail() ? usn - Math.max(appliedUsn, unconfirmedLimit) : 0;
  }

  void journaled(long usn, Change change) {
    if (watchesTail()) {
      store.journaled(usn, change);
    }
  }

  void journaled(Mount.Placed placed) {
    mounts.add(new Mounted(placed.afterUsn(), placed.lastUsn()));
    if (watchesTail()) {
      store.journaledInBulk(placed.lastUsn());
    }
  }

  /** See {@link Store#cellsOf}. */
  public List<Cell> cellsOf(Change change, LongPredicate entries) {
    return store.cellsOf(change, entries);
  }

  /** Whether the store is in the middle of a long replay. */
  public boolean isInBulk() {
    return bulk || !blocks.isEmpty();
  }

  public boolean hasUnappliedMount() {
    return !mounts.isEmpty();
  }

  /** How many changes up to a USN have yet to go through the live path. */
  public long liveChangesUpTo(long usn) {
    long count = usn - appliedUsn;
    for (Mounted mount : mounts) {
      count -= Math.max(0, Math.min(usn, mount.lastUsn) - mount.afterUsn);
    }
    return count;
  }

  void sealed(long ticket, long lastUsn, List<Position> positions) {
    unshown.add(new Unshown(ticket, lastUsn, positions));
  }

  /** A witness that counts durably holds this run's journal up to a USN. */
  public void confirm(long usn) {
    witnessedUsn = Math.max(witnessedUsn, usn);
  }

  /** The journal up to a USN is durable in another site, or does not have to be. */
  public void allow(long usn) {
    allowedUsn = Math.max(allowedUsn, usn);
  }

  /**
   * An open server applies at most half of its tail at a time. Room in the tail then comes back
   * evenly, and the servers that wait on this one never mistake a long batch for a standstill.
   *
   * @param expectedUsn where the journal will end once the peers have sent what they announced
   */
  public void dispatch(long durableUsn, long expectedUsn, long tail) {
    // Safety rule: show-only-witnessed.
    long until = Math.min(durableUsn, Math.max(confirmedUsn(), unconfirmedLimit));
    long bulkEnd = Math.min(expectedUsn, unconfirmedLimit);
    bulk |=
        !self.isOpen()
            && bulkEnd - dispatchedUsn >= (long) BULK_FACTOR * self.tuning().bulkBacklog();
    if (bulk) {
      long end = Math.min(durableUsn, bulkEnd);
      dispatchBulk(end);
      endBulkIf(dispatchedUsn >= end && bulkEnd - dispatchedUsn < self.tuning().bulkBacklog());
    }
    if (!bulk) {
      dispatchLive(until, tail);
    }
  }

  private void endBulkIf(boolean done) {
    if (done) {
      bulk = false;
      store.endBulk();
    }
  }

  private void dispatchBulk(long until) {
    Journal journal = self.disk().journal();
    while (dispatchedUsn < until && blocksWeight < store.bulkWindow()) {
      if (journal.mountHolding(dispatchedUsn + 1) instanceof Mount.Placed placed) {
        store.endBulk();
        if (!dispatchMount(placed, until)) {
          return;
        }
        continue;
      }
      ChangeBlock block = journal.packedAfter(dispatchedUsn);
      if (block == null || dispatchedUsn + block.count() > until) {
        block = new PlainChanges(journal.read(dispatchedUsn, until, PackedChanges.TARGET_WEIGHT));
      }
      noteLastWrite(block);
      store.applyBulk(dispatchedUsn + 1, block);
      dispatchedUsn += block.count();
      blocks.add(new Unapplied(dispatchedUsn, block.weight()));
      blocksWeight += blocks.getLast().weight;
    }
  }

  private void dispatchLive(long until, long tail) {
    while (dispatchedUsn < until && outstanding.size() < MAX_OUTSTANDING) {
      if (self.disk().journal().mountHolding(dispatchedUsn + 1) instanceof Mount.Placed placed) {
        if (!dispatchMount(placed, until)) {
          return;
        }
        continue;
      }
      int weight = self.isOpen() ? OPEN_BATCH_WEIGHT : GATE_BATCH_WEIGHT;
      long last = self.isOpen() ? Math.min(until, dispatchedUsn + tail / 2) : until;
      List<Change> changes = self.disk().journal().read(dispatchedUsn, last, weight);
      noteLastWrite(new PlainChanges(changes));
      store.apply(dispatchedUsn + 1, changes);
      dispatchedUsn += changes.size();
      outstanding.add(dispatchedUsn);
    }
  }

  private boolean dispatchMount(Mount.Placed placed, long until) {
    // Safety rule: show-only-witnessed.
    if (placed.lastUsn() > until) {
      return false;
    }
    Invariant.check(placed.afterUsn() == dispatchedUsn, "a store has all of a mount or none");
    dispatchedUsn = placed.lastUsn();
    lastWriteUsn = dispatchedUsn;
    outstanding.add(dispatchedUsn);
    store.mount(placed.afterUsn() + 1, placed.mount());
    return true;
  }

  /** A packed block with any client's write counts as ending in one. */
  private void noteLastWrite(ChangeBlock block) {
    if (block instanceof PackedChanges packed) {
      if (packed.controls().size() < packed.count()) {
        lastWriteUsn = dispatchedUsn + packed.count();
      }
      return;
    }
    List<Change> next = block.changes();
    for (int i = next.size() - 1; i >= 0; i--) {
      if (!next.get(i).control()) {
        lastWriteUsn = dispatchedUsn + i + 1;
        return;
      }
    }
  }

  /** The store has been given only control records after this USN. Safe on any thread. */
  public long lastWriteUsn() {
    return lastWriteUsn;
  }

  public void applied(long usn) {
    appliedOneByOne += Math.max(0, liveChangesUpTo(usn));
    appliedUsn = Math.max(appliedUsn, usn);
    while (!outstanding.isEmpty() && outstanding.element() <= usn) {
      outstanding.remove();
    }
    mounts.removeIf(mount -> mount.lastUsn <= usn);
    while (!blocks.isEmpty() && blocks.element().lastUsn <= usn) {
      blocksWeight -= blocks.remove().weight;
    }
  }

  /** Moves the shown vector past every batch that is now durable and applied. */
  public void show(long durableTicket) {
    while (!unshown.isEmpty()
        && unshown.element().ticket <= durableTicket
        && unshown.element().lastUsn <= appliedUsn) {
      vectorUsn = Math.max(vectorUsn, unshown.element().lastUsn);
      for (Position position : unshown.remove().positions) {
        shown.put(position.run(), position.usn());
      }
      showsStored = true;
    }
  }

  /** Moves the shown vector into a batch whose rest will not be applied for a long time. */
  public void showPartOfBatch() {
    if (showsStored && vectorUsn < appliedUsn && appliedUsn == confirmedUsn()) {
      if (self.disk().journal().mountHolding(vectorUsn + 1) instanceof Mount.Placed placed) {
        placed.mount().heads().forEach(head -> shown.merge(head.run(), head.usn(), Math::max));
        vectorUsn = placed.lastUsn();
      } else {
        for (Change change : self.disk().journal().read(vectorUsn, appliedUsn, OPEN_BATCH_WEIGHT)) {
          shown.merge(change.origin(), change.originUsn(), Math::max);
          vectorUsn++;
        }
      }
      self.again();
    }
  }

  /**
   * Safe on any thread. A token of this run need not wait for the batch that it names, since a read
   * here misses nothing that an earlier one saw. The run's first batch, once shown, brings all that
   * the disk held.
   */
  public boolean shows(RunId run, long usn) {
    return (run.equals(self.run()) && usn <= store.seenUsn()) || hasApplied(run, usn);
  }

  private boolean hasApplied(RunId run, long usn) {
    return usn <= shown.getOrDefault(run, 0L) || (showsStored && usn <= vector.storedPosition(run));
  }

  /**
   * Safe on any thread. An off-site point may name this run, and then stands for what another
   * server showed. A batch that is still being written here does not cover that.
   */
  public boolean shows(SessionToken token) {
    List<SessionToken.Point> offSite = token.offSite();
    return shows(token.run(), token.usn())
        || (!offSite.isEmpty()
            && offSite.stream().allMatch(point -> hasApplied(point.run(), point.usn())));
  }

  /** Another run's position, if it has moved since this run began, and otherwise 0. */
  public long shownPosition(RunId run) {
    return shown.getOrDefault(run, 0L);
  }

  /** Whether the store has been given changes that it has yet to apply. */
  public boolean awaitsStore() {
    return dispatchedUsn > appliedUsn;
  }

  public long appliedUsn() {
    return appliedUsn;
  }

  /** How many changes this run has applied, without those that it has mounted. */
  public long appliedOneByOne() {
    return appliedOneByOne;
  }

  public long witnessedUsn() {
    return witnessedUsn;
  }

  public long confirmedUsn() {
    return Math.min(witnessedUsn, allowedUsn);
  }

  public long storedUsn() {
    return Math.min(appliedUsn, store.durableUsn());
  }
}
