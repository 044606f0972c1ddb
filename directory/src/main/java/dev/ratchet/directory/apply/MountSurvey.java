package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.ByteReader;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Layer;
import dev.ratchet.store.Levels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/**
 * Finds the name conflicts, orphans and cycles that layers would bring to this store. It trusts no
 * list of their source's, since either server may hold changes that the other lacks.
 *
 * <p>Each layer is checked in the background as it is added, against the store and the layers
 * before it. So of any two that bear on each other, the later finds it. What a later layer undoes
 * stays listed, which {@link dev.ratchet.directory.tree.Anomalies} allows. Only the findings are
 * kept on the heap.
 */
final class MountSurvey implements AutoCloseable {
  private static final int NAMES_A_READ = 512;
  private static final int IDS_A_READ = 1 << 16;
  private static final int MAX_READS_AHEAD = 16;
  private static final int MAX_REMEMBERED_PARENTS = 1 << 16;

  /** Above this, the first reads would spend a noticeable time on the layers' directories. */
  private static final long LEAST_LOADED_BYTES = 100 << 20;

  /** Each may wait for the disk, which needs more reads in flight than a small server has cores. */
  private static final Executor READERS = new StoreWorkers("store-survey-", 8);

  private static final Executor SCANNERS =
      new StoreWorkers("store-survey-scan-", Runtime.getRuntime().availableProcessors());

  // An entry counts once for each layer that lists it.
  final LongAdder born = new LongAdder();
  final LongAdder deleted = new LongAdder();
  final LongAdder renamed = new LongAdder();

  final Queue<byte[]> contested = new ConcurrentLinkedQueue<>();
  final Set<Long> suspects = ConcurrentHashMap.newKeySet();

  /** The entries whose name another has claimed, if only in passing, and that need a new date. */
  final Set<Long> rivals = ConcurrentHashMap.newKeySet();

  /** A name, and the entries that claim it in one layer. */
  private record Claims(byte[] name, long[] ids) {}

  private final PublishedState published;
  private final Database present;
  private final boolean replayed;
  private final boolean loadsDirectories;
  private final CompletableFuture<SeenNames> seen;
  private final long purgesAtStart;
  private final Set<Long> purged = ConcurrentHashMap.newKeySet();
  private final Set<Long> checkedParents = ConcurrentHashMap.newKeySet();
  private final Set<Long> newParents = ConcurrentHashMap.newKeySet();
  private final List<Layer> layers = new ArrayList<>();
  private final List<CompletableFuture<Void>> scans = new ArrayList<>();
  private volatile List<Layer> added = List.of();
  private volatile boolean closed;
  private int cyclesCheckedFor;

  /**
   * @param bytes of all the layers that will be added
   * @param replayed whether their rows have dates of their own, from before the mount's
   */
  MountSurvey(PublishedState published, long bytes, boolean replayed) {
    this.published = published;
    this.replayed = replayed;
    loadsDirectories = bytes >= LEAST_LOADED_BYTES && bytes <= Runtime.getRuntime().maxMemory();
    present = published.store().database();
    seen = CompletableFuture.supplyAsync(() -> SeenNames.in(present, bytes), SCANNERS);
    purgesAtStart = published.purgedTombstones();
  }

  void add(Layer layer) {
    layers.add(layer);
    added = List.copyOf(layers);
    Levels one = incoming().only(layer);
    scans.add(seen.thenAcceptAsync(names -> checkNamesIn(one, names), SCANNERS));
    scans.add(CompletableFuture.runAsync(() -> checkEventsIn(one), SCANNERS));
    if (loadsDirectories) {
      scans.add(CompletableFuture.runAsync(layer::loadDirectories, SCANNERS));
    }
  }

  /** Returns once the findings hold for all added layers. */
  void await() {
    scans.forEach(PublishedState::await);
    if (cyclesCheckedFor < added.size()) {
      cyclesCheckedFor = added.size();
      newParents.stream().filter(this::isOwnAncestor).forEach(suspects::add);
    }
  }

  /** Adds alone can close a cycle, if two servers have added its entries in different places. */
  private boolean isOwnAncestor(long id) {
    Set<Long> passed = new HashSet<>();
    long at = id;
    while (passed.add(at) && StateCodec.decode(recordOf(at)).name() instanceof Name name) {
      at = name.parent();
      if (at == id) {
        return true;
      }
    }
    return false;
  }

  Levels incoming() {
    return Levels.of(added, published.catalog().sections());
  }

  /** The store as it will be with the added layers. */
  Database coming() {
    return present.with(added);
  }

  private void checkEventsIn(Levels layer) {
    layer.entries(EntryEvent.DELETED, IDS_A_READ, ids -> checkDepartures(counted(ids, deleted)));
    layer.entries(EntryEvent.RENAMED, IDS_A_READ, ids -> checkDepartures(counted(ids, renamed)));
    layer.entries(EntryEvent.BORN, IDS_A_READ, ids -> checkAdds(counted(ids, born)));
  }

