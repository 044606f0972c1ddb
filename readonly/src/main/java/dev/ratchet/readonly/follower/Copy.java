package dev.ratchet.readonly.follower;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.Change;
import dev.ratchet.readonly.source.Redacted;
import dev.ratchet.readonly.source.Redaction;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The directory without its secrets. One thread at a time may change it. */
final class Copy implements AutoCloseable {
  private static final int MOST_LOG_BYTES = 32 << 20;

  /** What the store writes as it opens, apart from the steps that it applies again. */
  private static final int OPENING_BYTES = 8 << 20;

  final Folder folder;
  final Directory directory;
  final Bookmark mark;
  private final StepLog log;
  private final AtomicLong purgeHorizon;
  private @Nullable Schema checked;
  private boolean fitsSchema;
  private boolean lacksTerms;

  private Copy(
      Folder folder, Directory directory, Bookmark mark, StepLog log, AtomicLong purgeHorizon) {
    this.purgeHorizon = purgeHorizon;
    this.folder = folder;
    this.directory = directory;
    this.mark = mark;
    this.log = log;
  }

  static Path entriesOf(Folder folder) {
    return folder.path().resolve("entries");
  }

  static Copy open(Folder folder, StoreSettings settings) throws IOException {
    Bookmark mark = Bookmark.load(folder);
    spareRoomOf(folder).release();
    Path steps = folder.path().resolve("steps");
    if (Files.notExists(steps) && Directory.exists(entriesOf(folder))) {
      // All of a new copy arrives now, for clients that poll by time.
      Directory.markReplacement(entriesOf(folder), 0, settings.clock().instant());
    }
    AtomicLong purgeHorizon = new AtomicLong();
    Directory directory =
        Directory.open(entriesOf(folder), settings.withPurgeHorizon(purgeHorizon::get));
    // No other server fetches its layers.
    directory.layers().keepAfter(Long.MAX_VALUE);
    StepLog log = null;
    try {
      log = new StepLog(steps);
      Copy copy = new Copy(folder, directory, mark, log, purgeHorizon);
      log.read().forEach(copy::apply);
      if (directory.appliedUsn() != mark.usn) {
        throw new DamagedException("the entries and the bookmark are from different moments");
      }
      copy.checkSchema();
      copy.save();
      copy.keepRoomToOpen();
      return copy;
    } catch (IOException | RuntimeException e) {
      directory.abandon();
      if (log != null) {
        log.close();
      }
      throw e;
    }
  }

  /** {@code beforeShowing} runs once the step is durable. */
  void take(StepLog.Step step, Runnable beforeShowing) {
    if (step.reached().equals(mark.reached) && step.changes().isEmpty()) {
      return;
    }
    try {
      log.append(step);
      keepRoomToOpen();
      beforeShowing.run();
      apply(step);
      if (log.bytes() > MOST_LOG_BYTES) {
        save();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SpareRoom spareRoomOf(Folder folder) {
    return new SpareRoom(folder.path().resolve("spare"));
  }

  private void keepRoomToOpen() throws IOException {
    spareRoomOf(folder).keep(OPENING_BYTES + 2 * log.bytes());
  }

  /** Only a source knows whether a site that is away may yet undelete an entry. */
  void allowPurgesBefore(long seconds) {
    purgeHorizon.accumulateAndGet(seconds, Math::max);
  }

  /** After a crash the store may have some of the changes. */
  private void apply(StepLog.Step step) {
    long appliedUsn = directory.appliedUsn();
    List<Change> writes = new ArrayList<>();
    for (Change change : step.changes()) {
      if (mark.pass(change) && !change.control() && mark.usn > appliedUsn) {
        writes.add(change);
      }
    }
    if (!writes.isEmpty()) {
      PublishedState.await(directory.apply(appliedUsn + 1, writes));
    }
    if (mark.pass(step.head()) && mark.usn > appliedUsn) {
      PublishedState.await(
          directory.layers().mount(Storage.incoming(step.layers()), appliedUsn + 1, mark.usn));
    }
    mark.reached = step.reached();
    mark.issued = step.issued();
    // An attribute may have been plain only within the step, or only in the source's later schema.
    boolean shownAnew =
        mark.shown.addAll(Redacted.withheldYetShown(step.changes(), directory.schema()));
    if (mark.blanked.addAll(step.blanked()) || shownAnew || !directory.schema().equals(checked)) {
      checkSchema();
    }
  }

  private void checkSchema() {
    Schema schema = directory.schema();
    checked = schema;
    List<AttributeType> blanked =
        mark.blanked.stream().map(name -> schema.attr(name).type()).toList();
    fitsSchema =
        mark.shown.stream()
                .map(name -> schema.attr(name).type())
                .noneMatch(type -> ReadAccess.declaredSecret(type) && Redaction.withholds(type))
            && blanked.stream().allMatch(ReadAccess::secret);
    lacksTerms = !blanked.stream().allMatch(Redaction::withholds);
    schema.types().stream()
        .filter(type -> type.id() < 0 && !Redaction.withholds(type))
        .forEach(type -> mark.shown.add(type.key()));
  }

  /** False once an attribute has become a secret, or has ceased to be one. */
  boolean fitsSchema() {
    return fitsSchema;
  }

  /** Whether it lacks an attribute that bars accounts, as a copy made under format 4 may. */
  boolean lacksTerms() {
    return lacksTerms;
  }

  /** Shortens what the next start has to apply again. */
  void save() {
    directory.flush();
    mark.save(folder);
    try {
      log.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It writes nothing, and leaves the folder open. */
  @Override
  public void close() throws IOException {
    directory.abandon();
    log.close();
  }
}
