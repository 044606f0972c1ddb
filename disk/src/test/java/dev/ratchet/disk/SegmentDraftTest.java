package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.PackedChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentDraftTest {
  private static final int BEFORE = 1000;
  private static final int BLOCKS = 5;
  private static final int SIZE = 300;
  private static final long MILLIS = 1_800_000_000_000L;

  @TempDir Path place;

  /** A guess of 5 has a shorter number than the true USN, and so shorter frames. */
  @ParameterizedTest
  @CsvSource({"900, 5, 2", "5, 5, 1", "900, 3, 1", "900, 0, 1"})
  void theJournalIsWholeWhetherOrNotItsDraftFits(long guess, int appended, int segments)
      throws IOException {
    List<PackedChanges> blocks = new ArrayList<>();
    List<Batch> batches = new ArrayList<>();
    for (long usn = BEFORE; blocks.size() < BLOCKS; usn += SIZE) {
      blocks.add(PackedChanges.of(Rig.batch(usn, SIZE).changes()));
      batches.add(new Batch(usn, MILLIS + 7, blocks.getLast(), List.of(), List.of(), null, null));
    }
    long end = BEFORE + (long) appended * SIZE + 10;
    try (Rig rig = new Rig(place).append(1, BEFORE)) {
      rig.journal.draft(blocks, guess, MILLIS).join();
      List<Batch> all = new ArrayList<>(batches.subList(0, appended));
      all.add(Rig.batch(end - 10, 10));
      rig.journal.appendAll(all);
      rig.journal.awaitSync();
      rig.journal.dropDraft(blocks.getFirst());
      rig.awaitChores();
      assertWhole(rig, end);
      assertThat(Rig.segments(place)).hasSize(segments);
      assertThat(drafts()).isEmpty();
      rig.journal.draft(blocks, guess, MILLIS).join();
    }
    try (Rig rig = new Rig(place)) {
      assertWhole(rig, end);
      assertThat(drafts()).isEmpty();
    }
  }

  private static void assertWhole(Rig rig, long end) {
    assertThat(rig.journal.lastUsn()).isEqualTo(end);
    for (long usn = 0; usn < end; ) {
      List<Change> changes = rig.journal.read(usn, end, Integer.MAX_VALUE);
      Rig.check(changes, usn);
      usn += changes.size();
    }
    assertThat(rig.failures).isEmpty();
  }

  private List<Path> drafts() throws IOException {
    try (Stream<Path> files = Files.walk(place)) {
      return files.filter(file -> file.getFileName().toString().startsWith("draft")).toList();
    }
  }
}
