package dev.ratchet.disk;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What is still sound in a damaged state, apart from its store. It changes none of the files. */
public final class DamagedState implements Remains {
  private final Path folder;
  private final String damage;
  private final long servedUsn;
  private final SoundJournal journal;
  private final @Nullable StoredLayers layers;
  private @Nullable StoredIdentity identity;
  private Optional<byte[]> summary = Optional.empty();
  private boolean lostSummary;

  /**
   * Reads the whole journal. The folder must stay open for as long as this is used.
   *
   * @param servedUsn the last USN that the store has served, or 0 if it does not open
   */
  public DamagedState(Folder folder, String damage, long servedUsn) throws IOException {
    this(folder, damage, servedUsn, null);
  }

  /** The same, for a store whose layers are known. */
  public DamagedState(Folder folder, String damage, long servedUsn, @Nullable StoredLayers layers)
      throws IOException {
    this.layers = layers;
    this.folder = folder.path();
    this.damage = damage;
    this.servedUsn = servedUsn;
    journal = new SoundJournal(this.folder.resolve(FileDisk.JOURNAL));
    try {
      summary = DurableFiles.load(this.folder.resolve(FileDisk.SUMMARY));
    } catch (DamagedException e) {
      lostSummary = true;
    }
    try {
      identity = new StoredIdentity(this.folder);
    } catch (DamagedException e) {
      identity = null;
    }
  }

  @Override
  public String damage() {
    return damage;
  }

  @Override
  public Optional<byte[]> summary() {
    return summary;
  }

  @Override
  public Optional<Identity> identity() {
    return identity == null ? Optional.empty() : identity.get();
  }

  @Override
  public boolean isCopy() {
    return identity == null || identity.get().isEmpty() || identity.isCopy();
  }

  @Override
  public boolean mayBeCutShort() {
    return journal.isEmpty() || journal.mayBeCutShort();
  }

  /** Nothing is trimmed before it is shown. */
  @Override
  public long shownUsn() {
    return journal.followsGap() ? servedUsn : Math.max(servedUsn, journal.afterUsn());
  }

  @Override
  public long soundAfterUsn() {
    return journal.isEmpty() ? servedUsn : journal.afterUsn();
  }

  @Override
  public void replay(ToLongFunction<RunId> heads, Consumer<Batch> consumer) {
    try {
      journal.replay(heads, consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<StoredLayers> layers() {
    return Optional.ofNullable(layers);
  }

  public boolean hasJournal() {
    return !journal.isEmpty();
  }

  /** Whether the journal has lost batches before its sound part, and not by a trim. */
  public boolean hasGap() {
    return journal.followsGap();
  }

  /** Whether this reading of the files found nothing wrong. */
  public boolean looksSound() {
    return journal.isIntact() && !lostSummary && identity().isPresent();
  }

  /** Fills a staged folder with the journal's sound part, under that summary. */
  void copyJournalTo(Path target, Optional<byte[]> newSummary) throws IOException {
    journal.copyTo(target.resolve(FileDisk.JOURNAL));
    if (newSummary.isPresent()) {
      DurableFiles.save(target.resolve(FileDisk.SUMMARY), newSummary.get());
    }
  }

  /** The server starts as a suspect unless it is sure to have kept all that it ever confirmed. */
  void copyIdentityTo(FileDisk target) throws IOException {
    target.saveIdentity(identity().orElseGet(() -> Identity.missing(true)));
    if (isCopy() || mayBeCutShort() || !copyTicketTo(target)) {
      target.disown();
    }
  }

  /** False if it is damaged. */
  private boolean copyTicketTo(FileDisk target) throws IOException {
    try {
      if (DurableFiles.load(folder.resolve(FileDisk.TICKET)).orElse(null)
          instanceof byte[] ticket) {
        target.saveTicket(ticket);
      }
      return true;
    } catch (DamagedException e) {
      return false;
    }
  }
}
