package dev.ratchet.directory.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.UnmarkedLoser;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.directory.tree.DirectoryIdentity;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.BaseTables;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/** One import, from the first entry to a store that opens. See {@link Loader}. */
@SuppressWarnings("BadInstanceof")
public final class BulkLoad implements AutoCloseable {
  static final Dn CONFIG = Dn.of("cn=config");
  private static final Dn INDEXES = Dn.of("cn=indexes,cn=config");
  private static final int ENTRY_BLOCK_BYTES = 256 << 10;

  /** Thousands of runs are read at once, each through one block. */
  private static final int SMALL_BLOCK_BYTES = 32 << 10;

  /** Up to here the temporary files take about 2 GB, and compressing them only costs time. */
  private static final long MAX_ENTRIES_UNCOMPRESSED = 1_500_000;

  /** About so many more are waiting for a table file to reach the disk, and need no core. */
  private static final int SYNCING_THREADS = 2;

  /** A segment's keys, with room for the collector. */
  private static final long HEAP_BYTES_A_THREAD = 96 << 20;

  /** A smaller directory stays in the cache, so the order of its entries does not matter. */
  private static final long MIN_ENTRIES_IN_TREE_ORDER = 30_000;

  private static final int USUAL_ENTRY_BYTES = 1024;

  private static final long DATABASE_MEMORY_BYTES = 8 << 20;

  private final Path directory;
  private final Path scratch;
  private final boolean madeDirectory;
  private final Dn base;
  private final int threads;
  private final String domainSid =
      "S-1-5-21-"
          + new SecureRandom()
              .longs(3, 1, 1L << 32)
              .mapToObj(Long::toString)
              .collect(Collectors.joining("-"));
  private final long nowSeconds = Instant.now().getEpochSecond();
  private final Map<Dn, Long> fixedIds;
  private final Map<Long, Given> fixed = new ConcurrentHashMap<>();
  private final Map<Thread, Worker> workers = new ConcurrentHashMap<>();
  private final List<ImportSegment> segments = new ArrayList<>();
  private final NameTable names;
  private final TreeOrder order;
  private final Problems problems = new Problems();
  private final AtomicLong files = new AtomicLong();
  private final LongAdder entries = new LongAdder();
  final List<byte[]> retired = new ArrayList<>();
  private boolean finished;

  private record Given(Dn dn, Map<Attr, List<byte[]>> attributes, long line) {}

  private final class Worker {
    final Imported imported = new Imported(base, domainSid, nowSeconds);
    ImportSegment segment = newSegment();
  }

  public BulkLoad(Path directory, Dn base, Schema schema, int threads) throws IOException {
    names = new NameTable(schema);
    this.directory = directory;
    this.base = base;
    this.threads = Math.max(1, threads);
    if (base.isRoot() || base.isWithin(CONFIG) || base.isWithin(Schema.ENTRY)) {
      throw new IOException("\"" + base + "\" cannot be the base of a directory");
    }
    madeDirectory = !Files.exists(directory);
    try (Stream<Path> present = Files.list(Files.createDirectories(directory))) {
      if (present.findAny().isPresent()) {
        throw new IOException(directory + " is not empty");
      }
    }
    scratch = Files.createDirectory(directory.resolve("import"));
    order = new TreeOrder(scratch);
    Dn lostAndFound = base.child(Rdn.of("cn=LostAndFound"));
    fixedIds =
        Map.of(
            base,
            EntryId.BASE,
            lostAndFound,
            EntryId.LOST_AND_FOUND,
            CONFIG,
            EntryId.CONFIG,
            Schema.ENTRY,
            EntryId.SCHEMA,
            INDEXES,
            EntryId.INDEXES);
    fixedIds.forEach(names::put);
    // The first segment is for the entries with fixed IDs.
    newSegment();
  }

