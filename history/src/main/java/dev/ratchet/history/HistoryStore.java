package dev.ratchet.history;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.store.StoreClosedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * One keeper's events, with an exact account of the changes that it lacks. The two are written
 * together, so they agree after any crash or revert. Safe for any thread. After a failure it must
 * be opened again.
 */
public final class HistoryStore implements AutoCloseable {
  private static final int SUPPLY_BYTES = 512 << 10;
  private static final int HOLES_A_REQUEST = 4096;

  /** Its own state. With a run's ID after it, the key of that run's coverage. */
  private static final byte[] STATE = EventKeys.start(EventKeys.NO_PERIOD);

  /** The last change that was taken from the journal, and its USN there. */
  public record Bookmark(long usn, Stamp stamp) {}

  private final HistoryFiles files;
  private final RecentPostings recent;
  private final RunEnds ends;
  private final NavigableSet<Integer> periods = new ConcurrentSkipListSet<>();
  private final Map<RunId, RunCoverage> runs = new HashMap<>();
  private final Set<RunCoverage> unsaved = new HashSet<>();
  private Bookmark bookmark = new Bookmark(0, EntryState.IMPORTED);

  /**
   * Earlier changes may count as recorded though they are not: they have expired, or had no author.
   */
  private long completeFromMillis;

  /** Events of earlier times are not kept. */
  private long keptFromMillis;

  /**
   * Null after any change. An undo asks once for each entry, and there may be thousands of runs.
   */
  private @Nullable List<Gap> gaps;

  /** False after a failed write, which leaves its memory ahead of its files. */
  private boolean sound = true;

  public HistoryStore(Path folder) throws IOException {
    files = new HistoryFiles(folder);
    ends = new RunEnds(files);
    try {
      var _ = files.scan(STATE, RecentPostings.LOG, false, this::load);
      recent = new RecentPostings(files);
    } catch (UncheckedIOException e) {
      files.close();
      throw e;
    }
  }

  /** Deletes a store that is not open. */
  public static void delete(Path folder) throws IOException {
    HistoryFiles.delete(folder);
  }

  private boolean load(byte[] key, byte[] value) {
    ByteReader in = new ByteReader(value);
    if (key.length == STATE.length) {
      bookmark = new Bookmark(in.varLong(), Stamp.read(in));
      completeFromMillis = in.varLong();
      keptFromMillis = in.varLong();
      periods.addAll(in.list(ByteReader::varInt));
    } else {
      RunId origin = RunId.read(new ByteReader(key, STATE.length, key.length - STATE.length));
      runs.put(origin, RunCoverage.read(origin, in));
    }
    return true;
  }

  public synchronized Bookmark bookmark() {
    return bookmark;
  }

  /** Takes consecutive changes of the journal, of which the last has that USN. */
  public void record(List<Change> changes, long lastUsn, Schema schema) {
    record(changes, lastUsn, (change, provenance) -> ChangeEvents.of(change, provenance, schema));
  }

  synchronized void record(
      List<Change> changes,
      long lastUsn,
      BiFunction<Change, Provenance, Collection<Event>> eventsOf) {
    Stretches events = new Stretches();
    PlainOp scratch = new PlainOp();
    for (Change change : changes) {
      RunCoverage run = run(change.origin());
      if (run.holds(change.originUsn())) {
        continue;
      }
      List<Event> stretch = events.from(change.origin(), change.previousUsn(), change.originUsn());
      run.record(change);
      unsaved.add(run);
      if (change.control()) {
        continue;
      }
      if (Payload.provenance(change.payload(), scratch) instanceof Provenance provenance) {
        stretch.addAll(eventsOf.apply(change, provenance));
      } else {
        completeFromMillis = Math.max(completeFromMillis, change.stamp().timeMillis());
        run.expire(change.originUsn());
      }
    }
    bookmark = new Bookmark(lastUsn, changes.getLast().stamp());
    save(events);
  }

