package dev.ratchet.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.archive.folder.Start;
import dev.ratchet.model.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A folder that 0.8.0 wrote beside a {@link MockCluster}, which saved three writes. */
class SixthFormatTest extends ArchiveRig {
  /** While an answer from the other site was late. */
  private static final long FIRST = MockCluster.START + 2514;

  /** By a cut-off site, which was then removed and readmitted. */
  private static final long SECOND = MockCluster.START + 4518;

  /** A reopen then lost it. */
  private static final long THIRD = MockCluster.START + 7526;

  @BeforeEach
  void unpack() throws IOException {
    crash();
    path = Files.createDirectory(scratch.resolve("old"));
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("/format-6.zip"))) {
      while (zip.getNextEntry() instanceof ZipEntry file) {
        Files.copy(zip, path.resolve(file.getName()));
      }
    }
    open();
  }

  private List<Long> datesUntil(long millis) throws IOException {
    return restore(millis).writes().stream().map(Stamp::timeMillis).toList();
  }

  @Test
  void itsMomentsAreExactAndItsLossIsTold() throws IOException {
    assertThat(datesUntil(FIRST)).isEmpty();
    assertThat(datesUntil(SECOND + 1)).containsOnly(FIRST, SECOND);
    assertThat(restore(SECOND + 1).warnings()).anyMatch(line -> line.contains("site1"));
    assertThat(datesUntil(THIRD + 1)).containsOnly(FIRST, SECOND, THIRD);
    assertThatThrownBy(() -> restore(null)).hasMessageContaining("lost saved writes");
  }

  @Test
  void theArchiveGoesOnFromItWithANewBackup() throws IOException {
    assertThat(recording.flaw()).isEmpty();
    recording.followKey();
    assertThat(recording.started().start().cause()).isEqualTo(Start.Cause.NEW_KEY);
    assertThat(datesUntil(THIRD)).containsOnly(FIRST, SECOND);
  }
}
