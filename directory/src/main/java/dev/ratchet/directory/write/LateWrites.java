package dev.ratchet.directory.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Dn;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Judges writes that may have waited through a stall. Their clients may have saved something newer
 * elsewhere, and no clock here knows which was sent first. So the server catches up, and refuses
 * those that would overwrite what has been written since, unless this server had taken that first.
 * Confined to the replica's thread.
 */
final class LateWrites {
  /** A write that has dropped out is taken for another server's, which only costs a refusal. */
  private static final int OWN_WRITES_KEPT = 1 << 14;

  private final Pauses pauses;
  private final ReplicaHandle replica;
  private final Directory directory;
  private final long[] ownWrites = new long[OWN_WRITES_KEPT];

  /** When the server took each of those writes. */
  private final long[] ownWriteNanos = new long[OWN_WRITES_KEPT];

  private CompletableFuture<Boolean> catchUp = CompletableFuture.completedFuture(false);
  private long catchUpNanos;

  LateWrites(Pauses pauses, ReplicaHandle replica, Directory directory) {
    this.directory = directory;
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

  /** Throws if anything that the write would overwrite may be a newer write's. */
  void requireNotOvertaken(WriteJob job, Plan plan, long timeMillis) throws Refusal {
    OptionalLong ago = stalledAgoMillis(job);
    if (ago.isPresent()
        && overwritten(job, plan)
            .anyMatch(
                version -> version > timeMillis - ago.getAsLong() && !cameBefore(version, job))) {
      throw Requester.waitedThroughPause();
    }
  }

  /** The highest version alone will not do, since an earlier late write may have raised it. */
  private LongStream overwritten(WriteJob job, Plan plan) {
    LongStream.Builder versions = LongStream.builder().add(plan.seenVersion());
    Dn dn = job.update().dn();
    if (plan.before() instanceof Entry entry) {
      job.update().mods().forEach(mod -> versions.add(entry.version(mod.attr().name())));
    } else if (directory.get(dn.parent()) instanceof Entry parent) {
      FormerNames names = new FormerNames(directory.published().store());
      versions.add(names.lastVersion(parent.id(), dn.rdn().normalized()));
    }
    return versions.build();
  }

  private boolean cameBefore(long version, WriteJob job) {
    long mark = mark(job, version);
    return ownWrites[slot(mark)] == mark && ownWriteNanos[slot(mark)] - job.takenNanos() <= 0;
  }

  void stamped(WriteJob job, long version) {
    long mark = mark(job, version);
    ownWrites[slot(mark)] = mark;
    ownWriteNanos[slot(mark)] = job.takenNanos();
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
