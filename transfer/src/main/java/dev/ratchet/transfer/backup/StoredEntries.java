package dev.ratchet.transfer.backup;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.JournalTail;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.store.StoreCopy;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The entries in files that no server is using: a stopped server's, or an unpacked backup. */
public final class StoredEntries implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;
  private static final long STEP_BYTES = 4 << 20;

  private final Directory directory;
  private final List<Change> step = new ArrayList<>();
  private long stepBytes;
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
    StoredEntries entries = new StoredEntries(copy);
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
    tail.forEach(this::take);
    applyStep();
    whole = tail.isWhole() && directory.appliedUsn() >= leastUsn;
  }

  private void take(ChangeBlock block) {
    if (block instanceof Mount mount) {
      applyStep();
      long usn = directory.appliedUsn();
      directory
          .layers()
          .mount(Storage.incoming(mount.layers()), usn + 1, usn + mount.count())
          .join();
      return;
    }
    step.addAll(block.changes());
    stepBytes += block.weight();
    if (stepBytes >= STEP_BYTES) {
      applyStep();
    }
  }

  private void applyStep() {
    if (step.isEmpty()) {
      return;
    }
    directory.apply(directory.appliedUsn() + 1, List.copyOf(step)).join();
    step.clear();
    stepBytes = 0;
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
