package dev.ratchet.directory.published;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.directory.tree.DirectoryIdentity;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.FormerTypes;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.LayerStack;
import dev.ratchet.store.Progress;
import dev.ratchet.store.StoreClosedException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the writers publish and the readers share. Readers seldom take a lock. */
public final class PublishedState {

  /** Longer than the gaps between the large batches of one drain. */
  private static final long DRAIN_GAP_NANOS = 250_000_000;

  /**
   * Makes every write to the store. Background work hands its writes over, in small slices, so that
   * a change never waits for a thread that has lost its core.
   */
  public final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("store-apply").daemon().factory());

  volatile long seenUsn;
  public volatile long appliedUsn;
  private volatile long appliedSeconds;
  private volatile long renamedUsn;

  private volatile long drainEndsAtNanos = System.nanoTime();

  private final AtomicLong drainedChanges = new AtomicLong();

  public volatile long entries;
  public final AtomicLong purged = new AtomicLong();
  public volatile boolean anyDanglingName;

  /** Raised after a batch is written, so that no group seems newer than its members. */
  public volatile SyncFloor syncFloor;

  /** How far the whole site shows the journal. Later changes are not folded yet. */
  public volatile LongSupplier commonUsn = () -> Long.MAX_VALUE;

  /** False while the store's clock is a guess. */
  public volatile BooleanSupplier knowsTime = () -> true;

  private final AtomicReference<@Nullable TimedGroups> timedGroups = new AtomicReference<>();

  private final CachedStore store;
  private final DirectoryIdentity identity;
  private final InstantSource clock;
  private final Anomalies anomalies;
  private final ArrivalMinutes minutes;
  private volatile PollHorizon horizon;
  private final StoreHistory history = new StoreHistory();
  private final MemberLists memberLists = new MemberLists(this);
  private final OverruledLinks overruledLinks = new OverruledLinks();
  private final BatchLock batches = new BatchLock();
  private volatile Catalog catalog;
  private volatile Tree tree;
  private volatile boolean writesSchema;

  public PublishedState(CachedStore store, DirectoryIdentity identity, InstantSource clock) {
    this.clock = clock;
    this.store = store;
    this.identity = identity;
    anomalies = new Anomalies(store.database());
    Progress progress = store.database().layers().progress();
    entries = progress.entries();
    appliedUsn = progress.usn();
    seenUsn = appliedUsn;
    renamedUsn = appliedUsn;
    appliedSeconds = nowSeconds();

    syncFloor = SyncFloor.read(store.database());
    minutes = new ArrivalMinutes(store.database());
    horizon = PollHorizon.read(store.database());
    lookForDanglingNames(store.database());
    catalog =
        Catalog.decode(
            Schema.standard(), store.database().get(Family.META, Keys.Meta.INDEXES.key()));
    tree = newTree(true);
    reconfigure();
  }

  private Tree newTree(boolean remembers) {
    return new Tree(store, identity, anomalies, () -> catalog.schema(), remembers);
  }

  /** The number of entries, less one for each that two servers deleted at once. */
  public long entries() {
    return Math.max(0, entries);
  }

  public long nowSeconds() {
    return clock.millis() / 1000;
  }

  public void endMembershipsBy(TimedGroups groups) {
    timedGroups.set(groups);
  }

  public TimedGroups timedGroups(Supplier<TimedGroups> ifNone) {
    if (timedGroups.get() == null) {
      timedGroups.compareAndSet(null, ifNone.get());
    }
    return Objects.requireNonNull(timedGroups.get());
  }

  public long purgedTombstones() {
    return purged.get();
  }

  public CachedStore store() {
    return store;
  }

  public DirectoryIdentity identity() {
    return identity;
  }

  public Anomalies anomalies() {
    return anomalies;
  }

  public ArrivalMinutes minutes() {
    return minutes;
  }

  /** A poll must ask for it after it has read the indexes. */
  public PollHorizon horizon() {
    return horizon;
  }

  /** Lets the entries that last changed up to there be folded without keys for their times. */
  public void moveHorizon(long usn, long seconds) {
    PollHorizon old = horizon;
    horizon = new PollHorizon(Math.max(old.usn(), usn), Math.max(old.seconds(), seconds));
    KeyValueBatch batch = new KeyValueBatch();
    horizon.save(batch);
    write(batch);
  }

  public LayerStack layers() {
    return store.database().layers();
  }

  /** For the writer, when member values that are stored as names may come with no edit. */
  public void lookForDanglingNames(Database coming) {
    coming.scan(
        Family.INDEX,
        Keys.memberNamePrefix(MemberKind.MEMBER),
        Keys.after(Keys.memberNamePrefix(MemberKind.UNIQUE_MEMBER)),
        _ -> {
          anyDanglingName = true;
          return false;
        });
  }

  /**
   * Adds the entries that changed at or after a USN. False if it cannot list all in {@code max}.
   */
  public boolean changedSince(long usn, Ids ids, int max) {
    return since(Keys.prefix(Keys.USN_INDEX, Keys.number(usn)), usn, 0, ids, max);
  }

  /** The same for the changes that arrived in or after a second. */
  public boolean arrivedSince(long seconds, Ids ids, int max) {
    return since(Keys.prefix(Keys.ARRIVAL_INDEX, Keys.number(seconds)), 0, seconds, ids, max);
  }

  /** The levels are read first, because entries pass from them to the index. */
  private boolean since(byte[] from, long usn, long seconds, Ids ids, int max) {
    return store.database().above(levels -> levels.changedSince(usn, seconds, ids, max))
        && store.collect(from, Keys.index(Keys.indexOf(from) + 1), ids, max)
        && !horizon.hides(from);
  }

  public MemberLists memberLists() {
    return memberLists;
  }

  public OverruledLinks overruledLinks() {
    return overruledLinks;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** The schema that goes with all that a finished read saw. */
  public Schema schema() {
    return (writesSchema ? betweenBatches(this::catalog) : catalog).schema();
  }

  /** Until a batch has settled the dates that were guessed, those count as the present. */
  public SyncFloor syncFloor() {
    SyncFloor stored = syncFloor;
    return stored.hasGuessedDates() ? stored.seededAt(nowSeconds()) : stored;
  }

  public Tree tree() {
    return tree;
  }

  /** Raised before a batch is written, so it covers whatever a finished read saw. */
  public long seenUsn() {
    return seenUsn;
  }

  /** Raised after a batch is written, so a read that starts later sees all of it. */
  public long appliedUsn() {
    return appliedUsn;
  }

  /**
   * The highest USN of which the store may hold a part. After a crash it can exceed the applied.
   */
  public long reachedUsn() {
    long usn = appliedUsn;
    for (Keys.Meta kind : List.of(Keys.Meta.REACHED, Keys.Meta.REACHED_BY_FILES)) {
      byte[] reached = store.database().get(Family.META, kind.key());
      usn = Math.max(usn, reached.length == 0 ? 0 : Keys.lastNumber(reached));
    }
    return usn;
  }

  /** When the last batch was applied, or else when the store was opened. */
  public long appliedSeconds() {
    return appliedSeconds;
  }

  /** No later change has given any entry another name. Raised before a batch is written. */
  public long renamedUsn() {
    return renamedUsn;
  }

  public void noteDraining(long changes) {
    drainedChanges.addAndGet(changes);
    drainEndsAtNanos = System.nanoTime() + DRAIN_GAP_NANOS;
  }

  /** Rises by one for each applied change that was not part of a backlog. */
  public long clientChanges() {
    return appliedUsn - drainedChanges.get();
  }

  public boolean isDraining() {
    return System.nanoTime() - drainEndsAtNanos < 0;
  }

  public StoreHistory history() {
    return history;
  }

  /** Whether any member or uniqueMember value has been stored as a name. */
  public boolean anyDanglingName() {
    return anyDanglingName;
  }

  /** Writes to the base a batch that depends on nothing that a change could alter. */
  public void write(KeyValueBatch batch) {
    asWriter(() -> store.write(batch));
  }

  /** Runs a task between two batches of changes, and waits for it. Not for the writer itself. */
  public void asWriter(Runnable task) {
    try {
      await(CompletableFuture.runAsync(task, writer));
    } catch (RejectedExecutionException e) {
      throw new StoreClosedException();
    }
  }

  /** Throws what the task threw. */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Reads once no batch is being written, and keeps the next waiting for a while: {@link
   * BatchLock}.
   */
  public <T extends @Nullable Object> T betweenBatches(Supplier<T> read) {
    return batches.read(read);
  }

  /** For the writer: the one way in which a batch of changes reaches readers. */
  public void publish(BatchEffects effects, Runnable write) {
    batches.write(() -> {
      try {
        writesSchema = Ids.contains(effects.entries(), EntryId.SCHEMA);
        show(effects, write);
      } finally {
        writesSchema = false;
      }
    });
  }

  private void show(BatchEffects effects, Runnable write) {
    seenUsn = effects.usn();
    appliedSeconds = nowSeconds();
    if (effects.renamed().length > 0 || effects.reshapes() || effects.unlisted()) {
      renamedUsn = effects.usn();
    }
    history.publish(
        effects,
        () -> {
          if (effects.reshapes()) {
            tree = newTree(false);
          }
          write.run();
          if (effects.reshapes()) {
            tree = newTree(true);
          }
        });
    appliedUsn = effects.usn();
  }

  /** Follows the replicated schema and index list. */
  public void reconfigure() {
    List<String> types = texts(EntryId.SCHEMA, "attributeTypes");
    List<String> classes = texts(EntryId.SCHEMA, "objectClasses");
    Schema schema = Schema.of(types, classes, formerTypes());
    publish(catalog.reconcile(schema, texts(EntryId.INDEXES, "ratchetIndex")));
    // A new equality rule can make rivals of two names, or part them.
    tree = newTree(true);
  }

  /** For the writer. No search reads an index that a layer lacks, until that layer is folded. */
  public void publish(Catalog wanted) {
    publish(wanted, store.database());
  }

  /** The same for a store that is about to get more layers. */
  public void publish(Catalog wanted, Database coming) {
    Catalog next =
        coming.above(levels -> wanted.withUnready(index -> !levels.allHave(wanted.section(index))));
    Catalog previous = catalog;
    catalog = next;
    layers().use(next.sections());
    store.emptyIndexes().askAgain();
    if (!Arrays.equals(next.encode(), previous.encode())) {
      KeyValueBatch batch = new KeyValueBatch();
      batch.put(Family.META, Keys.Meta.INDEXES.key(), next.encode());
      for (Index old : previous.indexes()) {
        if (next.indexes().stream().noneMatch(index -> index.number() == old.number())) {
          batch.deleteAll(Family.INDEX, Keys.index(old.number()));
        }
      }
      store.write(batch);
    }
  }

  private FormerTypes formerTypes() {
    Map<String, Long> added = new HashMap<>();
    Map<String, Long> removed = new HashMap<>();
    long forgotten = 0;
    if (store.row(EntryId.SCHEMA) instanceof Row row
        && row.state().attribute("attributeTypes") instanceof StampedValues definitions) {
      for (StampedValues.Element each : definitions.elements()) {
        (each.present() ? added : removed)
            .put(new String(each.value(), UTF_8), each.stamp().timeMillis());
      }
      forgotten = definitions.condensed().highestVersion();
    }
    return new FormerTypes(added, removed, forgotten);
  }

  private List<String> texts(long id, String attribute) {
    Row row = store.row(id);
    AttributeState values = row == null ? null : row.state().attribute(attribute);
    return values == null
        ? List.of()
        : values.values().stream().map(value -> new String(value, UTF_8)).toList();
  }
}
