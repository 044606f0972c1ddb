package dev.ratchet.store;

import dev.ratchet.state.Row;
import dev.ratchet.state.RowSummaries;
import dev.ratchet.state.StateCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The database behind its cache. A read gives the same answer with the cache as without it. */
public final class CachedStore implements AutoCloseable {
  /** How many IDs of a term are cached. A term that gives this many may have more. */
  public static final int TERM_HEAD_IDS = 48;

  /**
   * A cached record takes so many changes at its end before a write folds it. Until then its next
   * reader does, since most are changed again or leave the cache unread.
   */
  private static final int MOST_UNFOLDED = 8;

  /** A larger record would hold up that reader's thread. */
  private static final int MOST_UNFOLDED_BYTES = 8 << 10;

  /** A batch holds about this much of cached records on the heap. The rest leave the cache. */
  private static final int MAX_HELD_BYTES = 8 << 20;

  /** Room for each uid, and for half as many other terms. */
  private static final int TERM_BYTES_AN_ENTRY = 72;

  static final int ENTRY = 0;
  static final int NAME = 1;
  static final int TERM = 2;
  private static final int TERM_PART = 3;
  static final int BRIEFS = 4;
  private static final int PIECE_PART = 5;

  /** Which cached records a write brings up to date. The others leave the cache. */
  private enum Keeping {
    ALL,
    RECENT,
    NONE
  }

  private final Object barring = new Object();
  private final Database database;
  private final ByteCache cache;
  private final RecordPacker packer = new RecordPacker();
  private final TermVersions versions = new TermVersions();
  private final Set<Long> longRecords = ConcurrentHashMap.newKeySet();
  private final UnaryOperator<byte[]> loadPacked = this::loadPacked;
  private final UnaryOperator<byte[]> loadName;
  private final UnaryOperator<byte[]> loadTerm = this::loadTerm;
  private final long cacheBytes;
  private final RowSummaryCache summaries;
  private final EmptyIndexes emptyIndexes;
  private final AtomicLong timesEmptied = new AtomicLong();

  /** {@code entries} is an estimate, which decides how much of the cache is for terms. */
  public CachedStore(Database database, long cacheBytes, long entries) {
    this.database = database;
    this.cacheBytes = cacheBytes;
    cache =
        new ByteCache(
            cacheBytes, Math.clamp(entries * TERM_BYTES_AN_ENTRY, cacheBytes / 10, cacheBytes / 2));
    summaries = new RowSummaryCache(database, cache, packer);
    emptyIndexes = new EmptyIndexes(database);
    loadName = key -> database.get(Family.NAMES, key);
  }

  ByteCache cache() {
    return cache;
  }

  RecordPacker packer() {
    return packer;
  }

  public Database database() {
    return database;
  }

  /** The live entry with this ID. */
  public @Nullable Row row(long id) {
    byte[] cached = cache.get(ENTRY, Keys.number(id), loadPacked, CachedStore::folded);
    Row row = Row.live(id, packer.unpack(cached));
    RowWatch.CURRENT.orElse(RowWatch.NONE).read(id);
    return row;
  }

  /** Like {@link #row}, but it leaves an empty cache empty, which a catch-up can then pass by. */
  public @Nullable Row uncachedRow(long id) {
    return Row.live(id, loadEntry(Keys.number(id)));
  }

  /** Visits the live entries with IDs in [from, to) until told to stop, and caches none. */
  public void passRows(long from, long to, Predicate<Row> visitor) {
    ReadLimit.requireWaiting();
    database.sweep(
        Family.ENTRIES,
        Keys.number(from),
        Keys.number(to),
        at -> {
          long id = Keys.lastNumber(at.key());
          Row row = Row.live(id, StateCodec.fold(at.value()));
          RowWatch.CURRENT.orElse(RowWatch.NONE).read(id);
          return row == null || visitor.test(row);
        });
  }

  public void prepareCache() {
    cache.prepare();
  }

  /** The folded record if it is cached. Asking does not keep it there. */
  public byte @Nullable [] cachedRecord(long id) {
    return cache.peek(ENTRY, Keys.number(id), CachedStore::folded) instanceof byte[] cached
        ? packer.unpack(cached)
        : null;
  }

  private static byte[] folded(byte[] cached) {
    return RecordPacker.hasHeader(cached) ? cached : StateCodec.fold(cached);
  }

  private byte[] loadPacked(byte[] key) {
    return packer.pack(loadEntry(key));
  }

  private byte[] loadEntry(byte[] key) {
    return StateCodec.fold(database.get(Family.ENTRIES, key));
  }

  public long cacheBytes() {
    return cacheBytes;
  }

  public EmptyIndexes emptyIndexes() {
    return emptyIndexes;
  }

