package dev.ratchet.replication.join;

import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Marks;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.record.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Works out what a damaged disk held, and how much of that must now come from elsewhere. */
public final class Salvage {
  private final Remains remains;
  private final Ledger summarized;

  public Salvage(Remains remains) {
    this.remains = remains;
    summarized = Ledger.ofSummary(remains.summary());
  }

  /**
   * A summary under which the journal's damaged part counts as trimmed, so that a sound store can
   * stay. Empty unless both the store and the old summary reflect all of that part.
   *
   * @param storedUsn the last USN that the store holds durably
   */
  public Optional<byte[]> summaryWithoutDamage(long storedUsn) {
    long cut = remains.soundAfterUsn();
    // A batch at the summary's very USN may be newer than the summary.
    if (cut > storedUsn || cut >= summarized.lastUsn()) {
      return Optional.empty();
    }
    Ledger trimmed = Ledger.ofSummary(remains.summary());
    trimmed.trim(Math.max(cut, trimmed.trimmedUsn()), headsBeforeSoundPart());
    return Optional.of(trimmed.summarize());
  }

  /** Each origin's newest change before the sound part. Exact if the summary reaches that far. */
  private Map<RunId, Long> headsBeforeSoundPart() {
    Map<RunId, Long> heads = new HashMap<>();
    summarized.vector().headsSince(0).forEach(head -> heads.put(head.run(), head.usn()));
    Set<RunId> met = new HashSet<>();
    remains.replay(
        run -> met.contains(run) ? Long.MAX_VALUE : 0,
        batch -> {
          for (LayerHead.Span span : headOf(batch).spans()) {
            if (met.add(span.origin())) {
              heads.put(span.origin(), span.previousUsn());
            }
          }
        });
    return heads;
  }

  /** Whether the copy is known to hold all that came before the journal's sound part. */
  boolean isContinuedFrom(Ledger copy) {
    Vector vector = copy.vector();
    if (remains.soundAfterUsn() > 0 && remains.soundAfterUsn() <= summarized.lastUsn()) {
      return holdsHeadsBeforeSoundPart(vector);
    }
    // A change that has its origin's USN here too follows the same changes in both journals.
    return anyChange((usn, change) -> usn == change.originUsn() && holds(vector, change))
        || ((reachesSoundPart(copy) || reachesEqualJournal(vector))
            && holdsHeadsBeforeSoundPart(vector));
  }

  /** Whether the journal's sound part ends where the disk's history did. */
  boolean reachesTheEnd() {
    AtomicLong last = new AtomicLong(remains.soundAfterUsn());
    remains.replay(_ -> 0, batch -> last.set(batch.lastUsn()));
    return !remains.mayBeCutShort() && last.get() >= remains.shownUsn();
  }

  private boolean holdsHeadsBeforeSoundPart(Vector vector) {
    return headsBeforeSoundPart().entrySet().stream()
        .allMatch(head -> vector.head(head.getKey()) >= head.getValue());
  }

  /**
   * Whether the copy holds this very journal that far, under the name of one of its runs. The run
   * that the summary names will not do: a re-seed or a revert may have ended it in the damaged
   * part. But what this identity had reported durable is still on this disk.
   */
  private boolean reachesSoundPart(Ledger copy) {
    long needed = Math.max(1, remains.soundAfterUsn());
    UUID invocationId = remains.identity().map(Identity::invocationId).orElse(null);
    List<RunId> runs = new ArrayList<>();
    for (Sighting seen : copy.sightings()) {
      if (seen.invocationId().equals(invocationId) && seen.durable().usn() >= needed) {
        runs.add(seen.durable().run());
      }
    }
    remains.replay(_ -> 0, batch -> Optional.ofNullable(batch.began()).ifPresent(runs::add));
    return runs.stream().anyMatch(run -> copy.vector().position(run) >= needed);
  }

  /**
   * Whether the vector holds a journal that had the same changes as this one, past the damage. That
   * is so where this one held all of the other, and had no more changes than it. Each batch that a
   * run seals names this very journal in that way.
   */
  private boolean reachesEqualJournal(Vector vector) {
    return anyBatch(batch ->
        batch.positions().stream()
            .anyMatch(held ->
                held.usn() == batch.lastUsn() && vector.position(held.run()) >= held.usn()));
  }

  /** Whether the ledger holds all that the store and the summary say was shown or trimmed. */
  boolean isCoveredBy(Ledger ledger) {
    Vector vector = ledger.vector();
    long shown = remains.shownUsn();
    // Safety rule: usn-is-a-count.
    return ledger.lastUsn() >= shown
        && vector.holds(summarized.trimmedHeads())
        && (summarized.lastUsn() > shown || vector.holds(summarized.vector().headsSince(0)));
  }