  /**
   * Each run had made its changes up to these USNs by that time, and the journal will not bring
   * them.
   */
  public synchronized void expect(Map<RunId, Long> heads, long millis) {
    heads.forEach((origin, usn) -> {
      if (run(origin).expect(usn, millis)) {
        unsaved.add(run(origin));
      }
    });
    if (!unsaved.isEmpty()) {
      save(new Stretches());
    }
  }

  public synchronized boolean holds(Stamp stamp) {
    return stamp.timeMillis() > completeFromMillis
        && runs.get(stamp.origin()) instanceof RunCoverage run
        && run.holds(stamp.originUsn());
  }

  public Page page(Query query) {
    // The gaps are read first, since one may be filled meanwhile.
    List<Gap> known = gaps(query);
    return new PageReader(files, query).read(recent(query), periods, known);
  }

  /** See {@link History#scan}. */
  public void scan(long sinceMillis, Consumer<Event> visitor) {
    for (int period : periods.tailSet(EventKeys.period(sinceMillis), true)) {
      EventBlocks.readAll(
          files,
          period,
          event -> {
            if (event.stamp().timeMillis() >= sinceMillis && event.kind() != Event.Kind.CUT) {
              visitor.accept(event);
            }
          });
    }
  }

  /** For each run, its last change that is recorded or known to be lacking. */
  public synchronized Map<RunId, Long> heads() {
    return runs.values().stream().collect(Collectors.toMap(run -> run.origin, RunCoverage::head));
  }

  /** It rises whenever events expire. */
  public synchronized long completeFromMillis() {
    return completeFromMillis;
  }

  /**
   * Visits the events of a run's changes in (afterUsn, lastUsn] in order, until the visitor says
   * false. Throws {@link MissingEvents} unless it has them all.
   */
  public synchronized void read(
      RunId origin, long afterUsn, long lastUsn, Predicate<Event> visitor) {
    requireSound();
    if (afterUsn >= lastUsn) {
      return;
    }
    Objects.requireNonNullElseGet(runs.get(origin), () -> new RunCoverage(origin))
        .require(afterUsn, lastUsn);
    List<Integer> holding =
        periods.stream().filter(period -> ends.lastUsn(origin, period) > afterUsn).toList();
    EventBlocks.readInOrder(files, holding, origin, afterUsn + 1, lastUsn, visitor);
  }

  private synchronized List<Posting> recent(Query query) {
    requireSound();
    return recent.of(query);
  }

  private synchronized List<Gap> gaps(Query query) {
    if (gaps == null) {
      gaps =
          Gap.joined(
              Stream.concat(holes().map(Hole::time), Stream.of(new Gap(0, completeFromMillis)))
                  .toList());
    }
    return gaps.stream()
        .filter(gap ->
            gap.toMillis() > 0
                && gap.toMillis() >= query.sinceMillis()
                && gap.fromMillis() <= query.untilMillis())
        .toList();
  }

  private Stream<Hole> holes() {
    return runs.values().stream()
        .flatMap(run -> run.holes().stream())
        .filter(hole -> hole.time().toMillis() >= keptFromMillis);
  }

  /** What to ask another keeper to {@link #supply}, or null if nothing is lacking. */
  public synchronized byte @Nullable [] wanted() {
    List<Hole> holes = holes().collect(Collectors.toCollection(ArrayList::new));
    // Those that nobody can fill must not keep the others from being asked for.
    Collections.shuffle(holes);
    return holes.isEmpty()
        ? null
        : new ByteWriter()
            .list(holes.subList(0, Math.min(holes.size(), HOLES_A_REQUEST)), Hole::write)
            .toArray();
  }

  /** A bounded part of what another keeper has {@link #wanted}, for it to {@link #take}. */
  public synchronized byte[] supply(byte[] wanted) {
    List<Hole> filled = new ArrayList<>();
    List<Hole> lacked = new ArrayList<>();
    ByteWriter events = new ByteWriter();
    for (Hole hole : new ByteReader(wanted).list(Hole::read)) {
      if (runs.get(hole.origin()) instanceof RunCoverage run) {
        lacked.addAll(run.holes());
        lacked.add(run.expired());
        for (Hole part : run.heldOf(hole)) {
          if (events.size() < SUPPLY_BYTES) {
            filled.add(copy(part, events));
          }
        }
      }
    }
    return new ByteWriter()
        .varLong(completeFromMillis)
        .list(filled, Hole::write)
        .list(lacked, Hole::write)
        .raw(events.array(), 0, events.size())
        .toArray();
  }

