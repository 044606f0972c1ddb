package dev.ratchet.directory.write;

import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.model.ReplicaHandle;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Judges writes that may have waited through a stall. Their clients may have saved something newer
 * elsewhere, and no clock here knows which was sent first. So the server catches up, and refuses
 * those that would overwrite what another server has written since. Confined to the replica's
 * thread.
 */
final class LateWrites {
  /** A write that has dropped out is taken for another server's, which only costs a refusal. */
  private static final int OWN_WRITES_KEPT = 1 << 14;

  private final Pauses pauses;
  private final ReplicaHandle replica;
  private final long[] ownWrites = new long[OWN_WRITES_KEPT];
  private CompletableFuture<Boolean> catchUp = CompletableFuture.completedFuture(false);
  private long catchUpNanos;

  LateWrites(Pauses pauses, ReplicaHandle replica) {
    this.pauses = pauses;
    this.replica = replica;
  }

  /** Whether the write can be judged only after {@link #catchUp}. */
  boolean mustCatchUp(WriteJob job) {
    return stalledAgoMillis(job).isPresent()
        && (!catchUp.getNow(false) || pauses.stalledSince(catchUpNanos));
  }

  /** Completes on any thread, with whether this server shows what its site and the next held. */
  CompletableFuture<Boolean> catchUp() {
    if (!catchUp.getNow(true) || pauses.stalledSince(catchUpNanos)) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      catchUp = done;
      catchUpNanos = pauses.nanos();
      replica.refresh(_ -> {
        if (replica.isCurrent()) {
          done.complete(true);
        } else {
          replica.awaitCurrent(done::complete);
        }
      });
    }
    return catchUp;
  }

  /** Throws if the version that the write would overwrite may be a newer write's. */
  void requireNotOvertaken(WriteJob job, long seenVersion, long timeMillis) throws Refusal {
    OptionalLong ago = stalledAgoMillis(job);
    long mark = mark(job, seenVersion);
    if (ago.isPresent()
        && seenVersion > timeMillis - ago.getAsLong()
        && ownWrites[slot(mark)] != mark) {
      throw Requester.waitedThroughPause();
    }
  }

  void stamped(WriteJob job, long version) {
    long mark = mark(job, version);
    ownWrites[slot(mark)] = mark;
  }

  private OptionalLong stalledAgoMillis(WriteJob job) {
    OptionalLong earliest = job.options().requester().earliestNanos();
    return earliest.isPresent() ? pauses.stalledAgoMillis(earliest.getAsLong()) : earliest;
  }

  private static long mark(WriteJob job, long version) {
    return version << Integer.SIZE | Integer.toUnsignedLong(job.update().dn().hashCode());
  }

  private static int slot(long mark) {
    return Long.hashCode(mark) & (OWN_WRITES_KEPT - 1);
  }
}