  /**
   * Whether a ledger that may lack some of the journal lacks nothing that is known to have spread.
   *
   * @param continued whether it holds all that came before the sound part
   */
  boolean canSpareTheRest(Ledger ledger, boolean continued) {
    long cut = remains.soundAfterUsn();
    boolean damageWasShown = cut > 0 && cut <= remains.shownUsn() && cut <= summarized.lastUsn();
    return ledger.lastUsn() >= replicatedUsn()
        && (continued || !damageWasShown)
        && !lacksChanges(ledger.vector(), remains.shownUsn());
  }

  /**
   * The store may be seconds behind what was saved. But the journal notes how many changes its
   * peers had made durable, and a source with fewer has lost some, or has yet to get them.
   */
  private long replicatedUsn() {
    AtomicLong sighted = new AtomicLong();
    AtomicLong last = new AtomicLong();
    remains.replay(
        _ -> 0,
        batch -> {
          last.set(batch.lastUsn());
          batch
              .sightings()
              .forEach(seen -> sighted.accumulateAndGet(seen.durable().usn(), Math::max));
        });
    return Math.min(sighted.get(), last.get());
  }

  /** Whether the journal's sound part has a change that the vector lacks. */
  boolean hasMoreThan(Vector vector) {
    return lacksChanges(vector, Long.MAX_VALUE);
  }

  private boolean lacksChanges(Vector vector, long lastUsn) {
    return anyChange((usn, change) -> usn <= lastUsn && !holds(vector, change))
        || anyBatch(batch ->
            batch.afterUsn() < lastUsn
                && batch.block() instanceof Mount mount
                && !mount.isCoveredBy(vector::head));
  }

  /** A source with fewer changes than this cannot cover the disk, so it is not worth a copy. */
  long leastSourceUsn() {
    return Math.min(remains.soundAfterUsn(), remains.shownUsn());
  }

  /** Whether a copy of that epoch is known to be of another one than this disk. */
  boolean isApartFrom(long epoch) {
    long named = epoch();
    boolean sure = named > summarized.epoch() || remains.soundAfterUsn() <= summarized.lastUsn();
    return epoch < named || (epoch > named && sure);
  }

  /** The servers on the last witness list that the summary or the journal's sound part has. */
  List<String> witnessesOf(String address) {
    List<ServerEntry> entries = new ArrayList<>();
    Optional.ofNullable(summarized.roster().entry(address)).ifPresent(entries::add);
    replayControl(record -> {
      if (record instanceof ServerEntry entry && entry.address().equals(address)) {
        entries.add(entry);
      }
    });
    return entries.stream()
        .max(Comparator.comparingLong(ServerEntry::version))
        .map(ServerEntry::witnesses)
        .orElse(List.of());
  }

  /** The latest that the summary or the journal's sound part names. */
  long epoch() {
    AtomicLong epoch = new AtomicLong(summarized.epoch());
    replayControl(record -> {
      if (record instanceof Control.Epoch begun) {
        epoch.set(begun.number());
      }
    });
    return epoch.get();
  }

  /** Those that the summary or the journal's sound part has. */
  Reopenings reopenings() {
    Marks marks = new Marks();
    replayControl(record -> {
      if (record instanceof Control.Departure departure) {
        marks.take(departure);
      }
    });
    return marks.reopenings().and(summarized.roster().marks().reopenings());
  }

  private void replayControl(Consumer<Control> consumer) {
    remains.replay(
        _ -> 0,
        batch ->
            headOf(batch)
                .controls()
                .forEach(change -> consumer.accept(Control.decode(change.payload()))));
  }

  private static LayerHead headOf(Batch batch) {
    return batch.block() instanceof Mount mount ? mount.head() : LayerHead.of(batch.changes());
  }

  Remains remains() {
    return remains;
  }

  Roster roster() {
    return summarized.roster();
  }

  private interface Criterion {
    boolean matches(long usn, Change change);
  }

  /** Mounted changes are not looked at. */
  private boolean anyChange(Criterion criterion) {
    return anyBatch(batch -> {
      List<Change> changes = batch.block() instanceof Mount ? List.of() : batch.changes();
      return IntStream.range(0, changes.size())
          .anyMatch(i -> criterion.matches(batch.afterUsn() + i + 1, changes.get(i)));
    });
  }

  private boolean anyBatch(Predicate<Batch> criterion) {
    AtomicBoolean found = new AtomicBoolean();
    remains.replay(
        _ -> found.get() ? Long.MAX_VALUE : 0,
        batch -> found.set(found.get() || criterion.test(batch)));
    return found.get();
  }

  private static boolean holds(Vector vector, Change change) {
    return vector.head(change.origin()) >= change.originUsn();
  }
}
