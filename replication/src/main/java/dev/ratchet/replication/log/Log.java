package dev.ratchet.replication.log;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Sighting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers changes into a batch, seals it, and tracks what is durable. Each sealed batch has a
 * ticket, because a batch that only moves the vector takes no USN.
 */
public final class Log {
  private static final long SIGHTING_MILLIS = 1000;

  /** The objects of a change, beside its weight. */
  private static final int CHANGE_OVERHEAD_BYTES = 96;

  /** A catch-up outruns summaries that it would only replace. */
  private static final int GATE_SUMMARY_FACTOR = 10;

  /** A summary grows with retired runs, so it comes less often, and costs each change no more. */
  private static final int RUNS_PER_SUMMARY_FACTOR = 20_000;

  /** An early summary waits for one change for every so many runs in it. */
  private static final int RUNS_PER_EARLY_CHANGE = 20;

  private record Sync(long ticket, long usn, long heldBytes) {}

  private record Summary(long ticket, byte[] bytes, long trimmedUsn) {}

  private final LocalRun self;
  private final Ledger ledger;
  private final Applier applier;
  private final LargeChanges largeChanges = new LargeChanges();
  private final Deque<Sync> syncs = new ArrayDeque<>();
  private final Map<RunId, Position> positions = new LinkedHashMap<>();
  private final Map<String, Sighting> sightings = new LinkedHashMap<>();
  private final @Nullable RunId previousRun;

  /** Packed blocks since the last seal, and the changes between them. The open batch follows. */
  private final List<Batch> unsealed = new ArrayList<>();

  private List<Change> changes = new ArrayList<>();
  private @Nullable Summary summary;
  private boolean summaryWanted;
  private boolean hurried;
  private boolean anchored;
  private boolean awaitsLayers;
  private long sealedTick;
  private long ticket;
  private long beganTicket = Long.MAX_VALUE;
  private long requestedTicket;
  private long durableTicket;
  private long durableUsn;

  /** What all changes so far, and the durable ones, have taken in memory on their way to disk. */
  private long heldBytes;

  private long releasedBytes;
  private long urgentUsn;
  private long awaitedUsn;
  private long controlUsn;
  private long nextSyncAt;
  private long nextSightingsAt;
  private long received;
  private long duplicates;
  private long fetchedBack;

  public Log(LocalRun self, Ledger ledger, Applier applier) {
    this.self = self;
    this.ledger = ledger;
    this.applier = applier;
    sealedTick = ledger.vector().storedTick();
    previousRun = ledger.lineage().current();
    // The tail is synced and applied while the run waits for its name.
    mark(null);
  }

  /** Continues the journal under the run's name, once it has one. */
  public void begin() {
    mark(self.run());
    beganTicket = ticket;
  }

  /** Whether the disk durably names this run. */
  public boolean hasBegun() {
    return durableTicket >= beganTicket;
  }

  private void mark(@Nullable RunId began) {
    List<Position> end = ledger.lineage().end(ledger.lastUsn());
    Batch empty =
        new Batch(ledger.lastUsn(), self.clock().millis(), List.of(), end, List.of(), began);
    ledger.replay(empty);
    if (!self.isEmpty() && self.tokenUnchanged()) {
      append(empty);
      hurry();
    }
  }

  /** The stamp that the next change of this run gets. */
  public Stamp nextStamp(long version, long timeMillis) {
    return new Stamp(version, timeMillis, self.run(), ledger.lastUsn() + 1);
  }

  public void originate(Stamp stamp, boolean control, byte[] payload) {
    add(new Change(stamp, ledger.vector().head(self.run()), control, payload));
  }

  public Stamp originate(long version, Control record) {
    Stamp stamp = nextStamp(version, self.clock().millis());
    originate(stamp, true, record.encode());
    controlUsn = stamp.originUsn();
    hurryToWitnesses();
    return stamp;
  }

  /** Journals the change of a committed intent, unless another owner's copy has come. */
  public void enact(Change change) {
    if (change.originUsn() > ledger.vector().head(change.origin())) {
      add(change);
    }
  }