  /** Writes the events of the part's first changes, and returns which those are. */
  private Hole copy(Hole part, ByteWriter out) {
    long[] lastUsn = {part.lastUsn()};
    List<Event> found = new ArrayList<>();
    // A clock can go back, so any period may hold some of them.
    for (int period : periods) {
      ByteWriter size = new ByteWriter();
      EventBlocks.read(
          files,
          period,
          part.origin(),
          part.afterUsn() + 1,
          EntryId.NONE,
          event -> {
            if (event.stamp().originUsn() > lastUsn[0]) {
              return false;
            }
            found.add(event);
            event.write(size);
            if (out.size() + size.size() >= SUPPLY_BYTES) {
              lastUsn[0] = event.stamp().originUsn();
            }
            return true;
          });
      if (size.size() > 0) {
        lastUsn[0] = keepFirst(found, SUPPLY_BYTES - out.size(), lastUsn[0]);
      }
    }
    found.forEach(event -> event.write(out));
    return Objects.requireNonNull(part.within(0, lastUsn[0]));
  }

  /** Cuts the list after the change that uses up the room, or else at that USN. Returns where. */
  private static long keepFirst(List<Event> events, int room, long lastUsn) {
    events.sort(Comparator.comparingLong(event -> event.stamp().originUsn()));
    ByteWriter size = new ByteWriter();
    for (Event event : events) {
      event.write(size);
      if (size.size() >= room) {
        events.removeIf(later -> later.stamp().originUsn() > event.stamp().originUsn());
        return event.stamp().originUsn();
      }
    }
    return lastUsn;
  }

  /** Says whether it has filled anything. */
  public synchronized boolean take(byte[] supplied) {
    ByteReader in = new ByteReader(supplied);
    long theirsFromMillis = in.varLong();
    List<Hole> filled = in.list(Hole::read);
    List<Hole> lacked = in.list(Hole::read);
    Stretches events = new Stretches();
    while (in.hasMore()) {
      Event event = Event.read(in);
      // The journal or another keeper may have brought some of them meanwhile.
      if (Hole.holding(event.stamp(), run(event.stamp().origin()).holes()) instanceof Hole own) {
        events.filling(own, Objects.requireNonNull(Hole.holding(event.stamp(), filled))).add(event);
      }
    }
    for (Hole hole : filled) {
      run(hole.origin()).fill(hole.afterUsn(), hole.lastUsn());
      if (hole.time().fromMillis() < theirsFromMillis) {
        completeFromMillis =
            Math.max(completeFromMillis, Math.min(theirsFromMillis, hole.time().toMillis()));
      }
    }
    lacked.forEach(hole -> run(hole.origin()).date(hole));
    for (Hole gone : lacked) {
      if (gone.time().equals(RunCoverage.EXPIRED)) {
        filled.stream()
            .filter(hole -> hole.origin().equals(gone.origin()))
            .flatMap(hole -> Stream.ofNullable(hole.within(0, gone.lastUsn())))
            .forEach(part -> run(part.origin()).expire(part.lastUsn()));
      }
    }
    Stream.concat(filled.stream(), lacked.stream())
        .forEach(hole -> unsaved.add(run(hole.origin())));
    save(events);
    return !filled.isEmpty();
  }

