package dev.ratchet.transfer.storage;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.LayerExchange;
import dev.ratchet.disk.BadPages;
import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.FileCheck;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.platform.StartStep;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.store.StoreCopy;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One run's open journal and store. Other threads reach the files only while they are open. */
public final class Storage {
  private final DataDirectory data;
  private final FileDisk disk;
  private final @Nullable Directory directory;
  private final ReadWriteLock use = new ReentrantReadWriteLock();
  private final ReadWriteLock checkpoints = new ReentrantReadWriteLock();
  private final @Nullable DamagedData damaged;
  private final JournalListener listener;
  private final AtomicLong seedsGiven = new AtomicLong();
  private volatile boolean closed;

  private Storage(
      DataDirectory data,
      FileDisk disk,
      @Nullable Directory directory,
      @Nullable DamagedData damaged,
      JournalListener listener) {
    this.damaged = damaged;
    this.listener = listener;
    this.data = data;
    this.disk = disk;
    this.directory = directory;
  }

  /** An empty disk that knows what remains of the damaged one. */
  public static Storage substitute(
      DataDirectory data, DamagedData damaged, JournalListener listener) throws IOException {
    return new Storage(data, data.substitute(damaged.state(), listener), null, damaged, listener);
  }

  /**
   * Call it before {@link #open}. Files that were brought here have another server's dates of
   * arrival, so all their changes must count as new, like those of a fetched copy.
   */
  public static void dateIfBroughtIn(DataDirectory data, String address) throws IOException {
    try (Folder folder = data.current()) {
      Path entries = DataDirectory.entriesOf(folder);
      if (Directory.exists(entries) && DataDirectory.isBroughtIn(folder, address)) {
        Directory.markReplacement(entries, 0, Instant.now());
      }
    }
  }

  /**
   * Opens the journal and the store side by side. A torn copy is a {@link DamagedException}. The
   * listener also hears of damage that any later use of the store finds.
   */
  public static Storage open(DataDirectory data, StoreSettings settings, JournalListener listener)
      throws IOException {
    Folder folder = data.current();
    Path entries = DataDirectory.entriesOf(folder);
    StartStep<Optional<Directory>> store =
        StartStep.start("open-store", () -> openStore(entries, settings));
    FileDisk disk = null;
    try {
      disk = data.open(folder, listener);
      Optional<Directory> directory = store.get();
      if (directory.isPresent() != disk.identity().isPresent()
          || (directory.isEmpty() && disk.journal().lastUsn() > 0)) {
        throw new DamagedException(
            directory.isPresent() ? "the identity is missing" : "the entries are missing");
      }
      if (directory.isPresent() && directory.get().reachedUsn() > disk.journal().lastUsn()) {
        throw new DamagedException("the entries and the journal are from different moments");
      }
      data.sweep()
          .ifPresent(kept ->
              System.getLogger(Storage.class.getName())
                  .log(Level.INFO, "the damaged files are set aside in " + kept));
      directory.ifPresent(opened -> opened.check().onDamage(listener::failed));
      directory.ifPresent(Storage::prepareCache);
      return new Storage(data, disk, directory.orElse(null), null, listener);
    } catch (IOException | RuntimeException e) {
      store.outcome().flatMap(opened -> opened).ifPresent(Directory::abandon);
      if (disk == null) {
        folder.close();
      } else {
        disk.close();
      }
      // They may be what has filled the disk.
      data.sweepAbandonedCopies();
      data.discardFetched();
      throw e;
    }
  }

  /** In spare time, as the thread's name asks. A store that closes first needs no cache. */
  private static void prepareCache(Directory directory) {
    StartStep.start(
        "store-warm",
        () -> {
          directory.prepareCache();
          return true;
        });
  }

  public FileDisk disk() {
    return disk;
  }

  /** Empty until the disk has been seeded. */
  public Optional<Directory> directory() {
    return Optional.ofNullable(directory);
  }

  /** No client has seen a higher USN from these files. It reads nothing, so they may be closed. */
  public long highestClientUsn() {
    return directory == null ? 0 : directory.clientUsn(disk.journal().lastUsn());
  }

  /** Any thread. Its receiver checks it. The caller deletes it, and it may outlive this run. */
  public Folder seed() throws IOException {
    seedsGiven.incrementAndGet();
    return damaged == null ? checkpoint(false) : storeForExchange(damaged);
  }

  /** The layers as the store names them. */
  public static List<LayerExchange.Incoming> incoming(Collection<LayerRef> layers) {
    return layers.stream()
        .map(layer -> new LayerExchange.Incoming(layer.name(), layer.crc()))
        .toList();
  }

