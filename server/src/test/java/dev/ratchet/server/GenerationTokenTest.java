package dev.ratchet.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GenerationTokenTest {
  @TempDir Path home;

  @Test
  void aFileIsComparedWholeAndMayBeReplacedByRename() throws Exception {
    Path file = Files.writeString(home.resolve("generation"), "x".repeat(500) + 1);
    GenerationToken token = GenerationToken.of(List.of("file:" + file));
    byte[] first = token.read();
    assertThat(token.is(first)).isTrue();
    Files.move(Files.writeString(home.resolve("next"), "x".repeat(500) + 2), file, ATOMIC_MOVE);
    assertThat(token.is(first)).isFalse();
    byte[] second = token.read();
    Files.delete(file);
    assertThat(token.is(second)).isFalse();
    assertThatThrownBy(token::checkReadable).hasMessageContaining("the host must write this file");
  }

  @Test
  void qemusBlobCountsOnlyForItsSixteenBytes() throws Exception {
    byte[] blob = new byte[4096];
    Path file = Files.write(home.resolve("raw"), blob);
    GenerationToken token = new GenerationToken(List.of(new GenerationToken.Qemu(file)));
    byte[] first = token.read();
    blob[39] = blob[56] = 1;
    Files.write(file, blob);
    assertThat(token.is(first)).isTrue();
    blob[55] = 1;
    Files.write(file, blob);
    assertThat(token.is(first)).isFalse();
    assertThat(token.outlastsBoot()).isTrue();
  }

  @Test
  void vmClockWithoutACounterSignalsByItsDisruptionMarker() throws Exception {
    byte[] page = new byte[4096];
    Path file = Files.write(home.resolve("vmclock0"), page);
    GenerationToken token = new GenerationToken(List.of(new GenerationToken.VmClock(file)));
    byte[] first = token.read();
    page[12] = 2; // The sequence count.
    Files.write(file, page);
    assertThat(token.is(first)).isTrue();
    page[16] = 1;
    Files.write(file, page);
    assertThat(token.is(first)).isFalse();
  }

  @Test
  void vmClockSignalsAChangeButCannotVouchForAStart() throws Exception {
    byte[] page = new byte[4096];
    Path file = Files.write(home.resolve("vmclock0"), page);
    GenerationToken token = new GenerationToken(List.of(new GenerationToken.VmClock(file)));
    page[25] = 1;
    Files.write(file, page);
    byte[] first = token.read();
    page[16] = 9; // A live migration.
    Files.write(file, page);
    assertThat(token.is(first)).isTrue();
    page[104] = 1;
    Files.write(file, page);
    assertThat(token.is(first)).isFalse();
    assertThat(token.outlastsBoot()).isFalse();
  }
}
