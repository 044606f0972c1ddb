package dev.ratchet.server;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.migrate.OldTreeDeletes;
import dev.ratchet.model.Format;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.server.config.ConfigException;

/** Refuses the one kind of old disk that only an earlier release can take further. */
final class OldData {
  private OldData() {}

  /** {@code format} is the disk's. */
  static void requireUsable(int format, Directory directory, Journal journal) {
    if (format >= Format.FIFTH) {
      return;
    }
    OldTreeDeletes deletes = new OldTreeDeletes(directory.published());
    long applied = directory.appliedUsn();
    journal.replay(
        applied + 1,
        batch -> {
          if (batch.block() instanceof PlainChanges || batch.block() instanceof PackedChanges) {
            batch.block().changes().stream()
                .skip(Math.max(0, applied - batch.afterUsn()))
                .forEach(deletes::journaled);
          }
        });
    if (deletes.anyUnfinished()) {
      throw new ConfigException(
          "this disk is from before 0.7.0, and was in the middle of a large tree delete. Let the release that wrote it finish the delete, and then upgrade. If other servers are upgraded already, empty this data directory instead.");
    }
  }
}
