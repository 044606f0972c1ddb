package dev.ratchet.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Write;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Has {@link LateWrites} judge the writes that leave for the owner, which knows nothing of this
 * server's stalls. Safe for any thread.
 */
public final class Departures {
  private final Directory directory;
  private final ReplicaHandle replica;
  private final LateWrites lateWrites;

  Departures(Directory directory, ReplicaHandle replica, LateWrites lateWrites) {
    this.directory = directory;
    this.replica = replica;
    this.lateWrites = lateWrites;
  }

  /** A new {@link Requester#forwardId} for a write that leaves now. */
  public long forwardId(Requester requester) {
    return lateWrites.forwardIds.issue(requester.connection());
  }

  /**
   * Completes with whether a write that has waited through a stall is proven to have no rival. It
   * first waits until any later rival is newer by its date, which the owner can tell.
   */
  public CompletableFuture<Boolean> mayLeave(
      ParsedWrite update, WriteOptions options, Executor reading) {
    WriteJob job = new WriteJob(directory, update, options, WriteGuard.NONE);
    long early = Math.max(0, Pauses.GIVING_UP_MILLIS - job.waitedMillis());
    return CompletableFuture.supplyAsync(
            () -> new Rivalry(directory).outline(update, options.treeDelete()),
            CompletableFuture.delayedExecutor(early, MILLISECONDS, reading))
        .thenCompose(outline -> {
          Judgement judgement = new Judgement(job, outline);
          replica.submit(judgement);
          return judgement.cleared;
        });
  }

  /** It takes a turn among the writes, and writes nothing. */
  private final class Judgement implements Write {
    final CompletableFuture<Boolean> cleared = new CompletableFuture<>();
    private final WriteJob job;
    private final Rivalry.Outline outline;
    private @Nullable CompletableFuture<?> catchUp;
    private boolean unrivalled;

    Judgement(WriteJob job, Rivalry.Outline outline) {
      this.job = job;
      this.outline = outline;
    }

    @Override
    public Verdict check(Draft draft) {
      catchUp = lateWrites.catchUpFor(job, draft.usn() - 1);
      unrivalled = catchUp == null && lateWrites.letsLeave(job, outline, draft.usn());
      return new Verdict.Refuse(0);
    }

    @Override
    public void finish(Outcome outcome) {
      if (outcome == Outcome.REFUSED && catchUp != null && job.mayTryAgain()) {
        var _ = catchUp.thenRun(() -> replica.submit(this));
      } else {
        cleared.complete(outcome == Outcome.REFUSED && unrivalled);
      }
    }
  }
}
