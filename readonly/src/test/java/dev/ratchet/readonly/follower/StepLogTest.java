package dev.ratchet.readonly.follower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.disk.DamagedException;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StepLogTest {
  @TempDir Path folder;
  private byte[] twoSteps;

  @BeforeEach
  void write() throws IOException {
    RunId run = new RunId(1, 1);
    try (StepLog log = new StepLog(folder.resolve("steps"))) {
      for (long usn = 1; usn <= 2; usn++) {
        log.append(
            new StepLog.Step(
                List.of(),
                List.of(),
                LayerHead.EMPTY,
                List.of(),
                new Position(run, usn),
                new SessionToken(run, usn, 0)));
      }
    }
    twoSteps = Files.readAllBytes(folder.resolve("steps"));
  }

  private List<StepLog.Step> read(byte[] bytes) throws IOException {
    try (StepLog log = new StepLog(Files.write(folder.resolve("steps"), bytes))) {
      return log.read();
    }
  }

  @Test
  void aCutAnywhereLosesOnlyTheStepThatWasBeingWritten() throws IOException {
    for (int length = 0; length <= twoSteps.length; length++) {
      assertThat(read(Arrays.copyOf(twoSteps, length))).hasSize(2 * length / twoSteps.length);
    }
  }

  @Test
  void aWrongByteInAnEarlierStepIsDamage() {
    twoSteps[twoSteps.length / 4] ^= 1;
    assertThatThrownBy(() -> read(twoSteps)).isInstanceOf(DamagedException.class);
  }
}