  /**
   * Runs once no checkpoint is under way. A checkpoint's journal is newer than its store, and must
   * have no mount of files that came in between.
   */
  public void betweenCheckpoints(Runnable step) {
    checkpoints.writeLock().lock();
    try {
      step.run();
    } finally {
      checkpoints.writeLock().unlock();
    }
  }

  /** Without a journal it is no seed, and of use only to a {@code TableExchange}. */
  private Folder storeForExchange(DamagedData store) throws IOException {
    Folder folder = stage();
    try {
      run(() -> {
        Path given = DataDirectory.entriesOf(folder);
        StoreCopy.link(store.entries(), given);
        for (StoreCheck.Table table : store.badTables()) {
          Path link = given.resolve(table.file().getFileName());
          if (Files.deleteIfExists(link)) {
            BadPages.copyAround(table.file(), link);
          }
        }
        return 0;
      });
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.delete();
      throw e;
    }
  }

  /** Any thread. An empty folder, which the caller deletes. */
  public Folder stage() throws IOException {
    use.readLock().lock();
    try {
      if (closed) {
        throw new IOException("the run has ended");
      }
      return data.stage();
    } finally {
      use.readLock().unlock();
    }
  }

  /** Present if this storage stands in for a damaged state. */
  public Optional<DamagedData> damaged() {
    return Optional.ofNullable(damaged);
  }

  /** Like {@link #seed}, but with the identity, and read in full against its checksums. */
  public Folder backup() throws IOException {
    Folder folder = checkpoint(true);
    try {
      Verification.ofState(folder.path());
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.delete();
      if (Damage.isDamage(e)) {
        listener.failed(e);
      }
      throw e;
    }
  }

  public long seedsGiven() {
    return seedsGiven.get();
  }

  public boolean isOpen() {
    return !closed;
  }

  /**
   * Any thread. Checks the store's manifest, and returns a check of each other file.
   *
   * @param goOn is told of the bytes that a check reads in slices, which it does not count again
   */
  public List<FileCheck> checks(LongPredicate goOn) throws IOException {
    List<FileCheck> checks = new ArrayList<>();
    disk.checks().forEach(check -> checks.add(() -> run(check)));
    StoreCheck store = directory().orElseThrow().check();
    run(() -> {
      for (StoreCheck.Table table : store.manifest()) {
        FileCheck eachBlock =
            () -> {
              store.tableInUse(table.file());
              return table.file().toFile().length();
            };
        checks.add(() -> table.matchesCrc(goOn) ? 0 : run(eachBlock));
      }
      return 0;
    });
    return checks;
  }

  /** Any thread. Does nothing once the files are closed. */
  public long run(FileCheck check) throws IOException {
    use.readLock().lock();
    try {
      return closed ? 0 : check.run();
    } finally {
      use.readLock().unlock();
    }
  }

  private Folder checkpoint(boolean withIdentity) throws IOException {
    use.readLock().lock();
    checkpoints.readLock().lock();
    try {
      return data.checkpoint(disk, wholeStore()::checkpoint, withIdentity);
    } finally {
      checkpoints.readLock().unlock();
      use.readLock().unlock();
    }
  }

  private Directory wholeStore() throws IOException {
    if (closed || directory == null) {
      throw new IOException("the server has no open data to copy at the moment");
    }
    if (directory.isPartlyAhead()) {
      throw new IOException("the server is still repeating a catch-up that was cut short");
    }
    return directory;
  }

  /**
   * Any thread. Refreshes the disk's free space and, if asked, its size, and looks in on
   * compaction.
   */
  public void survey(boolean measure) throws IOException {
    use.readLock().lock();
    try {
      if (!closed) {
        disk.checkRoom();
        directory().ifPresent(store -> store.check().backgroundWork());
        if (measure) {
          disk.measure();
        }
      }
    } finally {
      use.readLock().unlock();
    }
  }

  /**
   * Closes the store, and then the directory that its paths lead through.
   *
   * @param flush true only for a clean stop, to spare the next start a replay
   */
  public void close(boolean flush) throws IOException {
    use.writeLock().lock();
    try (disk) {
      closed = true;
      if (directory != null && flush) {
        directory.close();
        Ledger ledger = Ledger.open(disk);
        if (ledger.changesSinceSummary() > 0 && ledger.lineage().current() != null) {
          disk.finish(ledger.summarize());
        }
      } else if (directory != null) {
        directory.abandon();
      }
    } finally {
      use.writeLock().unlock();
    }
  }

  private static Optional<Directory> openStore(Path entries, StoreSettings settings)
      throws IOException {
    return Directory.exists(entries)
        ? Optional.of(Directory.open(entries, settings))
        : Optional.empty();
  }
}
