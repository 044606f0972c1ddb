package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Versions;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has {@link LateWrites} judge the writes that leave for the owner, which knows nothing of this
 * server's stalls. Safe for any thread.
 */
public final class Departures {
  private final Directory directory;
  private final ReplicaHandle replica;
  private final Pauses pauses;
  private final LateWrites lateWrites;
  private final Predicate<AttributeType> secret;

  Departures(
      Directory directory,
      ReplicaHandle replica,
      Pauses pauses,
      LateWrites lateWrites,
      Predicate<AttributeType> secret) {
    this.secret = secret;
    this.directory = directory;
    this.replica = replica;
    this.pauses = pauses;
    this.lateWrites = lateWrites;
  }

  /**
   * What the owner must announce for a write. It reads the write's entry, and first catches up if
   * that has yet to come here.
   */
  public CompletableFuture<List<WriteNotice>> notices(
      ParsedWrite update, WriteOptions options, Executor reading) {
    WriteJob job = new WriteJob(directory, pauses, update, options.needingOwner(), WriteGuard.NONE);
    if (!job.hasCondition()
        || !(update instanceof ParsedWrite.Modify || update instanceof ParsedWrite.Rename)) {
      return CompletableFuture.completedFuture(List.of());
    } else if (directory.get(update.dn()) != null) {
      return CompletableFuture.completedFuture(notices(job));
    }
    CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    replica.catchUp(_ -> {
      if (replica.isCurrent()) {
        caughtUp.complete(true);
      } else {
        replica.awaitCurrent(caughtUp::complete);
      }
    });
    return caughtUp.thenApplyAsync(_ -> notices(job), reading);
  }

  private List<WriteNotice> notices(WriteJob job) {
    // The owner works the date out again, and may round it up.
    long date = replica.timeMillis() - job.waitedMillis() + 1;
    if (!(directory.get(job.update().dn()) instanceof Entry entry)) {
      return List.of();
    }
    return job.update() instanceof ParsedWrite.Rename
        ? List.of(new WriteNotice(Cells.name(entry.id()), date))
        : Condition.of(job, secret).notices(entry, job.update().mods(), date);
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
    WriteJob job = new WriteJob(directory, pauses, update, options, WriteGuard.NONE);
    long early = Math.max(0, Versions.GIVING_UP_MILLIS - job.waitedMillis());
    return CompletableFuture.supplyAsync(
            () -> new Rivalry(directory).outline(update, options.treeDelete()),
            task -> pauses.after(early, () -> reading.execute(task)))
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
