package dev.ratchet.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.ratchet.replication.record.Identity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A locked data directory of one cluster. Every change of state is one rename. */
public final class DataDirectory implements AutoCloseable {
  private static final String FORMAT = "format 1";
  private static final String CLUSTER = "cluster";
  private static final String STATE = "state-";
  private static final String TEMPORARY = "tmp-";
  private static final String FOUNDING = TEMPORARY + "init-";
  private static final String DAMAGED = "damaged-";
  private static final String DAMAGE_NOTE = "damage";

  /** What a server fetches from others. Each has a folder that outlasts a restart. */
  public enum Fetched {
    LAYERS("fetched-layers"),
    SEED("fetched-seed");

    private final String folder;

    Fetched(String folder) {
      this.folder = folder;
    }
  }

  private final Path place;
  private final String clusterId;
  private final DiskLimits limits;
  private final PinnedDirectory root;
  private final Closeable lock;
  private long state;

  /** Throws {@link RefusedException}, with nothing touched, if it is not this server's to use. */
  public DataDirectory(Path place, String clusterId, DiskLimits limits) throws IOException {
    this.place = place;
    this.clusterId = clusterId;
    this.limits = limits;
    createPrivate(place);
    root = PinnedDirectory.open(place);
    try {
      checkCluster(root.path().resolve(STATE + newestState(root.path())));
      lock = DirectoryLock.forServer(root.path(), place);
    } catch (IOException | RuntimeException e) {
      root.close();
      throw e;
    }
    try {
      state = newestState(root.path());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Whether the directory has been founded or seeded, or at least started in. */
  public static boolean isUsed(Path place) throws IOException {
    return Files.isDirectory(place) && newestState(place) > 0;
  }

  /** The state in use in a data directory, or a damaged one that was set aside. */
  public static Path stateIn(Path place) throws IOException {
    long newest = newestState(place);
    return newest == 0 ? place : place.resolve(STATE + newest);
  }

  /** Opens a used data directory as one of whichever cluster it names. */
  public static DataDirectory ofAnyCluster(Path place, DiskLimits limits) throws IOException {
    Path file = place.resolve(STATE + newestState(place)).resolve(CLUSTER);
    String text = Files.readString(file, ISO_8859_1).strip();
    return new DataDirectory(place, text.substring(text.lastIndexOf(' ') + 1), limits);
  }

  /** Gives an open disk to another cluster. Only that cluster's credentials open it again. */
  public static void reassign(FileDisk disk, String clusterId) throws IOException {
    writeCluster(disk.folder(), clusterId);
  }

  /** The state in use; a directory without one gets an empty one. */
  public Folder current() throws IOException {
    if (state == 0) {
      try (Folder empty = stageEmpty()) {
        adopt(empty);
      }
    }
    return folder(STATE + state);
  }

  /** False once the host has moved or deleted the directory. */
  public boolean isInPlace() {
    return root.isAt(place);
  }

  /** Where a keeper has the history. It lies beside the states, so that it outlasts a re-seed. */
  public Path history() {
    return historyIn(root.path());
  }

  public static Path historyIn(Path place) {
    return place.resolve("history");
  }

  /** Where such files lie until they are all here. The folder may not exist yet. */
  public Path placeOf(Fetched files) {
    return root.path().resolve(files.folder);
  }

  /** What cannot be deleted now is tried again in the next run. */
  public void discardFetched() {
    for (Fetched files : Fetched.values()) {
      try {
        folder(files.folder).delete();
      } catch (IOException none) {
        // Nothing has been fetched.
      }
    }
  }

  /** Where the store of that state is, so that it can be opened beside the journal. */
  public static Path entriesOf(Folder folder) {
    return entriesOf(folder.path());
  }

  public static Path entriesOf(Path state) {
    return state.resolve(FileDisk.ENTRIES);
  }

  /** Throws {@link DamagedException} for a torn copy. Closing the disk closes the folder. */
  public FileDisk open(Folder folder, JournalListener listener) throws IOException {
    if (!checkCluster(folder.path())) {
      throw new DamagedException("the file " + CLUSTER + " is missing or garbled");
    }
    return new FileDisk(folder, limits, listener, null);
  }

  /** An empty folder for a copy, each of whose files must pass its {@link #checkOf check}. */
  public Folder stage() throws IOException {
    return stage(TEMPORARY);
  }

  private Folder stage(String prefix) throws IOException {
    String name = prefix + Folder.uniqueSuffix();
    createPrivate(root.path().resolve(name));
    return folder(name);
  }

  /** A staged state with an empty journal. */
  public Folder stageEmpty() throws IOException {
    return asEmptyState(stage());
  }

  /** The same for a new cluster. Until the switch, it shows that the founding is unfinished. */
  public Folder stageFounding() throws IOException {
    Folder folder = asEmptyState(stage(FOUNDING + clusterId));
    DurableFiles.sync(root.path());
    return folder;
  }

  /** Whether that cluster's founding began here and has not ended, so that no server has run. */
  public static boolean isBeingFounded(Path place, String clusterId) throws IOException {
    return Files.isDirectory(place)
        && DurableFiles.names(place).stream()
            .anyMatch(name -> name.startsWith(FOUNDING + clusterId));
  }

  private Folder asEmptyState(Folder folder) throws IOException {
    writeCluster(folder, clusterId);
    Segments.create(folder.path().resolve(FileDisk.JOURNAL));
    return folder;
  }

  /**
   * Takes all bytes of one file of a copy, in order, and throws {@link DamagedException} for a bad
   * journal, so that one server's damage does not spread.
   */
  public static Consumer<ByteBuffer> checkOf(Path file, long length) {
    String name = file.getFileName().toString();
    Path directory = file.resolveSibling("");
    return directory.endsWith(FileDisk.JOURNAL) && name.endsWith(Segment.SUFFIX)
        ? new SegmentCheck(Segment.named(directory, name), length)
        : _ -> {};
  }

  /** One for each file of a checkpoint or of an unpacked backup, apart from its store. */
  public static List<FileCheck> checksOf(Path state) throws IOException {
    List<FileCheck> checks = new ArrayList<>();
    Path journal = state.resolve(FileDisk.JOURNAL);
    for (Path file : List.of(state.resolve(StoredIdentity.FILE), state.resolve(FileDisk.SUMMARY))) {
      checks.add(() -> DurableFiles.load(file).map(bytes -> bytes.length).orElse(0));
    }
    for (String name : DurableFiles.names(journal)) {
      if (name.endsWith(Segment.SUFFIX)) {
        Segment segment = Segment.named(journal, name);
        long length = Files.size(segment.file());
        checks.add(() -> {
          segment.check(length);
          return length;
        });
      }
    }
    return checks;
  }

  /** Makes a staged disk the state that the next opening finds, and closes it. */
  public void switchTo(FileDisk staged) throws IOException {
    // Safety rule: atomic-switch.
    try (Folder folder = staged.folder()) {
      try {
        staged.journal().awaitSync();
      } finally {
        staged.closeJournal();
      }
      adopt(folder);
    }
  }

  public void discard(FileDisk staged) throws IOException {
    staged.closeJournal();
    deleteInBackground(staged.folder());
  }

  /**
   * A consistent copy of that disk, mostly of hard links. Any thread may take one while the disk is
   * open; the caller deletes it.
   *
   * @param withIdentity true for a backup, false for a seed
   */
  public Folder checkpoint(FileDisk disk, Consumer<Path> copyEntries, boolean withIdentity)
      throws IOException {
    Folder folder = stage();
    try {
      writeCluster(folder, clusterId);
      if (withIdentity) {
        // First, so that it is not newer than the journal.
        Files.copy(
            disk.folder().path().resolve(StoredIdentity.FILE),
            folder.path().resolve(StoredIdentity.FILE));
      }
      disk.checkpoint(copyEntries, folder.path());
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.delete();
      throw e;
    }
  }

  /** Turns a checkpoint into a new data directory, which a server then takes for a restore. */
  public static void backUp(Folder checkpoint, Path target) throws IOException {
    if (isUsed(target)) {
      throw new RefusedException(target + " already holds a data directory");
    }
    createPrivate(target);
    Path partial = target.resolve(TEMPORARY + Folder.uniqueSuffix());
    createPrivate(partial);
    try {
      // Within one file system, the checkpoint's hard links make the backup as they are.
      for (String name : DurableFiles.names(checkpoint.path())) {
        Files.move(checkpoint.path().resolve(name), partial.resolve(name), ATOMIC_MOVE);
      }
    } catch (AtomicMoveNotSupportedException anotherFileSystem) {
      DurableFiles.copyTree(checkpoint.path(), partial);
    }
    DurableFiles.syncTree(partial);
    install(partial, target);
  }

  /** Like {@link #install}, for a backup that an operator has chosen to restore. */
  public static void restore(Path state, Path target) throws IOException {
    StoredIdentity.markRestored(state);
    install(state, target);
  }

  /** Like {@link FileDisk#saveTicket}, for a state that is not open. */
  public static void putTicket(Path state, byte[] ticket) throws IOException {
    DurableFiles.save(state.resolve(FileDisk.TICKET), ticket);
  }

  /** Whether the state is a restored backup, or another server's, that has yet to start here. */
  public static boolean isBroughtIn(Folder state, String address) throws IOException {
    StoredIdentity stored = new StoredIdentity(state.path());
    String last = stored.get().map(Identity::address).orElse("");
    return stored.isRestored() || !(last.isEmpty() || last.equals(address));
  }

  /** Makes a synced state the first of a data directory. Of two that race, one gets the name. */
  private static void install(Path state, Path target) throws IOException {
    try {
      Files.move(state, target.resolve(STATE + 1), ATOMIC_MOVE);
    } catch (IOException e) {
      if (isUsed(target)) {
        throw new IOException(target + " was filled meanwhile, by a server or another command", e);
      }
      throw e;
    }
    DurableFiles.sync(target);
  }

  /** Notes that the closed state is damaged, so that no start serves from it unexamined. */
  public void noteDamage(String damage) throws IOException {
    DurableFiles.replace(damageNote(STATE + state), damage.getBytes(UTF_8));
  }

  /** What was noted of the state in use, if it is damaged. */
  public Optional<String> damage() throws IOException {
    return DurableFiles.readText(damageNote(STATE + state), UTF_8);
  }

  /** False if the state's own note of its cluster is lost, so that it may be any cluster's. */
  public boolean isOurs(Folder folder) throws IOException {
    return checkCluster(folder.path());
  }

  /**
   * Stages what is sound in a damaged state as a state of its own, under that summary.
   *
   * @param copyEntries fills the store's new directory
   */
  public FileDisk stageSoundPart(
      DamagedState damaged,
      Optional<byte[]> summary,
      Consumer<Path> copyEntries,
      JournalListener listener)
      throws IOException {
    Folder folder = stage();
    try {
      writeCluster(folder, clusterId);
      copyEntries.accept(entriesOf(folder));
      damaged.copyJournalTo(folder.path(), summary);
      FileDisk disk = open(folder, listener);
      try {
        damaged.copyIdentityTo(disk);
      } catch (IOException | RuntimeException e) {
        disk.closeJournal();
        throw e;
      }
      return disk;
    } catch (IOException | RuntimeException e) {
      folder.delete();
      throw e;
    }
  }

  /** Like {@link #switchTo}, for a state that leaves nothing of the damaged one worth keeping. */
  public void switchToSoundPart(FileDisk staged) throws IOException {
    Path note = damageNote(STATE + state);
    switchTo(staged);
    Files.delete(note);
  }

  /** An empty disk to run on until a copy replaces the damaged state, which stays in place. */
  public FileDisk substitute(DamagedState damaged, JournalListener listener) throws IOException {
    Folder folder = stageEmpty();
    try {
      return new FileDisk(folder, limits, listener, damaged);
    } catch (IOException | RuntimeException e) {
      folder.delete();
      throw e;
    }
  }

  /**
   * Deletes older states and abandoned copies. It must come before any new staging. A damaged state
   * that a copy has replaced is set aside instead, and its new place is returned.
   */
  public Optional<Path> sweep() throws IOException {
    Path kept = null;
    for (String name : DurableFiles.names(root.path())) {
      long number = stateNumber(name);
      boolean older = number > 0 && number < state;
      if (older && Files.exists(damageNote(name))) {
        kept = setAside(name);
      } else if (older) {
        sweep(name);
      }
    }
    sweepAbandonedCopies();
    return Optional.ofNullable(kept);
  }

  /** The part of {@link #sweep} that is safe even if the state in use does not open. */
  public void sweepAbandonedCopies() throws IOException {
    sweepAll(TEMPORARY);
  }

  private void sweepAll(String prefix) throws IOException {
    for (String name : DurableFiles.names(root.path())) {
      if (name.startsWith(prefix)) {
        sweep(name);
      }
    }
  }

  /** Only the last damaged state is kept. */
  private Path setAside(String damaged) throws IOException {
    sweepAll(DAMAGED);
    String name = DAMAGED + Instant.now().toString().replace(':', '-');
    rename(damaged, name);
    return place.resolve(name);
  }

  private void sweep(String name) {
    try {
      deleteInBackground(folder(name));
    } catch (IOException beingDeleted) {
      // An earlier sweep is still at it; the next start takes what that leaves.
    }
  }

  private Path damageNote(String stateName) {
    return root.path().resolve(stateName).resolve(DAMAGE_NOTE);
  }

  @Override
  public void close() throws IOException {
    try (root) {
      lock.close();
    }
  }

  private void adopt(Folder staged) throws IOException {
    if (!staged.isInPlace()) {
      throw new IOException(place + " was replaced while a copy was staged in it");
    }
    DurableFiles.syncTree(staged.path());
    rename(staged.name(), STATE + (state + 1));
    state++;
  }

  private void rename(String from, String to) throws IOException {
    Files.move(root.path().resolve(from), root.path().resolve(to), ATOMIC_MOVE);
    DurableFiles.sync(root.path());
  }

  private Folder folder(String name) throws IOException {
    return new Folder(root.path().resolve(name), place.resolve(name));
  }

  private static void writeCluster(Folder folder, String clusterId) throws IOException {
    String text = FORMAT + "\n" + CLUSTER + " " + clusterId + "\n";
    DurableFiles.replace(folder.path().resolve(CLUSTER), text.getBytes(ISO_8859_1));
  }

  /** False if the file is missing, cut short or garbled. */
  private boolean checkCluster(Path folder) throws IOException {
    String text = DurableFiles.readText(folder.resolve(CLUSTER), ISO_8859_1).orElse("");
    String[] lines = text.split("\n", -1);
    if (lines.length > 1 && lines[0].matches("format [1-9][0-9]*") && !lines[0].equals(FORMAT)) {
      throw new RefusedException(
          "%s has disk %s, but this Ratchet reads only %s; install the newer Ratchet"
              .formatted(place, lines[0], FORMAT));
    }
    if (lines.length < 3 || !lines[0].equals(FORMAT) || !lines[1].startsWith(CLUSTER + " ")) {
      return false;
    }
    if (differsInOnePlace(lines[1], CLUSTER + " " + clusterId)) {
      return false;
    }
    if (!lines[1].equals(CLUSTER + " " + clusterId)) {
      throw new RefusedException(
          "%s belongs to another %s, but the credentials are for cluster %s; give that cluster's"
                  .formatted(place, lines[1], clusterId)
              + " credentials, or an empty data directory");
    }
    return true;
  }

  /** The file has no checksum, but two clusters' random IDs are never so alike. */
  private static boolean differsInOnePlace(String found, String expected) {
    return found.length() == expected.length()
        && IntStream.range(0, found.length())
                .filter(i -> found.charAt(i) != expected.charAt(i))
                .count()
            == 1;
  }

  private static long newestState(Path directory) throws IOException {
    long newest = 0;
    for (String name : DurableFiles.names(directory)) {
      newest = Math.max(newest, stateNumber(name));
    }
    return newest;
  }

  private static long stateNumber(String name) {
    try {
      return name.startsWith(STATE) ? Long.parseLong(name.substring(STATE.length())) : 0;
    } catch (NumberFormatException notOurs) {
      return 0;
    }
  }

  /** The files hold password hashes. */
  public static void createPrivate(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  private static void deleteInBackground(Folder folder) {
    Thread.ofPlatform().name("sweep").daemon().start(folder::delete);
  }
}
