package dev.ratchet.admin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.storage.StoreSettings;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.JournalTail;
import dev.ratchet.model.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The entries in files that no server is using: a stopped server's, or an unpacked backup. */
public final class StoredEntries implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;
  private static final long STEP_BYTES = 4 << 20;

  private final Path scratch;
  private final List<Change> step = new ArrayList<>();
  private long stepBytes;
  private Directory directory;
  private boolean copied;
  private boolean whole = true;

  private StoredEntries(Path data, Path scratch) throws IOException {
    this.scratch = scratch;
    directory = openStore(DataDirectory.entriesOf(DataDirectory.stateIn(data)));
  }

  /** For a checkpoint whose store holds all that its running server had shown. */
  static StoredEntries withoutJournal(Path checkpoint) throws IOException {
    return new StoredEntries(checkpoint, checkpoint);
  }

  /**
   * With all that a server would apply from the journal. That goes into a copy of the store in
   * {@code scratch}, since a server may show only what a peer has confirmed.
   */
  public static StoredEntries open(Path data, Path scratch) throws IOException {
    StoredEntries entries = new StoredEntries(data, scratch);
    try {
      entries.replay(DataDirectory.stateIn(data));
      return entries;
    } catch (IOException | RuntimeException e) {
      entries.close();
      throw e;
    }
  }

  private void replay(Path state) throws IOException {
    long leastUsn = Math.max(directory.servedUsn(), directory.reachedUsn());
    JournalTail tail = new JournalTail(state, directory.appliedUsn());
    tail.forEach(changes -> {
      step.addAll(changes);
      stepBytes += changes.stream().mapToLong(Change::weight).sum();
      if (stepBytes >= STEP_BYTES) {
        applyStep();
      }
    });
    applyStep();
    whole = tail.isWhole() && directory.appliedUsn() >= leastUsn;
  }

  private void applyStep() throws IOException {
    if (step.isEmpty()) {
      return;
    }
    if (!copied) {
      Path copy = scratch.resolve("replayed");
      directory.checkpoint(copy);
      Directory original = directory;
      directory = openStore(copy);
      original.abandon();
      copied = true;
    }
    directory.apply(directory.appliedUsn() + 1, List.copyOf(step)).join();
    step.clear();
    stepBytes = 0;
  }

  private static Directory openStore(Path entries) throws IOException {
    return Directory.open(entries, StoreSettings.forMemory(CACHE_BYTES));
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
