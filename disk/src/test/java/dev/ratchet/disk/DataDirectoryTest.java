package dev.ratchet.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.replication.record.Identity;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataDirectoryTest {
  @TempDir Path scratch;

  private Path founded(String name, int changes) throws Exception {
    Path place = scratch.resolve(name);
    try (Rig rig = new Rig(place).append(changes / 10, 10)) {
      rig.disk.saveIdentity(Identity.founding());
      rig.disk.saveSummary(new byte[] {1, 2});
      CountDownLatch saved = new CountDownLatch(1);
      rig.journal.later(saved::countDown);
      saved.await();
    }
    return place;
  }

  @Test
  void tellsACopyFromARestart() throws Exception {
    Path place = founded("data", 10);
    DurableFiles.copyTree(place, scratch.resolve("copy"));
    try (Rig original = new Rig(place);
        Rig copy = new Rig(scratch.resolve("copy"))) {
      assertThat(original.disk.isCopy()).isFalse();
      assertThat(copy.disk.isCopy()).isTrue();
      copy.disk.saveIdentity(Identity.founding());
    }
    try (Rig copy = new Rig(scratch.resolve("copy"))) {
      assertThat(copy.disk.isCopy()).isFalse();
      assertThat(copy.disk.summary()).hasValue(new byte[] {1, 2});
    }
  }

  @Test
  void aCopyOfARestoredBackupIsNoRestore() throws Exception {
    Path place = Files.createDirectory(scratch.resolve("restored"));
    DataDirectory.restore(DataDirectory.stateIn(founded("backup", 10)), place);
    DurableFiles.copyTree(place, scratch.resolve("copy"));
    try (Rig original = new Rig(place);
        Rig copy = new Rig(scratch.resolve("copy"))) {
      assertThat(original.disk.isRestored()).isTrue();
      assertThat(copy.disk.isRestored()).isFalse();
    }
  }

  @Test
  void anEmptyDiskKeepsItsFirstAddress() throws Exception {
    for (String address : List.of("ldap1:7389", "ldap2:7389")) {
      try (Rig rig = new Rig(scratch.resolve("empty"))) {
        assertThat(rig.disk.firstAddress(address)).isEqualTo("ldap1:7389");
      }
    }
  }

  @Test
  void refusesAnotherClusterANewerFormatAndASecondServer() throws Exception {
    Path place = founded("data", 10);
    Files.delete(place.resolve("lock"));
    assertThatThrownBy(() -> new DataDirectory(place, "theirs", Rig.LIMITS))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("another cluster ours", "theirs");
    assertThat(DurableFiles.names(place)).containsExactly("state-1");
    try (Rig _ = new Rig(place)) {
      assertThatThrownBy(() -> new Rig(place)).hasMessageContaining("another server is using");
    }
    Files.writeString(place.resolve("state-1/cluster"), "format 2\n");
    assertThatThrownBy(() -> new Rig(place)).hasMessageContaining("install the newer Ratchet");
  }

  @Test
  void anOldRunCannotTouchASwappedDirectory() throws Exception {
    Path snapshot = founded("snapshot", 10);
    Path place = founded("data", 20);
    try (Rig rig = new Rig(place)) {
      assertThat(rig.disk.isInPlace()).isTrue();
      Files.move(place, scratch.resolve("old"));
      DurableFiles.copyTree(snapshot, place);
      long bytes = DurableFiles.treeBytes(place);
      rig.append(1000, 10).disk.saveSummary(new byte[99]);
      Files.createDirectory(rig.disk.entries());
      assertThat(rig.disk.isInPlace()).isFalse();
      assertThat(DurableFiles.treeBytes(place)).isEqualTo(bytes);
      assertThat(place.resolve("state-1/entries")).doesNotExist();
    }
  }

  @Test
  void aStagedCopyCountsOnlyOnceSwitchedTo() throws Exception {
    Path place = founded("data", 10);
    try (Rig source = new Rig(founded("source", 10_000))) {
      for (boolean switching : new boolean[] {false, true}) {
        try (Rig rig = new Rig(place)) {
          assertThat(rig.journal.lastUsn()).isEqualTo(10);
          Folder checkpoint = source.data.checkpoint(source.disk, _ -> {}, false);
          Folder staged = rig.data.stage();
          DurableFiles.copyTree(checkpoint.path(), staged.path());
          checkpoint.delete();
          FileDisk copy = rig.data.open(staged, rig);
          assertThat(copy.identity()).isEmpty();
          copy.journal().append(Rig.batch(10_000, 1));
          copy.saveIdentity(Identity.founding());
          if (switching) {
            rig.data.switchTo(copy);
          } else {
            copy.close();
          }
        }
      }
    }
    try (Rig rig = new Rig(place)) {
      assertThat(rig.journal.lastUsn()).isEqualTo(10_001);
      assertThat(rig.disk.isCopy()).isFalse();
      assertThat(rig.disk.summary()).isPresent();
    }
  }

  @Test
  void aCopysSegmentsAreCheckedAsTheyPass() throws Exception {
    try (Rig source = new Rig(founded("source", 10_000))) {
      source.journal.append(Rig.batch(10_000, 30_000));
      Folder checkpoint = source.data.checkpoint(source.disk, _ -> {}, false);
      Path journal = checkpoint.path().resolve(FileDisk.JOURNAL);
      int longest = 0;
      for (String name : DurableFiles.names(journal)) {
        Path file = journal.resolve(name);
        byte[] bytes = Files.readAllBytes(file);
        pass(file, bytes);
        if (name.endsWith(Segment.SUFFIX) && bytes.length > 0) {
          longest = Math.max(longest, bytes.length);
          assertThatThrownBy(() -> pass(file, Arrays.copyOf(bytes, bytes.length - 1)))
              .isInstanceOf(DamagedException.class);
          bytes[bytes.length / 2]++;
          assertThatThrownBy(() -> pass(file, bytes)).isInstanceOf(DamagedException.class);
        }
      }
      assertThat(longest).isGreaterThan(256 << 10);
      checkpoint.delete();
    }
  }

  private static void pass(Path file, byte[] bytes) {
    Consumer<ByteBuffer> check = DataDirectory.checkOf(file, bytes.length);
    for (int at = 0; at < bytes.length; at += 5000) {
      check.accept(ByteBuffer.wrap(bytes, at, Math.min(5000, bytes.length - at)));
    }
  }

  @Test
  void aBackupKeepsWhatIsTrimmedWhileItIsTaken() throws Exception {
    Path backup = scratch.resolve("backup");
    try (Rig rig = new Rig(founded("data", 10_000))) {
      Folder checkpoint =
          rig.data.checkpoint(
              rig.disk,
              _ -> rig.journal.trim(rig.journal.trimPoint(Long.MAX_VALUE, Long.MAX_VALUE, 9000)),
              true);
      assertThat(rig.journal.trimmedUsn()).isPositive();
      DataDirectory.backUp(checkpoint, backup);
      checkpoint.delete();
    }
    try (Rig rig = new Rig(backup)) {
      assertThat(rig.disk.isCopy()).isTrue();
      assertThat(rig.journal.read(0, 10_000, Integer.MAX_VALUE)).hasSize(10_000);
    }
  }
}
