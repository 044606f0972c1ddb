package dev.ratchet.transfer.backup;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.JournalTail;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.store.StoreCopy;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The entries in files that no server is using: a stopped server's, or an unpacked backup. */
public final class StoredEntries implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;

  private record Pending(CompletableFuture<Long> applied, int weight) {}

  private final Directory directory;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private long pendingWeight;
  private long givenUsn;
  private boolean whole = true;

  private StoredEntries(Path entries) throws IOException {
    directory = Directory.open(entries, StoreSettings.forMemory(CACHE_BYTES));
  }

  /** For a checkpoint whose store holds all that its running server had shown. */
  public static StoredEntries withoutJournal(Path checkpoint) throws IOException {
    return new StoredEntries(DataDirectory.entriesOf(DataDirectory.stateIn(checkpoint)));
  }

  /**
   * With all that a server would apply from the journal. It changes no file of {@code data}, and
   * works on a copy of the store in {@code scratch}.
   */
  public static StoredEntries open(Path data, Path scratch) throws IOException {
    Path state = DataDirectory.stateIn(data);
    Path original = DataDirectory.entriesOf(state);
    if (!Directory.exists(original)) {
      throw new IOException(data + " holds no entry store");
    }
    Path copy = scratch.resolve("replayed");
    StoreCopy.borrow(original, copy);
    return replayed(copy, state);
  }

  /** The same in the data directory's own store, so that its server need not apply them. */
  public static StoredEntries inPlace(Path data) throws IOException {
    Path state = DataDirectory.stateIn(data);
    return replayed(DataDirectory.entriesOf(state), state);
  }

  private static StoredEntries replayed(Path store, Path state) throws IOException {
    StoredEntries entries = new StoredEntries(store);
    try {
      entries.replay(state);
      return entries;
    } catch (IOException | RuntimeException e) {
      entries.close();
      throw e;
    }
  }

  private void replay(Path state) throws IOException {
    long leastUsn = Math.max(directory.servedUsn(), directory.reachedUsn());
    JournalTail tail = new JournalTail(state, directory.appliedUsn());
    givenUsn = directory.appliedUsn();
    tail.forEach(this::take);
    applyAll();
    whole = tail.isWhole() && directory.appliedUsn() >= leastUsn;
  }

  private void take(ChangeBlock block) {
    long firstUsn = givenUsn + 1;
    givenUsn += block.count();
    if (block instanceof Mount mount) {
      applyAll();
      directory.layers().mount(Storage.incoming(mount.layers()), firstUsn, givenUsn).join();
      return;
    }
    pending.add(new Pending(directory.bulk().add(firstUsn, block), block.weight()));
    pendingWeight += block.weight();
    while (pendingWeight > directory.bulk().window()) {
      awaitOldest();
    }
  }

  private void applyAll() {
    directory.bulk().endPortion();
    while (!pending.isEmpty()) {
      awaitOldest();
    }
  }

  private void awaitOldest() {
    Pending oldest = pending.remove();
    oldest.applied.join();
    pendingWeight -= oldest.weight;
  }

  public Directory directory() {
    return directory;
  }

  /** False if the journal is damaged where it may have held later writes. */
  public boolean isWhole() {
    return whole;
  }

  @Override
  public void close() {
    directory.abandon();
  }
}
