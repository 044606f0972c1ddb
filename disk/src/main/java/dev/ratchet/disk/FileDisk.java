package dev.ratchet.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One state of a data directory: the one in use, or a staged copy. */
public final class FileDisk implements Disk, AutoCloseable {

  static final String JOURNAL = "journal";
  static final String ENTRIES = "entries";
  static final String SUMMARY = "summary";
  static final String TICKET = "ticket";
  private static final String FIRST_ADDRESS = "first-address";

  private final Folder folder;
  private final DiskLimits limits;
  private final FileJournal journal;
  private final StoredIdentity identity;
  private final CheckedFile summaryFile;
  private final @Nullable Remains remains;
  private volatile byte @Nullable [] summary;

  private volatile boolean hasRoom = true;
  private volatile long sizeBytes;

  FileDisk(Folder folder, DiskLimits limits, JournalListener listener, @Nullable Remains remains)
      throws IOException {
    this.folder = folder;
    this.limits = limits;
    this.remains = remains;
    identity = new StoredIdentity(folder.path());
    summaryFile = new CheckedFile(file(SUMMARY));
    summary = summaryFile.content().orElse(null);
    checkRoom();
    journal = new FileJournal(file(JOURNAL), limits, listener);
  }

  @Override
  public FileJournal journal() {
    return journal;
  }

  @Override
  public Optional<Identity> identity() {
    return identity.get();
  }

  @Override
  public void saveIdentity(Identity newIdentity) {
    try {
      identity.save(newIdentity);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String firstAddress(String present) {
    try {
      Optional<String> stored = DurableFiles.readText(file(FIRST_ADDRESS), UTF_8);
      if (stored.isEmpty()) {
        DurableFiles.replace(file(FIRST_ADDRESS), present.getBytes(UTF_8));
      }
      return stored.orElse(present);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isCopy() {
    return identity.isCopy();
  }

  @Override
  public boolean isRestored() {
    return identity.isRestored();
  }

  @Override
  public Optional<byte[]> summary() {
    return Optional.ofNullable(summary);
  }

  /**
   * Written in the background, ahead of the deletions of any later trim. A crash that loses it only
   * makes the next replay longer.
   */
  @Override
  public void saveSummary(byte[] newSummary) {
    summary = newSummary;
    journal.later(() -> summaryFile.save(newSummary));
  }

  @Override
  public boolean hasRoom() {
    return hasRoom;
  }

  @Override
  public Optional<Remains> remains() {
    return Optional.ofNullable(remains);
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  /** What lets a first disk found its cluster. No seed or backup takes it along. */
  public Optional<byte[]> ticket() throws IOException {
    return DurableFiles.load(file(TICKET));
  }

  public void saveTicket(byte[] ticket) throws IOException {
    DurableFiles.save(file(TICKET), ticket);
  }

  public void deleteTicket() throws IOException {
    Files.deleteIfExists(file(TICKET));
  }

  /** Where the store keeps its files. It must be closed before this disk is. */
  public Path entries() {
    return file(ENTRIES);
  }

  /** False once the host has moved or deleted the files. Any thread. */
  public boolean isInPlace() {
    return folder.isInPlace();
  }

  /** Brings {@link #hasRoom} up to date. Any thread. */
  public void checkRoom() {
    hasRoom = folder.path().toFile().getUsableSpace() >= limits.minFreeBytes();
  }

  /** Brings {@link #sizeBytes} up to date. Any thread. */
  public void measure() throws IOException {
    sizeBytes = DurableFiles.treeBytes(folder.path());
  }

  /** One for each file but the store's. Any thread may run them while the disk is open. */
  public List<FileCheck> checks() {
    List<FileCheck> checks = new ArrayList<>(List.of(identity.check(), summaryFile::mend));
    checks.addAll(journal.checks());
    return checks;
  }

  /** Ends the journal at a clean stop, with a summary of all of it. */
  public void finish(byte[] lastSummary) throws IOException {
    journal.awaitSync();
    closeJournal();
    summaryFile.save(lastSummary);
  }

  void disown() throws IOException {
    identity.disown();
  }

  /** Each part is at least as new as those before it, as after a crash. */
  void checkpoint(Consumer<Path> copyEntries, Path target) throws IOException {
    journal.checkpoint(
        () -> {
          copyEntries.accept(target.resolve(ENTRIES));
          byte[] latest = summary;
          if (latest != null) {
            DurableFiles.save(target.resolve(SUMMARY), latest);
          }
        },
        target.resolve(JOURNAL));
  }

  Folder folder() {
    return folder;
  }

  /** Writes nothing. */
  @Override
  public void close() throws IOException {
    try (folder) {
      closeJournal();
    }
  }

  void closeJournal() throws IOException {
    try {
      journal.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing the journal", e);
    }
  }

  private Path file(String name) {
    return folder.path().resolve(name);
  }
}
