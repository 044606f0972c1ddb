package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.HiddenTrees;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the deletes of {@link HiddenTrees}. The server that hid a tree does so at once. Any
 * other takes over when no step has been made for a while, and two at a time do no harm.
 */
final class TreeDeletes {
  private static final WriteOptions TREE = new WriteOptions(null, false, false, false, true);

  final ClosingTrees closing = new ClosingTrees();

  private final Writer writer;
  private final Directory directory;
  private final HiddenTrees trees;
  private final Map<HiddenTrees.Hidden, CompletableFuture<WriteResult>> running =
      new ConcurrentHashMap<>();

  private List<HiddenTrees.Hidden> lastSeen = List.of();
  private long stepsLastSeen;

  TreeDeletes(Writer writer, Directory directory) {
    this.writer = writer;
    this.directory = directory;
    trees = directory.published().anomalies().hidden();
  }

  /**
   * A client's answer waits for the steps, so that it can use the name again. Its delete is saved
   * whatever becomes of them.
   */
  CompletableFuture<WriteResult> afterSteps(WriteJob job) {
    return job.result()
        .thenCompose(result ->
            result.saved()
                    && job.doomed() instanceof DoomedEntries doomed
                    && doomed.largeTop() != EntryId.NONE
                ? finish(job.options().command(), hidden -> hidden.op().id() == doomed.largeTop())
                    .thenApply(_ -> result)
                : job.result());
  }

  /**
   * For one thread at a time. It takes over the trees on which nothing was done since the last
   * call.
   */
  CompletableFuture<Void> takeOverStalled() {
    List<HiddenTrees.Hidden> stalled = trees.steps() == stepsLastSeen ? lastSeen : List.of();
    lastSeen = trees.unended();
    stepsLastSeen = trees.steps();
    return finish(Author.Command.NONE, stalled::contains);
  }

  private CompletableFuture<Void> finish(
      Author.Command command, Predicate<HiddenTrees.Hidden> wanted) {
    running.values().removeIf(CompletableFuture::isDone);
    return CompletableFuture.allOf(
        trees.unended().stream()
            .filter(wanted)
            .map(hidden -> running.computeIfAbsent(hidden, _ -> start(hidden, command)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The caller's rights were checked before the tree was hidden. */
  private CompletableFuture<WriteResult> start(HiddenTrees.Hidden hidden, Author.Command command) {
    WriteGuard author =
        new PermissiveGuard() {
          @Override
          public long author() {
            return hidden.op().author();
          }

          @Override
          public long proxy() {
            return hidden.op().proxy();
          }

          // The names were given up with the request, however late the step is.
          @Override
          public long version(@Nullable Entry current, long seen, long timeMillis) {
            return PermissiveGuard.super.version(current, seen, hidden.stamp().version());
          }
        };
    WriteJob job =
        new WriteJob(
            directory,
            writer.pauses(),
            new ParsedWrite.Delete(directory.base()),
            TREE.by(command),
            author);
    Objects.requireNonNull(job.doomed()).carryOut(hidden);
    writer.startAside(job);
    return job.result();
  }
}