  /**
   * Drops the oldest periods, until the rest is within both limits. Says whether any went early.
   */
  public synchronized boolean expire(long nowMillis, Duration retention, long maxBytes) {
    boolean early = false;
    for (int oldest : List.copyOf(periods)) {
      long endMillis = (oldest + 1) * EventKeys.PERIOD_MILLIS;
      if (endMillis > nowMillis - retention.toMillis()) {
        if (bytes() <= maxBytes) {
          break;
        }
        early = true;
      }
      requireSound();
      sound = false;
      periods.remove(oldest);
      gaps = null;
      keptFromMillis = Math.max(keptFromMillis, Math.min(endMillis, nowMillis));
      completeFromMillis = Math.max(completeFromMillis, keptFromMillis);
      byte[] end = EventKeys.start(oldest + 1);
      for (RunCoverage run : runs.values()) {
        long usn = ends.read(run.origin, oldest);
        if (usn > 0) {
          run.expire(usn);
          unsaved.add(run);
        }
      }
      files.write(batch -> {
        batch.deleteRange(EventKeys.start(oldest), end);
        writeState(batch);
      });
      files.dropFilesBetween(EventKeys.start(0), end);
      sound = true;
    }
    return early;
  }

  /** Links a consistent copy into a new folder. */
  public void checkpoint(Path newFolder) {
    files.checkpoint(newFolder);
  }

  /** About how much disk the events take. */
  public synchronized long bytes() {
    return periods.isEmpty() ? 0 : files.bytesBetween(EventKeys.start(periods.first()), STATE);
  }

  /** Whether it must be opened again. Closing it deletes its files if they are damaged. */
  public synchronized boolean hasFailed() {
    return !sound || files.isDamaged();
  }

  private RunCoverage run(RunId origin) {
    return runs.computeIfAbsent(origin, RunCoverage::new);
  }

  private void save(Stretches events) {
    gaps = null;
    requireSound();
    sound = false;
    files.write(batch -> {
      write(events, batch);
      writeState(batch);
    });
    sound = true;
  }

  private void writeState(WriteBatch batch) throws RocksDBException {
    ByteWriter body = new ByteWriter();
    for (RunCoverage run : unsaved) {
      run.origin.write(body.clear().raw(STATE));
      batch.put(body.toArray(), run.encode());
    }
    batch.put(STATE, state());
    unsaved.clear();
  }

  private void requireSound() {
    if (!sound) {
      throw new StoreClosedException();
    }
  }

  private void write(Stretches events, WriteBatch batch) throws RocksDBException {
    List<Posting> ofEntries = new ArrayList<>();
    Map<Long, List<Posting>> ofAuthors = new HashMap<>();
    for (List<Event> stretch : events.all()) {
      stretch.removeIf(this::expiresAtOnce);
      EventBlocks.write(stretch, batch);
      Stamp listed = null;
      int period = -1;
      for (Event event : stretch) {
        if (EventBlocks.period(event) != period) {
          period = EventBlocks.period(event);
          periods.add(period);
          ends.forget(event.stamp().origin(), period);
        }
        if (event.kind() == Event.Kind.CUT) {
          continue;
        }
        ofEntries.add(Posting.of(event.entry(), event.stamp()));
        if (!event.stamp().equals(listed) && !event.author().isServer()) {
          listed = event.stamp();
          Posting posting = Posting.of(EntryId.NONE, listed);
          ofAuthors.computeIfAbsent(event.author().account(), _ -> new ArrayList<>()).add(posting);
          if (event.author().hasProxy()) {
            ofAuthors.computeIfAbsent(event.author().proxy(), _ -> new ArrayList<>()).add(posting);
          }
        }
      }
    }
    for (var each : ofAuthors.entrySet()) {
      Index.OF_AUTHOR.write(each.getKey(), each.getValue(), batch);
    }
    recent.add(ofEntries, keptFromMillis, batch);
  }

  private boolean expiresAtOnce(Event event) {
    boolean isOld = event.stamp().timeMillis() < keptFromMillis;
    if (isOld) {
      run(event.stamp().origin()).expire(event.stamp().originUsn());
    }
    return isOld;
  }

  private byte[] state() {
    ByteWriter out = new ByteWriter().varLong(bookmark.usn);
    bookmark.stamp.write(out);
    return out.varLong(completeFromMillis)
        .varLong(keptFromMillis)
        .list(periods, (period, to) -> to.varLong(period))
        .toArray();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