  public void add(Dn dn, Map<Attr, List<byte[]>> attributes, long line) {
    entries.increment();
    Long fixedId = fixedIds.get(dn);
    if (fixedId != null) {
      if (fixed.putIfAbsent(fixedId, new Given(dn, new HashMap<>(attributes), line)) != null) {
        problems.add(line, dn + " occurs more than once");
      }
      return;
    } else if (dn.size() < 2) {
      problems.add(line, "\"" + dn + "\" is outside " + base);
      return;
    }
    Worker worker = workers.computeIfAbsent(Thread.currentThread(), _ -> new Worker());
    if (worker.segment.full()) {
      worker.segment.entries.seal();
      worker.segment.members.seal();
      worker.segment = newSegment();
    }
    long id = worker.segment.nextId++;
    if (names.put(dn, id)) {
      order.add(dn, id);
      spool(worker.imported, worker.segment, id, new Given(dn, attributes, line));
    } else if (attributes.keySet().stream().anyMatch(attr -> isNamedByStandIn(dn, attr))) {
      problems.add(
          line, dn + " occurs more than once; if its attribute keeps case, pass its schema file");
    } else {
      problems.add(line, dn + " occurs more than once");
    }
  }

  private static boolean isNamedByStandIn(Dn dn, Attr attr) {
    return attr.type().standIn()
        && dn.rdn().avas().stream().anyMatch(ava -> ava.type().equals(attr.type()));
  }

  private void spool(Imported imported, ImportSegment segment, long id, Given entry) {
    Dn dn = entry.dn;
    boolean top = id == EntryId.BASE;
    UnmarkedLoser loser = top ? null : UnmarkedLoser.of(dn.rdn(), entry.attributes);
    Rdn rdn = loser == null ? dn.rdn() : loser.rdn();
    ByteWriter out = new ByteWriter(USUAL_ENTRY_BYTES);
    out.varLong(entry.line)
        .text(top ? "" : dn.parent().toString())
        .text(top ? dn.toString() : rdn.toString())
        .text(top ? dn.normalized() : rdn.normalized())
        .flag(loser != null);
    imported.write(id, loser == null ? entry.attributes : loser.attributes(), out, segment.members);
    segment.entries.record().varLong(id).bytes(out);
  }

  private synchronized ImportSegment newSegment() {
    segments.add(
        new ImportSegment(
            (long) segments.size() << ImportSegment.BITS,
            newSpool(ENTRY_BLOCK_BYTES),
            newSpool(ENTRY_BLOCK_BYTES),
            newSpool(SMALL_BLOCK_BYTES),
            newSpool(SMALL_BLOCK_BYTES)));
    return segments.getLast();
  }

  private Spool newSpool(int blockBytes) {
    return new Spool(newFile(), blockBytes, () -> entries.sum() > MAX_ENTRIES_UNCOMPRESSED);
  }

  private Path newFile() {
    return scratch.resolve(Long.toString(files.incrementAndGet()));
  }

  public Loader.Report finish(Schema schema) throws IOException {
    spoolFixedEntries(schema);
    for (ImportSegment segment : segments) {
      segment.entries.seal();
      segment.members.seal();
    }
    List<byte[]> added =
        fixed.containsKey(EntryId.INDEXES)
            ? fixed
                .get(EntryId.INDEXES)
                .attributes
                .getOrDefault(schema.attr("ratchetIndex"), List.of())
            : List.of();
    Catalog catalog =
        Catalog.empty(schema)
            .reconcile(schema, added.stream().map(value -> new String(value, UTF_8)).toList())
            .withReady(_ -> true);
    try (BaseTables database =
        new BaseTables(
            directory, true, DATABASE_MEMORY_BYTES, DATABASE_MEMORY_BYTES, entries.sum())) {
      KeySorter sorter = new KeySorter(() -> newSpool(SMALL_BLOCK_BYTES));
      Tables tables = new Tables(database, this::newFile);
      Assembly assembly = new Assembly(segments, names, order, catalog, sorter, tables, problems);
      if (entries.sum() >= MIN_ENTRIES_IN_TREE_ORDER) {
        order.assignIds(segments.size());
      }
      inParallel(segments, assembly::moveEntries);
      inParallel(segments, assembly::resolveMembers);
      inParallel(segments, segment -> assembly.writeEntries(segment, newFile()));
      inParallel(sorter.parts(), assembly::writeKeys);
      if (problems.list().isEmpty()) {
        tables.ingest();
        removeAll(scratch, true);
        seal(database, catalog, assembly);
        finished = true;
      }
      return new Loader.Report(entries.sum(), assembly.danglingMembers.sum(), problems.list());
    } catch (RocksDBException e) {
      throw new IOException(
          "cannot make the entry store in " + directory + ": " + e.getMessage(), e);
    }
  }