  /** How many mounts have emptied the cache. */
  public long timesEmptied() {
    return timesEmptied.get();
  }

  public RowSummaryCache summaries() {
    return summaries;
  }

  /** Entries with many links to deleted groups, which upkeep should take out. */
  public Set<Long> longRecords() {
    return longRecords;
  }

  /** A value of {@link Family#NAMES}, or {@link Database#NONE}. */
  public byte[] name(byte[] key) {
    return cache.get(NAME, key, loadName);
  }

  /** The same if it is cached. Asking does not keep it there. */
  public byte @Nullable [] cachedName(byte[] key) {
    return cache.peek(NAME, key);
  }

  /** Whether a cached {@link #termHead} says that the term has no such posting. */
  public boolean cachedTermLacks(byte[] term, long id) {
    if (!(cache.peek(TERM, term) instanceof byte[] cached)) {
      return false;
    }
    int at = Arrays.binarySearch(Ids.decode(cached), id);
    return at < 0 && -at - 1 < TERM_HEAD_IDS;
  }

  /** The first {@link #TERM_HEAD_IDS} postings of a term. */
  public long[] termHead(byte[] term) {
    return Ids.decode(cache.get(TERM, term, loadTerm));
  }

  private byte[] loadTerm(byte[] term) {
    ReadLimit.requireDisk();
    return Ids.encode(postings(term, 0, TERM_HEAD_IDS));
  }

  /** Caches what {@code read} makes of one term's keys, by a number of the caller's choice. */
  public byte[] termPart(byte[] term, long part, Supplier<byte[]> read) {
    long version = versions.of(term);
    return version == TermVersions.BEING_WRITTEN
        ? read.get()
        : cache.get(TERM_PART, Keys.posting(Keys.posting(term, part), version), _ -> read.get());
  }

  /** The same for a piece of a substring index, whose lists also grow at each seal. */
  public byte[] piecePart(byte[] piece, long part, Supplier<byte[]> read) {
    return cache.get(
        PIECE_PART,
        Keys.posting(Keys.posting(piece, part), database.layers().pieceVersion()),
        _ -> read.get());
  }

  /** Changes whenever one of a term's keys is written, and is negative meanwhile. */
  public long termVersion(byte[] term) {
    return versions.of(term);
  }

  /** The highest of a term's postings, or 0. */
  public long lastPosting(byte[] term) {
    long[] head = termHead(term);
    if (head.length < TERM_HEAD_IDS) {
      return head.length == 0 ? 0 : head[head.length - 1];
    }
    byte[] last = database.lastIndexKey(term);
    return last.length == 0 ? 0 : Keys.lastNumber(last);
  }

  /** All of a term's postings. */
  public long[] term(byte[] term) {
    long[] head = termHead(term);
    return head.length < TERM_HEAD_IDS ? head : postings(term, 0, Integer.MAX_VALUE);
  }

  /** Up to {@code max} of a term's postings, in order, starting at {@code fromId}. */
  public long[] postings(byte[] term, long fromId, int max) {
    return database.postings(term, fromId, max);
  }

  /**
   * Adds the IDs of the index keys in [from, to), and says whether the list stayed within bounds.
   */
  public boolean collect(byte[] from, byte[] to, Ids ids, int max) {

    database.scan(Family.INDEX, from, to, at -> ids.add(Keys.lastNumber(at.key())).size() <= max);
    return ids.size() <= max;
  }

  /**
   * Writes to the base, and takes what it touches out of the cache. Like all writes, it is for one
   * thread at a time.
   */
  public void write(KeyValueBatch batch) {
    write(batch, batch);
  }

  /**
   * The same for a batch that leaves cached answers true, apart from the keys in {@code outdated}.
   */
  public void write(KeyValueBatch batch, KeyValueBatch outdated) {
    emptyIndexes.noteWrites(batch);
    writeThrough(outdated, () -> database.base().write(batch), Keeping.NONE, Map.of());
  }

  /**
   * Adds changes to the memory table. A backlog changes far more entries than anyone reads
   * meanwhile, so those leave the cache unless they entered it lately, as one that is both read and
   * changed has.
   *
   * @param liveClaims for names that deleted entries have had, what to cache in place of all claims
   */
  public void add(AppliedBatch batch, boolean backlog, Map<ByteBuffer, byte[]> liveClaims) {
    emptyIndexes.noteWrites(batch.writes());
    writeThrough(
        batch.writes(),
        () -> database.layers().add(List.of(), batch),
        backlog ? Keeping.RECENT : Keeping.ALL,
        liveClaims);
  }

