package dev.ratchet.directory.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.directory.fixture.Blocks;
import dev.ratchet.directory.fixture.Transfers;
import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A real store and file journal, beside the model of what they hold. */
final class ModelledServer implements AutoCloseable {
  /** Small, so that a history spans several files. */
  private static final DiskLimits LIMITS = new DiskLimits(16 << 10, Long.MAX_VALUE / 2, 0);

  final RunId run;
  final Model model;

  /** Parked searches end with the store's life. */
  final List<Client> searches = new ArrayList<>();

  private final Random random;
  private final StoreSettings settings;
  private final Path place;
  private final DataDirectory data;
  private final Set<Stamp> held = new HashSet<>();

  /** What the journal must hold. */
  private List<Change> history = new ArrayList<>();

  /** By the USN that each follows. */
  private final SortedMap<Long, Fetched> mounts = new TreeMap<>();

  private FileDisk disk;
  private Directory directory;

  ModelledServer(
      RunId run, Path place, Path imported, Model model, StoreSettings settings, Random random)
      throws IOException {
    this.run = run;
    this.place = place;
    this.model = model;
    this.settings = settings;
    this.random = random;
    data = new DataDirectory(place, "model", LIMITS);
    try (Folder first = data.current()) {
      copyTree(imported, DataDirectory.entriesOf(first));
    }
    open();
  }

  /** The store as it is, which may be in the midst of a catch-up. */
  Directory directory() {
    return directory;
  }

  /** The store as clients meet it. */
  Directory serving() {
    directory.serving();
    return directory;
  }

  /** Journals the changes and applies them as one batch. */
  void take(List<Change> changes) {
    append(disk, changes);
    history.addAll(changes);
    replay(end -> applyJournal(end, changes.size()));
    learn(changes);
  }

  /** The same by the bulk path. */
  void takeInBulk(List<Change> changes) {
    append(disk, changes);
    history.addAll(changes);
    replay(end -> applyJournalInBulk(end, 1 + changes.size() / 40));
    learn(changes);
  }

  /** Layers that have arrived, and the changes in them that this server lacks. */
  record Fetched(List<LayerExchange.Incoming> layers, List<Change> changes) {}

  /** Null if the source no longer has layers for all that this server lacks. */
  Fetched fetchFrom(ModelledServer source) throws IOException {
    Map<RunId, Long> heads = heads();
    Map<RunId, Long> reached = Transfers.reach(source.directory, heads);
    List<Change> lacking = lackingFrom(source);
    return lacking.stream()
            .allMatch(change -> change.originUsn() <= reached.getOrDefault(change.origin(), 0L))
        ? new Fetched(
            Transfers.fetch(source.directory, run -> heads.getOrDefault(run, 0L), directory),
            lacking)
        : null;
  }

  /** The changes stand in for the journal's record of the mount, and are not applied here. */
  void journal(Fetched fetched) {
    mounts.put((long) history.size(), fetched);
    append(disk, fetched.changes);
    history.addAll(fetched.changes);
    learn(fetched.changes);
  }

  /** Applies the rest of the journal, with its mounts. */
  void replay(LongConsumer applyUpTo) {
    mounts
        .tailMap(directory.appliedUsn())
        .forEach((afterUsn, fetched) -> {
          applyUpTo.accept(afterUsn);
          directory
              .layers()
              .mount(fetched.layers, afterUsn + 1, afterUsn + fetched.changes.size())
              .join();
        });
    applyUpTo.accept(disk.journal().lastUsn());
    disk.journal().applied(directory.appliedUsn());
  }

  private Map<RunId, Long> heads() {
    Map<RunId, Long> heads = new HashMap<>();
    history.forEach(change -> heads.put(change.origin(), change.originUsn()));
    return heads;
  }

  /** What the other has that this one lacks, in causal order. */
  List<Change> lackingFrom(ModelledServer other) {
    return other.history.stream().filter(change -> !held.contains(change.stamp())).toList();
  }

  /** Loses all that the store has not flushed, and applies the journal again in new batches. */
  void crash() throws IOException {
    stop();
    open();
  }

  /** Switches to a copy of the source's files, with what only this server holds added. */
  void reseedFrom(ModelledServer source) throws IOException {
    Folder folder = data.stage();
    source.copyTo(folder, source.directory::checkpoint);
    switchTo(folder, source);
  }

