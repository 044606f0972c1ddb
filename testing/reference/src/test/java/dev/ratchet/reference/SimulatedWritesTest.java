package dev.ratchet.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.reference.server.Founding;
import dev.ratchet.reference.simulated.SimulatedSeed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real write path under the simulator's owner, leases and faults: see docs/model.md. */
@Execution(ExecutionMode.CONCURRENT)
class SimulatedWritesTest {
  private static final int FIXED_SEEDS = 24;

  private static Founding founding;

  @TempDir Path folder;

  @BeforeAll
  static void found(@TempDir Path scratch) throws IOException {
    founding = new Founding(scratch);
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", first == 0 ? FIXED_SEEDS : 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theClusterShowsWhatItsClientsHeard(long seed) throws IOException {
    assertThat(run(seed)).isNotEmpty();
  }

  private List<String> run(long seed) throws IOException {
    try (var simulated =
        new SimulatedSeed(seed, founding, Files.createTempDirectory(folder, "run"))) {
      return simulated.run();
    } catch (RuntimeException e) {
      throw new AssertionError("-Dseed=" + seed + " fails: " + e.getMessage(), e);
    }
  }
}