  /** Several servers can add one entry, and a later add may move it with its children. */
  private void checkAdds(long[] ids) {
    findPurged(ids);
    checkDepartures(counted(present.parentsAmong(ids), renamed));
  }

  private static long[] counted(long[] ids, LongAdder count) {
    count.add(ids.length);
    return ids;
  }

  private void findPurged(long[] ids) {
    Arrays.stream(PurgedEntries.among(present, ids)).forEach(purged::add);
  }

  /** For the writer. The entries that the layers add, though this store has purged them. */
  Set<Long> purged() {
    if (published.purgedTombstones() != purgesAtStart) {
      incoming().entries(EntryEvent.BORN, IDS_A_READ, this::findPurged);
    }
    return purged;
  }

  private void checkNamesIn(Levels layer, SeenNames names) {
    Queue<CompletableFuture<Void>> reads = new ArrayDeque<>();
    List<Claims> claims = new ArrayList<>();
    try {
      SeenNames.scan(
          layer,
          at -> {
            if (claims.size() == NAMES_A_READ) {
              List<Claims> some = List.copyOf(claims);
              reads.add(CompletableFuture.runAsync(() -> checkNamesOfLayer(some, names), READERS));
              claims.clear();
            }
            if (reads.size() > MAX_READS_AHEAD) {
              PublishedState.await(reads.remove());
            }
            return claims.add(new Claims(at.key(), Ids.decode(at.value()))) && !closed;
          });
      checkNamesOfLayer(claims, names);
      reads.forEach(PublishedState::await);
    } finally {
      awaitEnd(reads);
    }
  }

  /** Nearly all names are in one layer only, and need no look into the others. */
  private void checkNamesOfLayer(List<Claims> claims, SeenNames names) {
    List<Claims> first = new ArrayList<>(claims.size());
    List<Claims> again = new ArrayList<>(0);
    claims.forEach(each -> (names.add(each.name) ? first : again).add(each));
    findRivals(first, names::claimsToNew);
    findRivals(again, coming()::names);
    checkParents(claims);
  }

  /** Adds what follows from names that were claimed, and entries that left, outside the layers. */
  void check(List<byte[]> names, long[] departures) {
    checkedParents.clear();
    List<Claims> claims = names.stream().map(name -> new Claims(name, new long[0])).toList();
    findRivals(claims, coming()::names);
    checkParents(claims);
    checkDepartures(departures);
  }

  private void checkDepartures(long[] departures) {
    Arrays.stream(coming().parentsAmong(departures)).forEach(suspects::add);
  }

  private void checkParents(List<Claims> claims) {
    Ids unchecked = new Ids();
    long last = EntryId.NONE;
    for (Claims each : claims) {
      long parent = Keys.numberAt(each.name, 0);
      if (parent != last && parent != EntryId.NONE && checkedParents.add(parent)) {
        unchecked.add(parent);
      }
      last = parent;
    }
    long[] parents = unchecked.sorted();
    if (parents.length == 0) {
      return;
    }
    Arrays.stream(parents).filter(parent -> !lives(parent)).forEach(suspects::add);
    Arrays.stream(leavingAmong(parents)).forEach(suspects::add);
    Arrays.stream(incoming().among(parents, EntryEvent.BORN)).forEach(newParents::add);
    if (checkedParents.size() > MAX_REMEMBERED_PARENTS) {
      checkedParents.clear();
    }
  }

  /** Those of the ascending IDs that the layers rename or delete. */
  long[] leavingAmong(long[] ids) {
    return incoming().among(ids, EntryEvent.DELETED, EntryEvent.RENAMED);
  }

  private void findRivals(List<Claims> known, UnaryOperator<List<byte[]>> others) {
    List<byte[]> names = known.stream().map(Claims::name).toList();
    List<byte[]> claims = others.apply(names);
    for (int i = 0; i < names.size(); i++) {
      long[] own = known.get(i).ids;
      long[] claimants = new Ids().read(new ByteReader(claims.get(i))).addAll(own).sorted();
      if (claimants.length > 1) {
        // A later layer may add an unknown entry. A deleted one is checked if it is restored.
        long[] left =
            Arrays.stream(claimants)
                .filter(id -> !StateCodec.decode(recordOf(id)).deleted())
                .toArray();
        Arrays.stream(replayed ? left : Ids.without(left, own)).forEach(rivals::add);
        if (left.length > 1) {
          contested.add(names.get(i));
        }
      }
    }
  }

  boolean lives(long id) {
    return Row.live(id, StateCodec.fold(recordOf(id))) != null;
  }

  private byte[] recordOf(long id) {
    return coming().get(Family.ENTRIES, Keys.number(id));
  }

  /** Returns once nothing reads the layers. */
  @Override
  public void close() {
    boolean wasOpen = !closed;
    closed = true;
    awaitEnd(scans);
    if (wasOpen) {
      awaitEnd(List.of(seen.thenAccept(SeenNames::close)));
    }
  }

  private static void awaitEnd(Collection<CompletableFuture<Void>> tasks) {
    tasks.forEach(task -> task.handle((_, _) -> true).join());
  }
}