  private void copyTo(Folder folder, Consumer<Path> copyEntries) throws IOException {
    Folder checkpoint = data.checkpoint(disk, copyEntries, false);
    copyTree(checkpoint.path().resolve("."), folder.path());
    checkpoint.delete();
  }

  private void switchTo(Folder folder, ModelledServer source) throws IOException {
    FileDisk staged = data.open(folder, JournalListener.NONE);
    List<Change> own = source.lackingFrom(this);
    append(staged, own);

    long highestUsn = directory.clientUsn(history.size());
    stop();
    Directory.markReplacement(staged.entries(), highestUsn, settings.clock().instant());
    data.switchTo(staged);
    learn(lackingFrom(source));
    mounts.clear();
    history = new ArrayList<>(source.history);
    history.addAll(own);
    open();
  }

  /** Stops, flips one bit in a table or journal file, and starts again. */
  void flipBit() throws IOException {
    directory.flush();
    Path state = disk.entries().getParent().toRealPath();
    stop();
    String folder = random.nextBoolean() ? "entries" : "journal";
    double where = random.nextDouble();
    List<Path> files;
    try (Stream<Path> all = Files.list(state.resolve(folder))) {
      files =
          all.filter(file -> folder.equals("journal") || file.toString().endsWith(".sst"))
              .filter(file -> file.toFile().length() > 0)
              .sorted()
              .toList();
    }
    // The files vary with RocksDB's timing, and must not steer the later steps.
    Random choice = new Random(Double.doubleToLongBits(where));
    Path file = files.get(choice.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (where * bytes.length)] ^= (byte) (1 << choice.nextInt(Byte.SIZE));
    Files.write(file, bytes);
    open();
  }

  private void open() throws IOException {
    int batchSize = 1 + new Random(history.size()).nextInt(400);
    Folder folder = data.current();
    try {
      disk = data.open(folder, JournalListener.NONE);
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
    directory = Directory.open(disk.entries(), settings);
    if (directory.reachedUsn() > disk.journal().lastUsn()) {
      throw new DamagedException("the entries are ahead of the journal");
    }
    List<Change> journaled = read(0, disk.journal().lastUsn());
    assertThat(contents(journaled)).isEqualTo(contents(history));
    if (batchSize % 2 == 0) {
      replay(end -> applyJournal(end, batchSize));
    } else {
      replay(end -> applyJournalInBulk(end, batchSize));
    }
    directory.layers().discardIncoming();
  }

  private void applyJournalInBulk(long end, int blockSize) {
    Blocks.apply(directory, read(directory.appliedUsn(), end), blockSize);
  }

  private void applyJournal(long end, int batchSize) {
    CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    for (long usn = directory.appliedUsn(); usn < end; usn += batchSize) {
      CompletableFuture<Void> next =
          directory.apply(usn + 1, read(usn, Math.min(end, usn + batchSize)));
      last.join();
      last = next;
    }
    last.join();
  }

  private List<Change> read(long afterUsn, long untilUsn) {
    return afterUsn == untilUsn
        ? List.of()
        : disk.journal().read(afterUsn, untilUsn, Integer.MAX_VALUE);
  }

  private void learn(List<Change> changes) {
    for (Change change : changes) {
      held.add(change.stamp());
      model.apply(change);
    }
    searches.forEach(search -> search.changed(model));
  }

  private void append(FileDisk to, List<Change> changes) {
    long now = settings.clock().millis();
    to.journal()
        .append(new Batch(to.journal().lastUsn(), now, changes, List.of(), List.of(), null));
  }

  /** The journal is durable before anything is applied, so no crash loses its tail here. */
  private void stop() throws IOException {
    searches.clear();
    directory.abandon();
    if (disk != null) {
      disk.journal().awaitSync();
      disk.close();
      disk = null;
    }
  }

  private static List<String> contents(List<Change> changes) {
    return changes.stream()
        .map(change -> change.stamp() + " " + Arrays.hashCode(change.payload()))
        .toList();
  }

  /** Not by links, since a flipped bit would show in both. */
  private static void copyTree(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Path target = to.resolve(from.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        } else {
          Files.copy(path, target);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (data) {
      stop();
    }
  }

  @Override
  public String toString() {
    return place.getFileName().toString();
  }
}
