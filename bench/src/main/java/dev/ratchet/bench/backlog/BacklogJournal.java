package dev.ratchet.bench.backlog;

import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.FileJournal;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.PackedChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Appends a backlog to a stopped server's journal, as if servers that have since gone made it. */
public final class BacklogJournal {
  /** A packed block's worth, in this mix. */
  private static final int BLOCK_CHANGES = 1150;

  private static final int BLOCKS_A_SYNC = 256;

  /** Far above the pools that a lab claims. The journal's length keeps two backlogs apart. */
  private static final long FIRST_RID = 3_000_000_000L;

  private final Hospital hospital;
  private final Backlog backlog;
  private final BacklogWrites writes;
  private final StoredHospital stored;
  private final BacklogPast past;
  private final long firstRid;

  private BacklogJournal(Hospital hospital, Backlog backlog, StoredHospital stored, long afterUsn) {
    this.hospital = hospital;
    this.backlog = backlog;
    this.stored = stored;

    writes = new BacklogWrites(hospital, backlog);
    firstRid = FIRST_RID + afterUsn;
    past = new BacklogPast(hospital, backlog, writes);
  }

  public static void append(Path data, Hospital hospital, Backlog backlog) throws IOException {
    if (!DataDirectory.isUsed(data)) {
      throw new IllegalArgumentException(data + " is not a server's data directory");
    }
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      StoredHospital stored = StoredHospital.read(disk.entries(), hospital);
      FileJournal journal = disk.journal();
      new BacklogJournal(hospital, backlog, stored, journal.lastUsn()).appendTo(journal);
    }
  }

  private void appendTo(FileJournal journal) {
    long blocks = Math.ceilDiv(backlog.changes(), BLOCK_CHANGES);
    for (long first = 0; first < blocks; first += BLOCKS_A_SYNC) {
      List<ChangeBlock> made =
          LongStream.range(first, Math.min(blocks, first + BLOCKS_A_SYNC))
              .parallel()
              .mapToObj(block -> block(block * BLOCK_CHANGES))
              .toList();
      journal.awaitSync();
      journal.applied(journal.lastUsn());
      for (ChangeBlock block : made) {
        long now = System.currentTimeMillis();
        journal.append(new Batch(journal.lastUsn(), now, block, List.of(), List.of(), null, null));
      }
    }
    journal.awaitSync();
  }

  private ChangeBlock block(long first) {
    BacklogPayloads payloads = new BacklogPayloads(hospital, stored, writes, past, firstRid);
    long[] lastUsns = past.lastUsnsBefore(first);
    List<Change> changes = new ArrayList<>(BLOCK_CHANGES);
    for (long index = first; index < Math.min(backlog.changes(), first + BLOCK_CHANGES); index++) {
      BacklogWrites.Write write = writes.at(index);
      int writer = BacklogPast.writerOf(write);
      Stamp stamp = past.stampOf(write);
      changes.add(new Change(stamp, lastUsns[writer], false, payloads.of(write, stamp)));
      lastUsns[writer] = stamp.originUsn();
    }
    return PackedChanges.of(changes);
  }
}
