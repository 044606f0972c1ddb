package dev.ratchet.archive.restore;

import dev.ratchet.archive.wire.Heads;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Continues the journal of an unpacked backup, as a run of its own that never serves. */
final class Continuation {
  /** The journal keeps in memory what it has not written yet. */
  private static final long UNSYNCED_BYTES = 64 << 20;

  private final FileDisk disk;
  private final Ledger ledger;
  private final Heads heads;
  private final RunId run;
  private final long nowMillis = System.currentTimeMillis();
  private long unsyncedBytes;

  Continuation(FileDisk disk) {
    this.disk = disk;
    ledger = Ledger.open(disk);
    heads = new Heads(ledger.vector().headsSince(0));
    SecureRandom random = new SecureRandom();
    run = new RunId(random.nextLong(), random.nextLong());
    // The backup's run must end here, or its sessions would take these changes for its own.
    append(new PlainChanges(List.of()), run);
  }

  /** Whether the backup is of that timeline, and has those changes. */
  boolean begins(Timeline timeline, List<Position> lastChanges) {
    return Timeline.of(ledger).equals(timeline) && heads.hold(lastChanges);
  }

  Ledger ledger() {
    return ledger;
  }

  boolean holds(Change change) {
    return change.originUsn() <= heads.of(change.origin());
  }

  void add(@Nullable PackedChanges block) throws IOException {
    if (block != null && heads.take(block) instanceof PackedChanges fresh) {
      append(fresh, null);
      unsyncedBytes += fresh.packedBytes();
      if (unsyncedBytes > UNSYNCED_BYTES) {
        disk.journal().awaitSync();
        unsyncedBytes = 0;
      }
    }
  }

  /** Claims those of the pools that are still free, so that nobody ever gets them. */
  void finish(BitSet pools) {
    List<Integer> free = ledger.claims().lacking(pools, 0, Tuning.DEFAULT.poolCount());
    if (!free.isEmpty()) {
      Stamp stamp = new Stamp(0, nowMillis, run, ledger.lastUsn() + 1);
      append(
          new PlainChanges(List.of(new Change(stamp, 0, true, new Control.Claim(free).encode()))),
          null);
    }
    disk.journal().awaitSync();
  }

  private void append(ChangeBlock block, @Nullable RunId began) {
    Batch batch = new Batch(ledger.lastUsn(), nowMillis, block, List.of(), List.of(), began, null);
    ledger.replay(batch);
    disk.journal().append(batch);
  }
}