  private void spoolFixedEntries(Schema schema) {
    if (!fixed.containsKey(EntryId.BASE)) {
      problems.add(0, "there is no entry " + base);
    }
    // It is derived from its children.
    fixed.remove(EntryId.LOST_AND_FOUND);
    fixed.putIfAbsent(EntryId.CONFIG, container(CONFIG, "ratchetContainer"));
    fixed.putIfAbsent(EntryId.INDEXES, container(INDEXES, "ratchetContainer"));
    Given added = container(Schema.ENTRY, "ratchetContainer", "subschema");
    added.attributes.put(
        Types.ATTRIBUTE_TYPES.attr(), bytes(schema.addedAttributeTypes().stream()));
    added.attributes.put(Types.OBJECT_CLASSES.attr(), bytes(schema.addedObjectClasses().stream()));
    fixed.put(EntryId.SCHEMA, added);
    Imported imported = new Imported(base, domainSid, nowSeconds);
    new TreeMap<>(fixed).forEach((id, entry) -> spool(imported, segments.getFirst(), id, entry));
  }

  private static Given container(Dn dn, String... classes) {
    Map<Attr, List<byte[]>> attributes = new HashMap<>();
    attributes.put(
        Types.OBJECT_CLASS.attr(), bytes(Stream.concat(Stream.of("top"), Stream.of(classes))));
    attributes.put(Types.CN.attr(), List.of(dn.rdn().avas().getFirst().value()));
    return new Given(dn, attributes, 0);
  }

  private static List<byte[]> bytes(Stream<String> texts) {
    return texts.map(text -> text.getBytes(UTF_8)).toList();
  }

  /** A store without these keys does not open, so a crash before now leaves no half-made one. */
  private void seal(BaseTables database, Catalog catalog, Assembly assembly) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.put(
        Family.META,
        Keys.Meta.IDENTITY.key(),
        new DirectoryIdentity(base, domainSid, nowSeconds, entries.sum()).encode());
    batch.put(Family.META, Keys.Meta.PROGRESS.key(), new Progress(0, entries.sum()).encode());
    batch.put(Family.META, Keys.Meta.INDEXES.key(), catalog.encode());
    assembly.furtherClaims.forEach((id, name) -> {
      batch.append(Family.NAMES, name, Ids.encode(new long[] {id}));
      batch.put(Family.META, Keys.Meta.CONTESTED.key(name), Database.NONE);
    });
    retired.forEach(key -> batch.put(Family.META, key, Keys.number(1)));
    if (assembly.anyOrphan) {
      batch.put(Family.META, Anomalies.suspectKey(EntryId.LOST_AND_FOUND), Database.NONE);
    }
    database.write(batch);
    database.flush();
  }

  private <T> void inParallel(List<T> items, Consumer<T> task) {
    long roomFor =
        (Runtime.getRuntime().maxMemory() - names.bytes() - order.bytes()) / HEAP_BYTES_A_THREAD;
    try (ExecutorService pool =
        Executors.newFixedThreadPool(Math.clamp(roomFor, 1, threads + SYNCING_THREADS))) {
      List<CompletableFuture<Void>> tasks =
          items.stream()
              .map(item -> CompletableFuture.runAsync(() -> task.accept(item), pool))
              .toList();
      try {
        tasks.forEach(CompletableFuture::join);
      } catch (CompletionException e) {
        tasks.forEach(waiting -> waiting.cancel(false));
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (!finished) {
      finished = true;
      removeAll(directory, madeDirectory);
    }
  }

  static void removeAll(Path top, boolean itself) throws IOException {
    try (Stream<Path> paths = Files.walk(top)) {
      for (Path path : paths.skip(itself ? 0 : 1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
