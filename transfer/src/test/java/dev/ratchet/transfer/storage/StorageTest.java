package dev.ratchet.transfer.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.store.StoreSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
  @Test
  @Timeout(30)
  void anOpeningThatFailsStillFreesAbandonedCopies(@TempDir Path place) throws Exception {
    try (DataDirectory data = new DataDirectory(place, "ours", DiskLimits.of(Long.MAX_VALUE, 0))) {
      try (Folder state = data.current()) {
        Files.delete(state.path().resolve("cluster"));
      }
      Path copy = Files.createDirectory(place.resolve("tmp-copy"));
      assertThatThrownBy(
              () -> Storage.open(data, StoreSettings.forMemory(32 << 20), JournalListener.NONE))
          .hasMessageContaining("cluster");
      while (Files.exists(copy)) {
        Thread.sleep(5);
      }
    }
  }
}
