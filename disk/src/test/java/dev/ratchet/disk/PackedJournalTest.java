package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.BatchPacker;
import dev.ratchet.replication.record.PackedChanges;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PackedJournalTest {
  private static final int CHANGES = 20_000;

  @TempDir Path place;

  @Test
  void packsFullSegmentsAndStillReadsSkipsAndTrims() throws Exception {
    writePacked();
    try (Rig rig = new Rig(place)) {
      assertThat(Rig.segments(place).getFirst().toFile().length())
          .isLessThan(Rig.LIMITS.segmentBytes() / 4);
      assertThat(readAll(rig)).isGreaterThan(CHANGES / 2);
      assertThat(rig.journal.skip(77, _ -> CHANGES)).isEqualTo(CHANGES);
      long third = Segment.named(place, "" + Rig.segments(place).get(2).getFileName()).afterUsn();
      assertThat(rig.journal.skip(0, _ -> third + 5)).isEqualTo(third);
      for (FileCheck check : rig.disk.checks()) {
        check.run();
      }
      long point = rig.journal.trimPoint(12_000, Long.MAX_VALUE, CHANGES);
      assertThat(point).isBetween(5_000L, 12_000L);
      assertThat(rig.journal.maxima(point)).containsEntry(Rig.origin(point), point);
    }
  }

  @Test
  void leavesASegmentOfLargeChangesAsItIs() throws Exception {
    try (Rig rig = new Rig(place)) {
      rig.journal.allowPacking();
      for (long usn = 1; usn <= 12; usn++) {
        Change small = Rig.change(usn);
        Change large = new Change(small.stamp(), small.previousUsn(), false, new byte[200 << 10]);
        rig.journal.append(new Batch(usn - 1, usn, List.of(large), List.of(), List.of(), null));
        rig.journal.awaitSync();
      }
      rig.awaitChores();
      assertThat(Rig.segments(place)).hasSizeGreaterThan(1);
      assertThat(rig.journal.packedAfter(0)).isNull();
    }
  }

  @Test
  void packsNothingThatAnOlderVersionMayHaveToRead() throws Exception {
    try (Rig rig = new Rig(place).append(CHANGES / 10, 10)) {
      rig.awaitChores();
      assertThat(readAll(rig)).isZero();
    }
  }

  @Test
  void readsBlocksAndPlainBatchesAtOnceAndWhileTheyArePacked() throws Exception {
    Random random = new Random(1);
    for (int opening = 0; opening < 3; opening++) {
      try (Rig rig = new Rig(place)) {
        rig.journal.allowPacking();
        for (int i = 0; i < 200; i++) {
          Batch plain = Rig.batch(rig.journal.lastUsn(), 1 + random.nextInt(100));
          rig.journal.append(
              random.nextInt(3) > 0 ? plain : BatchPacker.pack(List.of(plain)).getFirst());
          for (long after : List.of(plain.afterUsn(), random.nextLong(plain.lastUsn()))) {
            Rig.check(rig.journal.read(after, plain.lastUsn(), 50_000), after);
          }
        }
        assertThat(readAll(rig)).isPositive();
        rig.journal.awaitSync();
      }
    }
  }

  @Test
  void aCrashWhilePackingLeavesOneFileForEachSegment(@TempDir Path unpacked) throws Exception {
    writePacked();
    // The same batches, so the same offsets.
    new Rig(unpacked).append(CHANGES / 10, 10).close();
    List<Path> packed = Rig.segments(place);
    Path directory = packed.getFirst().resolveSibling("");
    Path original = Rig.segments(unpacked).getFirst();
    Files.copy(original, directory.resolve(original.getFileName()));
    Path unfinished = Files.writeString(directory.resolve("9-9-9.log.new"), "torn");
    assertThat(new SoundJournal(directory).isIntact()).isTrue();
    try (Rig rig = new Rig(place)) {
      assertThat(readAll(rig)).isPositive();
    }
    assertThat(Rig.segments(place)).isEqualTo(packed);
    assertThat(unfinished).doesNotExist();
  }

  @Test
  void findsDamageInAPackedSegmentAndKeepsWhatFollows(@TempDir Path copy) throws Exception {
    writePacked();
    Path segment = Rig.segments(place).get(1);
    long afterUsn = Segment.named(place, "" + segment.getFileName()).afterUsn();
    Rig.flip(segment, 200);
    try (Rig rig = new Rig(place)) {
      assertThatThrownBy(() -> rig.journal.packedAfter(afterUsn))
          .isInstanceOf(DamagedException.class);
    }
    SoundJournal sound = new SoundJournal(segment.resolveSibling(""));
    assertThat(sound.afterUsn()).isBetween(afterUsn + 1, afterUsn + 1000);
    sound.copyTo(copy.resolve("journal"));
    FileJournal rest = new FileJournal(copy.resolve("journal"), Rig.LIMITS, JournalListener.NONE);
    try {
      assertThat(rest.lastUsn()).isEqualTo(CHANGES);
      Rig.check(rest.read(sound.afterUsn(), CHANGES, 50_000), sound.afterUsn());
    } finally {
      rest.close();
    }
  }

  @Test
  void reportsAShortenedPackedSegmentAtTheStart() throws Exception {
    writePacked();
    Path segment = Rig.segments(place).getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    Files.delete(segment);
    Files.write(segment, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> new Rig(place)).isInstanceOf(DamagedException.class);
  }

  @Test
  void aBlockUnpacksToTheSameChangesOrIsRefused() {
    List<Change> changes = new ArrayList<>(Rig.batch(40, 300).changes());
    Change control = new Change(new Stamp(0, 5, new RunId(1, 2), 90), 17, true, new byte[] {3, 0});
    changes.add(100, control);
    Random random = new Random(1);
    for (int usn = 1; usn <= 300; usn++) {
      // Enough of two lengths for tables, and some that are too long for one.
      byte[] payload = new byte[List.of(0, 37, 5000).get(usn % 3)];
      random.nextBytes(payload);
      changes.add(new Change(new Stamp(-usn, usn, new RunId(3, 4), usn), usn - 1, false, payload));
    }
    ByteWriter out = new ByteWriter();
    PackedChanges.of(changes).write(out);
    PackedChanges block = PackedChanges.read(new ByteReader(out.toArray()));
    assertThat(block.changes()).usingRecursiveComparison().isEqualTo(changes);
    assertThat(block.controls()).usingRecursiveComparison().isEqualTo(List.of(control));
    assertThat(block.spans()).contains(new PackedChanges.Span(control.origin(), 17, 90, 0));

    byte[] cut = out.toArray();
    Arrays.fill(cut, cut.length - block.packedBytes() + 8, cut.length, (byte) 0);
    assertThatThrownBy(() -> PackedChanges.read(new ByteReader(cut)).changes())
        .isInstanceOf(MalformedException.class);
  }

  private void writePacked() throws Exception {
    try (Rig rig = new Rig(place)) {
      rig.journal.allowPacking();
      rig.append(CHANGES / 10, 10).awaitChores();
    }
  }

  /** Checks every change, and returns how many came in packed blocks. */
  private static long readAll(Rig rig) {
    long packed = 0;
    for (long usn = 0; usn < rig.journal.lastUsn(); ) {
      PackedChanges block = rig.journal.packedAfter(usn);
      List<Change> changes =
          block != null ? block.changes() : rig.journal.read(usn, rig.journal.lastUsn(), 50_000);
      Rig.check(changes, usn);
      usn += changes.size();
      packed += block != null ? block.count() : 0;
    }
    return packed;
  }
}