  /**
   * Takes what these layers will outdate out of the cache, and keeps it out until it is unbarred or
   * other keys are barred. Null if those are too many to list. Any thread.
   */
  public @Nullable OutdatedKeys bar(Levels incoming) {
    OutdatedKeys keys = cache.newOutdatedKeys();
    incoming.scanRows(at ->
        keys.add(ENTRY, at.key())
            && keys.add(BRIEFS, Keys.number(RowSummaries.firstOfPage(Keys.lastNumber(at.key())))));
    incoming.scan(Family.NAMES, Database.NONE, Keys.number(-1), at -> keys.add(NAME, at.key()));
    incoming.layout.byNumber.forEach((index, section) -> {
      if (index != Keys.EVENT_INDEX && !section.endsWith(Sections.PIECES)) {
        incoming.scan(
            Family.INDEX,
            Keys.index(index),
            Keys.index(index + 1),
            at -> keys.add(TERM, Keys.termOf(at.key())));
      }
    });
    if (keys.isFull()) {
      return null;
    }
    synchronized (barring) {
      cache.bar(keys);
    }
    return keys;
  }

  public void unbar(OutdatedKeys keys) {
    cache.unbar(keys);
  }

  /**
   * Shows layers and a batch at one instant. Unless their keys are still barred, it empties the
   * cache.
   */
  public void mount(List<Layer> layers, AppliedBatch batch, @Nullable OutdatedKeys barred) {
    emptyIndexes.askAgain();
    Runnable mount = () -> database.layers().add(layers, batch);
    synchronized (barring) {
      if (barred != null && cache.isBarring(barred)) {
        versions.changeAll(() -> writeThrough(batch.writes(), mount, Keeping.NONE, Map.of()));
        cache.refuseEarlierReads();
      } else {
        versions.changeAll(() -> cache.writeAround(mount));
        timesEmptied.incrementAndGet();
      }
    }
  }

  private void writeThrough(
      KeyValueBatch batch, Runnable commit, Keeping keeping, Map<ByteBuffer, byte[]> liveClaims) {
    ByteCache.Writes writes = cache.new Writes();
    Map<Long, NewRecord> records = new HashMap<>();
    long heldBytes = 0;
    for (int i = 0; i < batch.size(); i++) {
      KeyValueBatch.Kind kind = batch.kind(i);
      switch (batch.family(i)) {
        case META -> {}
        case ENTRIES -> {
          byte[] key = batch.key(i);
          byte[] cached = writes.begin(ENTRY, key, keeping != Keeping.ALL);
          if (cached != null && keeping != Keeping.NONE && heldBytes < MAX_HELD_BYTES) {
            // The new record stays unpacked, since every write waits for this thread.
            byte[] old = packer.unpack(cached);
            heldBytes += old.length;
            NewRecord record = new NewRecord(old, batch.value(i));
            writes.keep(ENTRY, key, record);
            records.put(Keys.lastNumber(key), record);
          } else if (!records.isEmpty()
              && records.get(Keys.lastNumber(key)) instanceof NewRecord earlier) {
            earlier.appended = Keys.join(earlier.appended, batch.value(i));
          }
          summaries.outdate(Keys.lastNumber(key), writes);
        }
        case NAMES -> {
          byte[] key = batch.key(i);
          writes.begin(NAME, key);
          if (liveClaims.get(ByteBuffer.wrap(key)) instanceof byte[] live) {
            writes.keep(NAME, key, () -> live);
          }
        }
        case INDEX -> {
          byte[] key = batch.key(i);
          if (kind != KeyValueBatch.Kind.DELETE_RANGE
              && !Keys.isTime(key)
              && Keys.indexOf(key) != Keys.EVENT_INDEX) {
            byte[] term = Keys.termOf(key);
            versions.begin(term);
            if (kind != KeyValueBatch.Kind.APPEND) {
              writes.begin(TERM, term);
            }
          }
        }
      }
    }
    // If this fails the keys stay uncached for good, which is right whatever was written.
    commit.run();
    writes.end();
    versions.end();
  }

  /** What one batch makes of a cached record. */
  private static final class NewRecord implements Supplier<byte[]> {
    private final byte[] old;
    private byte[] appended;

    NewRecord(byte[] old, byte[] appended) {
      this.old = old;
      this.appended = appended;
    }

    @Override
    public byte[] get() {
      byte[] record = Keys.join(old, appended);
      return record.length > MOST_UNFOLDED_BYTES || StateCodec.fragmentCount(record) > MOST_UNFOLDED
          ? StateCodec.fold(record)
          : record;
    }
  }

  public long cacheLookups(boolean hits) {
    return (hits ? cache.hits : cache.misses).sum();
  }

  @Override
  public void close() {
    database.close();
    cache.close();
    packer.close();
  }
}
