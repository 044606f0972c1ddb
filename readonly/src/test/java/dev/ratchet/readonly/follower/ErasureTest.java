package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.readonly.link.HeldPassword;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ErasureTest {
  /** A new file would need free space. */
  @Test
  void itMakesNoNewFile(@TempDir Path place) throws IOException {
    try (ReadOnlyDirectory data = new ReadOnlyDirectory(place);
        Folder copy = data.stage()) {
      data.switchTo(copy);
      Vault vault = new Vault(data.file("passwords"));
      vault.take(
          List.of(new HeldPassword(7, 1, List.of(new byte[] {1}), List.of())), /* whole= */ true);
      List<Object> before = inodesIn(place);

      vault.erase();
      data.discardCopy();

      assertThat(inodesIn(place)).isEqualTo(before);
      assertThat(place.resolve("passwords")).isEmptyFile();
      assertThat(data.openCopy()).isEmpty();
    }
  }

  private static List<Object> inodesIn(Path place) throws IOException {
    return List.of(
        Files.getAttribute(place.resolve("passwords"), "unix:ino"),
        Files.getAttribute(place.resolve("read-only"), "unix:ino"));
  }
}
