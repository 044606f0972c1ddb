package dev.ratchet.server;

import dev.ratchet.directory.Directory;
import dev.ratchet.disk.FileJournal;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Store;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.transfer.storage.Storage;
import dev.ratchet.write.Cells;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The directory as the core's store. An unseeded disk has none, and the core applies nothing. */
final class DirectoryAsStore implements Store {
  private final Run run;
  private final Layers layers;
  private final FileJournal journal;
  private final Optional<Directory> directory;

  private @Nullable CompletableFuture<Long> lastPortion;

  DirectoryAsStore(Storage storage, Layers layers, Run run) {
    this.layers = layers;
    this.run = run;
    journal = storage.disk().journal();
    directory = storage.directory();
  }

  @Override
  public long seenUsn() {
    return directory.isPresent() ? directory.get().seenUsn() : 0;
  }

  @Override
  public long durableUsn() {
    return directory.isPresent() ? directory.get().durableUsn() : 0;
  }

  @Override
  public void journaled(long usn, Change change) {
    run.openWriter().journaled(usn, change);
  }

  @Override
  public List<Cell> cellsOf(Change change, LongPredicate entries) {
    return Cells.of(change, entries);
  }

  @Override
  public void apply(long firstUsn, List<Change> changes) {
    long lastUsn = firstUsn + changes.size() - 1;
    report(directory.orElseThrow().apply(firstUsn, changes).thenApply(_ -> lastUsn));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The blocks of a portion share one future.
  public void applyBulk(long firstUsn, ChangeBlock block) {
    CompletableFuture<Long> portion = directory.orElseThrow().bulk().add(firstUsn, block);
    if (portion != lastPortion) {
      lastPortion = portion;
      report(portion);
    }
  }

  /** Whether the store is still working on a backlog that it was given. */
  boolean isInPortion() {
    return lastPortion != null && !lastPortion.isDone();
  }

  @Override
  public void endBulk() {
    directory.orElseThrow().bulk().endPortion();
  }

  @Override
  public long bulkWindow() {
    return directory.orElseThrow().bulk().window();
  }

  @Override
  public void journaledInBulk(long lastUsn) {
    run.openWriter().journaledInBulk(lastUsn);
  }

  @Override
  public void mount(long firstUsn, Mount mount) {
    report(
        directory
            .orElseThrow()
            .layers()
            .mount(Storage.incoming(mount.layers()), firstUsn, firstUsn + mount.count() - 1));
  }

  @Override
  public Layers layers() {
    return layers;
  }

  private void report(CompletableFuture<Long> appliedUsn) {
    post(appliedUsn, this::applied);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the replica's thread.
  private <T> void post(CompletableFuture<T> work, BiConsumer<Replica, T> event) {
    work.whenComplete((result, failure) -> {
      if (failure != null) {
        run.fail(failure);
      } else {
        run.events().post(replica -> event.accept(replica, result));
      }
    });
  }

  private void applied(Replica replica, long usn) {
    journal.applied(usn);
    replica.applied(usn);
  }
}
