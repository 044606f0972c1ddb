package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ratchet.platform.PageCache;
import dev.ratchet.replication.record.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStateTest {
  private static final int CHANGES = 12_000;
  @TempDir Path place;

  @BeforeEach
  void fill() throws IOException {
    try (Rig rig = new Rig(place)) {
      while (rig.journal.lastUsn() < CHANGES) {
        rig.append(10, 10);
      }
      rig.disk.saveIdentity(Identity.founding());
      rig.disk.finish(new byte[] {1, 2});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theJournalGoesOnFromTheFrameAfterItsDamage(int segment) throws IOException {
    List<Path> segments = Rig.segments(place);
    assertThat(segments).hasSize(4);
    flip(segments.getFirst(), 9);
    flip(segments.get(segment), 100_000);
    long cut = keepSoundPart().soundAfterUsn();
    long segmentAfterUsn =
        Segment.named(place, "" + segments.get(segment).getFileName()).afterUsn();
    assertThat(cut - segmentAfterUsn).isBetween(300L, 350L);
    try (Rig rig = new Rig(place)) {
      assertThat(rig.disk.isCopy()).isFalse();
      assertThat(rig.journal.trimmedUsn()).isEqualTo(cut);
      rig.append(1, 10);
      assertThat(rig.journal.read(cut, CHANGES + 10, Integer.MAX_VALUE))
          .hasSize((int) (CHANGES + 10 - cut))
          .allMatch(
              change -> Arrays.equals(change.payload(), Rig.change(change.originUsn()).payload()));
      scrub(rig);
    }
  }

  @Test
  void aMissingSegmentIsAGapToo() throws IOException {
    Files.delete(Rig.segments(place).get(1));
    assertThat(keepSoundPart().hasGap()).isTrue();
    assertThat(Rig.segments(place.resolve("state-2"))).hasSize(2);
  }

  @Test
  void aMissingLastSegmentCutsTheJournalShort() throws IOException {
    assertThat(keepSoundPart().mayBeCutShort()).isFalse();
    try (DataDirectory data = new DataDirectory(place, "ours", Rig.LIMITS);
        Folder folder = data.current()) {
      Files.delete(Rig.segments(place.resolve("state-2")).getLast());
      assertThat(new DamagedState(folder, "bad", 0).mayBeCutShort()).isTrue();
    }
  }

  @Test
  void aServerThatHasLostItsIdentityStartsAsACopy() throws IOException {
    flip(place.resolve("state-1/identity"), 3);
    flip(place.resolve("state-1/journal/start"), 0);
    assertThatThrownBy(() -> new Rig(place)).isInstanceOf(DamagedException.class);
    assertThat(keepSoundPart().hasGap()).isFalse();
    try (Rig rig = new Rig(place)) {
      assertThat(rig.disk.isCopy()).isTrue();
      assertThat(rig.disk.identity().orElseThrow().isCloneAt("anywhere")).isTrue();
      assertThat(rig.journal.read(0, CHANGES, Integer.MAX_VALUE)).hasSize(CHANGES);
    }
  }

  @Test
  void theScrubRewritesSmallFilesAndReportsSegments() throws IOException {
    try (Rig rig = new Rig(place)) {
      for (String name : List.of("identity", "summary", "journal/start")) {
        flip(place.resolve("state-1").resolve(name), 0);
      }
      scrub(rig);
    }
    try (Rig rig = new Rig(place)) {
      assertThat(rig.disk.isCopy()).isFalse();
      assertThat(rig.disk.summary()).hasValue(new byte[] {1, 2});
      for (Path segment : Rig.segments(place)) {
        flip(segment, 5000);
        assertThatThrownBy(() -> scrub(rig)).hasMessageContaining("" + segment.getFileName());
        flip(segment, 5000);
      }
    }
  }

  @Test
  void theScrubReadsTheDiskAndNotThePageCache() throws IOException {
    try (Rig rig = new Rig(place)) {
      Path segment = Rig.segments(place).getFirst();
      PageCache.drop(segment);
      long before = bytesFromDisk();
      int length = Files.readAllBytes(segment).length;
      assumeTrue(bytesFromDisk() - before >= length, "the temporary files lie on a disk");
      scrub(rig);
      before = bytesFromDisk();
      scrub(rig);
      assertThat(bytesFromDisk() - before).isGreaterThanOrEqualTo(length);
    }
  }

  private static long bytesFromDisk() throws IOException {
    Path counters = Path.of("/proc/thread-self/io");
    return Files.exists(counters)
        ? Long.parseLong(Files.readString(counters).split("read_bytes: ", 2)[1].split("\n", 2)[0])
        : 0;
  }

  @Test
  void aDamagedStateStaysUntilACopyReplacesItAndIsThenSetAside() throws IOException {
    try (DataDirectory data = new DataDirectory(place, "ours", Rig.LIMITS)) {
      data.noteDamage("bad");
      data.stageEmpty().close();
    }
    try (DataDirectory data = new DataDirectory(place, "ours", Rig.LIMITS)) {
      assertThat(data.sweep()).isEmpty();
      assertThat(data.damage()).hasValue("bad");
      data.switchTo(data.open(data.stageEmpty(), JournalListener.NONE));
    }
    try (DataDirectory data = new DataDirectory(place, "ours", Rig.LIMITS)) {
      assertThat(data.damage()).isEmpty();
      assertThat(data.sweep().orElseThrow().resolve("summary")).exists();
    }
  }

  private DamagedState keepSoundPart() throws IOException {
    try (DataDirectory data = new DataDirectory(place, "ours", Rig.LIMITS);
        Folder folder = data.current()) {
      data.noteDamage("bad");
      DamagedState state = new DamagedState(folder, "bad", CHANGES);
      data.switchToSoundPart(
          data.stageSoundPart(state, state.summary(), _ -> {}, JournalListener.NONE));
      return state;
    }
  }

  private static void scrub(Rig rig) throws IOException {
    for (FileCheck check : rig.disk.checks()) {
      check.run();
    }
  }

  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 1;
    file.toFile().setWritable(true);
    Files.write(file, bytes);
  }
}