  /** Journals a peer's change unless it is held. Returns false if its predecessor is missing. */
  public boolean receive(Change change) {
    // Safety rules: no-gaps, fetch-own-changes.
    long head = ledger.vector().head(change.origin());
    received++;
    if (change.originUsn() <= head) {
      duplicates++;
      return true;
    }
    if (change.previousUsn() != head) {
      return false;
    }
    if (change.origin().equals(previousRun) && !change.control()) {
      fetchedBack++;
    }
    add(change);
    return true;
  }

  /**
   * Journals a peer's block as it is, if all of it is new and follows what is held. Otherwise its
   * changes must be received one by one.
   */
  public boolean receiveWhole(PackedChanges block) {
    if (applier.watchesTail()
        || !ledger.isContinuedBy(block)
        || block.spans().stream().anyMatch(span -> span.origin().equals(self.run()))) {
      return false;
    }
    add(block);
    return true;
  }

  private void add(PackedChanges block) {
    holdOpenChanges();
    ledger.append(block);
    heldBytes += block.weight();
    holdForSeal(block);
    received += block.count();
    for (PackedChanges.Span span : block.spans()) {
      fetchedBack += span.origin().equals(previousRun) ? span.writes() : 0;
    }
  }

  /** Journals changes that came as layers. Returns false if they end the run instead. */
  public boolean mount(Mount mount) {
    if (mount.ranges().stream().anyMatch(range -> range.origin().equals(self.run()))) {
      // Safety rule: peers-expose-reverts.
      self.suspect("a peer holds later changes of this very run");
      return false;
    }
    holdOpenChanges();
    Mount.Placed placed = new Mount.Placed(lastUsn(), mount);
    ledger.append(mount);
    received += mount.count();
    holdForSeal(mount);
    applier.journaled(placed);
    hurryToWitnesses();
    return true;
  }

  /**
   * Whether changes are on their way here as layers, which is progress though none is journaled.
   */
  public boolean awaitsLayers() {
    return awaitsLayers;
  }

  public void setAwaitsLayers(boolean awaits) {
    awaitsLayers = awaits;
  }

  private void holdOpenChanges() {
    if (!changes.isEmpty()) {
      holdForSeal(new PlainChanges(changes));
      changes = new ArrayList<>();
    }
  }

  private void holdForSeal(ChangeBlock last) {
    long afterUsn = ledger.lastUsn() - last.count();
    unsealed.add(
        new Batch(afterUsn, self.clock().millis(), last, List.of(), List.of(), null, null));
  }

  private void add(Change change) {
    ledger.append(change);
    heldBytes += change.weight() + CHANGE_OVERHEAD_BYTES;
    largeChanges.journaled(ledger.lastUsn(), change, self.now());
    changes.add(change);
    applier.journaled(ledger.lastUsn(), change);
  }

  public void raise(Position position) {
    if (ledger.raise(position)) {
      positions.put(position.run(), position);
    }
  }

  public void see(Sighting sighting) {
    ledger.see(sighting);
    sightings.put(sighting.address(), sighting);
  }

  /** Another site holds this journal up to a USN. If no client write follows, the disk says so. */
  public void anchor(long usn, Position anchor) {
    anchored |= ledger.anchor(usn, anchor);
  }

  /** Someone waits for what is journaled so far to be durable. */
  public void hurry() {
    hurried = true;
  }

  /** Someone waits for what is journaled so far to be shown. */
  public void hurryToWitnesses() {
    hurry();
    urgentUsn = ledger.lastUsn();
    awaitShowing();
  }

  /** The same, but the site decides when it is sent and synced. */
  public void awaitShowing() {
    awaitedUsn = ledger.lastUsn();
  }

  /** Stores the ledger soon, and then drops the segments that it says are trimmed. */
  public void summarizeSoon() {
    summaryWanted = true;
  }

