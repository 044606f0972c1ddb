package dev.ratchet.directory;

import dev.ratchet.directory.apply.BulkApplier;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.apply.LiveApplier;
import dev.ratchet.directory.apply.Replacement;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.migrate.Migrations;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.DirectoryIdentity;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.directory.upkeep.CacheWarmer;
import dev.ratchet.directory.upkeep.Prefetch;
import dev.ratchet.directory.upkeep.Upkeep;
import dev.ratchet.model.Change;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import dev.ratchet.store.LastServed;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One server's entries. Any thread may read at any time, and no read sees less than one that ended
 * before it began. A {@code Loader} makes the files; after that only {@link #apply} and {@link
 * #bulk} change them.
 */
public final class Directory implements AutoCloseable {
  private final PublishedState published;
  private final LiveApplier applier;

  private final Upkeep upkeep;
  private final long reachedUsn;
  private final long servedUsn;
  private final Duration tombstoneLifetime;
  private final LongSupplier purgeHorizon;

  private Directory(PublishedState published, StoreSettings settings) {
    this.published = published;
    reachedUsn = published.reachedUsn();
    servedUsn = LastServed.freeze(published.store().database(), published.appliedUsn());
    tombstoneLifetime = settings.tombstoneLifetime();
    purgeHorizon = settings.purgeHorizon();
    applier = new LiveApplier(published, settings);

    upkeep = new Upkeep(published, applier.exchange(), settings);
  }

  /**
   * Has the kernel supply the memory that the cache's first items will touch. A small store's
   * warmer does that as it begins to serve. Any thread.
   */
  public void prepareCache() {
    if (!CacheWarmer.fits(published, published.store().cacheBytes())) {
      published.store().prepareCache();
    }
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve("CURRENT"));
  }

  /** Throws {@link DamagedStoreException} if the files themselves are at fault. */
  public static Directory open(Path directory, StoreSettings settings) throws IOException {
    if (!exists(directory)) {
      throw new DamagedStoreException("it has no file named CURRENT");
    }
    CachedStore store =
        new CachedStore(
            Database.open(directory, settings),
            settings.entryCacheBytes(),
            BaseTables.estimateEntries(directory));
    try {
      byte[] identity = store.database().get(Family.META, Keys.Meta.IDENTITY.key());
      if (identity.length == 0) {
        throw new DamagedStoreException("its import never finished");
      }
      Replacement.takeIn(directory, store.database());
      var published =
          new PublishedState(store, DirectoryIdentity.decode(identity), settings.clock());
      Migrations.atOpen(published);
      return new Directory(published, settings);
    } catch (IOException | RuntimeException e) {
      store.close();
      if (e.getCause() instanceof DamagedStoreException damage) {
        throw damage;
      }
      if (e.getCause() instanceof IOException io
          && io.getCause() instanceof RocksDBException cause) {
        throw StoreCheck.explain(directory, cause);
      }
      throw e;
    }
  }

  /**
   * Notes in a closed copy that it is about to replace this server's store, so that clients that
   * poll count all its changes as new.
   *
   * @param highestClientUsn at least any USN that clients have seen under this invocation ID
   */
  public static void markReplacement(Path copy, long highestClientUsn, Instant now)
      throws IOException {
    Replacement.write(copy, highestClientUsn, now.getEpochSecond());
  }

  /** Finds damage in the open store, and tells of what reads and writes find. */
  public StoreCheck check() {
    return new StoreCheck(published.store().database());
  }

  /** Completes, on the store's own thread, when every read sees the changes. */
  public CompletableFuture<Void> apply(long firstUsn, List<Change> changes) {
    return applier.apply(firstUsn, changes);
  }

  /** The way in for a backlog. Its portions and the batches of {@link #apply} keep their order. */
  public BulkApplier bulk() {
    return applier.bulk();
  }

  /** The way in for another server's layers, and the way out for this one's. */
  public LayerExchange layers() {
    return applier.exchange();
  }

  public long appliedUsn() {
    return published.appliedUsn();
  }

  /** A position in the journal as uSNChanged and highestCommittedUSN show it. */
  public long clientUsn(long journalUsn) {
    return published.syncFloor().clientUsn(journalUsn);
  }

  /** The least that {@link #appliedUsn} can be after a crash. */
  public long durableUsn() {
    return Math.min(published.layers().durableUsn(), appliedUsn());
  }

  /** The journal must hold this USN, since the files as opened may hold a part of its change. */
  public long reachedUsn() {
    return reachedUsn;
  }

  /** The last USN that clients could read before the store was opened, as far as its files say. */
  public long servedUsn() {
    return servedUsn;
  }

  /** Whether changes that a crash left partly written have yet to be applied again. */
  public boolean isPartlyAhead() {
    return appliedUsn() < reachedUsn;
  }

  /**
   * False only if the entry's own record is as it was when {@link #appliedUsn} gave {@code usn}.
   */
  public boolean mayHaveChanged(long id, long usn) {
    return published.history().mayHaveChanged(id, usn);
  }

  /** At least the USN of anything that a finished read saw. */
  public long seenUsn() {
    return published.seenUsn();
  }

  /** Begins to track a read. */
  public Dependence dependence(ReadStart start) {
    return new Dependence(published, start);
  }

  public void flush() {

    published.layers().flush();
  }

  /** Links a consistent copy, with at least the changes applied so far, into a new directory. */
  public void checkpoint(Path newDirectory) {
    published.layers().checkpoint(newDirectory);
  }

  /** Starts the background folding and index building, which a catch-up does without. */
  public void serving() {
    applier.serving();
    LastServed.release(published.store().database());
    upkeep.serving();
  }

  /** Does the outstanding background work now, on the caller's thread. */
  public void tidy() {

    upkeep.catchUp();
  }

  /** For doing single steps of that work. */
  public Upkeep upkeep() {
    return upkeep;
  }

  public Duration tombstoneLifetime() {
    return tombstoneLifetime;
  }

  /** See {@link StoreSettings#purgeHorizon}. */
  public long purgeHorizon() {
    return purgeHorizon.getAsLong();
  }

  public Schema schema() {
    return published.schema();
  }

  public Dn base() {
    return published.identity().base();
  }

  /** An objectSid is this, a hyphen and a RID. */
  public String domainSid() {
    return published.identity().domainSid();
  }

  /** An estimate of the number of entries. */
  public long size() {
    return published.entries();
  }

  /** Rises when an entry outside the base changes. An edit of cn=config itself may not count. */
  public long configVersion() {
    return published.history().configVersion();
  }

  /** Rises when any entry's groups, or any name, may have changed. */
  public long groupVersion() {
    return published.history().groupVersion();
  }

  public @Nullable Entry get(long id) {
    return new EntryFinder(published).entry(id);
  }

  /** See {@link EntryFinder#evenIfHidden}. */
  public @Nullable Entry getEvenIfHidden(long id) {
    return new EntryFinder(published).evenIfHidden(id);
  }

  public @Nullable Entry get(Dn dn) {
    return new EntryFinder(published).entry(dn);
  }

  /** Says that a client has been given this entry's name, and may soon come back with it. */
  public void noteFound(Entry entry) {
    published.tree().recentlyFound().note(entry.row());
  }

  /** The same as {@link #get(Dn)}, and faster soon after {@link #noteFound}. */
  public @Nullable Entry getAgain(Dn dn) {
    return new EntryFinder(published).find(tree -> tree.findAgain(dn));
  }

  public @Nullable Entry get(UUID uuid) {
    return new EntryFinder(published).find(tree -> tree.find(uuid));
  }

  /** The nearest entry at or above a name, as it is shown, or the root. */
  public Dn matched(Dn dn) {
    for (Dn at = dn; !at.isRoot(); at = at.parent()) {
      if (get(at) instanceof Entry entry) {
        return entry.dn();
      }
    }
    return Dn.ROOT;
  }

  /** The live entries that claim a name and carry no stored mark, the winner first. */
  public List<Entry> holders(Name name) {
    return published.tree().names().holders(name).stream()
        .map(new EntryFinder(published)::entry)
        .toList();
  }

  /** Up to {@code max} of the entries that are shown directly below one. */
  public long[] children(long id, int max) {
    return published.tree().children(id, max);
  }

  /** Up to {@code max} of the entries in the base that have a value. */
  public long[] holding(AttributeType type, byte[] value, int max) {
    return holding(type, value, max, _ -> true);
  }

  /** The same, of those that count. */
  public long[] holding(AttributeType type, byte[] value, int max, Predicate<Entry> counts) {
    Ids ids = new Ids();
    if (get(EntryId.BASE) instanceof Entry base) {
      Cursor cursor =
          search(
              base,
              Scope.SUBTREE,
              new Filter.Equal(type.attr(), value, type.prepare(value), null),
              Access.ALL);
      while (!cursor.done() && ids.size() < max) {
        if (cursor.next() instanceof Entry entry && counts.test(entry)) {
          ids.add(entry.id());
        }
      }
    }
    return ids.toArray();
  }

  public Cursor search(Entry base, Scope scope, Filter filter, Access access) {
    return new Cursor(published, base, scope, filter, access);
  }

  /** The entry that an add will make. See {@link Entry#after} for what it leaves out. */
  public Entry created(Op.Add add, Stamp stamp) {
    EntryState state = new EntryState();
    state.apply(add, stamp);
    Row row = Objects.requireNonNull(Row.live(add.id(), StateCodec.encode(state)));
    EntryFinder lookup = new EntryFinder(published);
    Entry parent = lookup.entry(row.parent());
    return parent == null
        ? lookup.entry(row)
        : new Entry(lookup, row, Tree.assumed(parent.place(), row));
  }

  public Map<String, Long> metrics() {
    Map<String, Long> metrics = new LinkedHashMap<>();
    metrics.put("applied_usn", appliedUsn());
    metrics.put("durable_usn", durableUsn());
    metrics.put("entries_estimate", size());
    metrics.put("untidied_changes", upkeep.unfoldedChanges());
    metrics.put("tombstones_purged_total", published.purgedTombstones());
    metrics.put("cache_hits_total", published.store().cacheLookups(true));
    metrics.put("cache_misses_total", published.store().cacheLookups(false));
    metrics.put(
        "indexes_building",
        published.catalog().indexes().stream().filter(index -> !index.ready()).count());
    metrics.put(
        "disk_bytes", total("rocksdb.live-sst-files-size") + published.layers().fileBytes());
    metrics.put(
        "write_buffer_bytes",
        total("rocksdb.size-all-mem-tables") + published.layers().memoryBytes());
    metrics.put("table_index_bytes", total("rocksdb.estimate-table-readers-mem"));
    metrics.put("compaction_debt_bytes", total("rocksdb.estimate-pending-compaction-bytes"));
    return metrics;
  }

  private long total(String property) {
    long total = 0;
    for (Family family : Family.values()) {
      total += published.store().database().base().property(family, property);
    }
    return total;
  }

  /** Flushes and closes. */
  @Override
  public void close() {
    try {
      flush();
    } catch (StoreClosedException alreadyClosed) {
      // Closing twice does no harm.
    } finally {
      abandon();
    }
  }

  /** Closes without writing or removing any file, since the directory may have been swapped. */
  public void abandon() {
    upkeep.close();
    applier.close();

    published.store().close();
  }

  /** For the packages of this module. */
  public PublishedState published() {
    return published;
  }

  /** Each of its calls ends early once {@code wanted} is false. */
  public Prefetch prefetch(BooleanSupplier wanted) {
    return new Prefetch(published, wanted);
  }
}