  /**
   * Fixes the open batch, reads the token, and only then lets the batch reach the disk. A memory
   * snapshot from before the read sees a new token; one from after it holds the same batch.
   */
  public void seal() {
    // Safety rule: seal-then-token.
    boolean withSightings = !sightings.isEmpty() && self.now() >= nextSightingsAt;
    if (!changes.isEmpty()
        || !unsealed.isEmpty()
        || !positions.isEmpty()
        || withSightings
        || anchored) {
      // What is left of a damaged journal then says which copies hold the rest.
      ledger.lineage().end(ledger.lastUsn()).forEach(end -> positions.put(end.run(), end));
      Batch batch =
          new Batch(
              ledger.lastUsn() - changes.size(),
              self.clock().millis(),
              new PlainChanges(changes),
              List.copyOf(positions.values()),
              withSightings ? List.copyOf(sightings.values()) : List.of(),
              null,
              anchored ? ledger.anchor() : null);
      anchored = false;
      changes = new ArrayList<>();
      positions.clear();
      if (withSightings) {
        sightings.clear();
        nextSightingsAt = self.now() + SIGHTING_MILLIS;
      }
      ledger.endBatch();
      if (!self.tokenUnchanged()) {
        return;
      }
      append(batch);
    }
    if (ticket > requestedTicket && (hurried || self.reached(nextSyncAt))) {
      requestedTicket = ticket;
      nextSyncAt = Beat.after(self.now());
      syncs.add(new Sync(ticket, ledger.lastUsn(), heldBytes));
      self.disk().journal().sync(ticket);
    }
    hurried = false;
    summarize();
  }

  private void append(Batch batch) {
    Journal journal = self.disk().journal();
    journal.allowPacking();
    unsealed.add(batch);
    journal.appendAll(unsealed);
    unsealed.clear();
    applier.sealed(++ticket, batch.lastUsn(), ledger.vector().positionsSince(sealedTick));
    sealedTick = ledger.vector().tick();
  }

  private void summarize() {
    long factor =
        Math.max(
            self.isServing() ? 1 : GATE_SUMMARY_FACTOR,
            ledger.vector().size() / RUNS_PER_SUMMARY_FACTOR);
    long every = factor * self.tuning().summaryEveryChanges();
    // A summary names the journal's run, and copied files may wait for their first.
    if (summary == null
        && ledger.lineage().current() != null
        && (summaryWanted || isStoreAhead() || ledger.changesSinceSummary() >= every)) {
      summaryWanted = false;
      summary = new Summary(ticket, ledger.summarize(), ledger.trimmedUsn());
    }
    if (summary != null && summary.ticket <= durableTicket && self.tokenUnchanged()) {
      self.disk().saveSummary(summary.bytes);
      if (summary.trimmedUsn > self.disk().journal().trimmedUsn()) {
        self.disk().journal().trim(summary.trimmedUsn);
      }
      summary = null;
    }
  }

  /** Damage in the journal costs nothing where both the store and a summary have passed it. */
  private boolean isStoreAhead() {
    long since = ledger.changesSinceSummary();
    return self.isServing()
        && applier.storedUsn() > ledger.lastUsn() - since
        && since > ledger.vector().size() / RUNS_PER_EARLY_CHANGE;
  }

  public void synced(long upToTicket) {
    while (!syncs.isEmpty() && syncs.element().ticket <= upToTicket) {
      Sync sync = syncs.remove();
      durableTicket = sync.ticket;
      durableUsn = sync.usn;
      releasedBytes = sync.heldBytes;
    }
  }

  /**
   * Client writes are streamed while they are being synced, but this run's own control records are
   * not: a witness list that peers hold and the disk lost would name the wrong witnesses.
   */
  public boolean mayStream() {
    // Safety rule: sync-control-first.
    return durableUsn >= controlUsn;
  }

  public Ledger ledger() {
    return ledger;
  }

  public long lastUsn() {
    return ledger.lastUsn();
  }

  public long durableUsn() {
    return durableUsn;
  }

  /** The heap that the changes take which wait for the disk. */
  public long unsyncedBytes() {
    return heldBytes - releasedBytes;
  }

  public LargeChanges largeChanges() {
    return largeChanges;
  }

  public long ticket() {
    return ticket;
  }

  public long durableTicket() {
    return durableTicket;
  }

  public long awaitedUsn() {
    return awaitedUsn;
  }

  public long urgentUsn() {
    return urgentUsn;
  }

  public long received() {
    return received;
  }

  public long duplicates() {
    return duplicates;
  }

  /** Client writes of the journal's previous run that peers have sent back. */
  public long fetchedBack() {
    return fetchedBack;
  }
}
