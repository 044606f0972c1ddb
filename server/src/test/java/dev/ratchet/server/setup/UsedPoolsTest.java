package dev.ratchet.server.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.port.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsedPoolsTest {
  private static final UUID CLUSTER = new UUID(1, 2);

  @TempDir Path credentials;

  /** Each write is that of a new process. */
  private BitSet afterNoting(int from, int until) throws IOException {
    new UsedPools(credentials, CLUSTER).write(pools(from, until));
    return new UsedPools(credentials, CLUSTER).read();
  }

  private static BitSet pools(int from, int until) {
    BitSet pools = new BitSet();
    pools.set(from, until);
    return pools;
  }

  @Test
  void theOldDiskKeepsThePoolsOfARestoreThatWasGivenUp() throws IOException {
    afterNoting(100, 200);
    assertThat(afterNoting(0, 100)).isEqualTo(pools(0, 200));
  }

  @Test
  void aNoteThatIsTooFullForAnyRestoreBeginsAgain() throws IOException {
    afterNoting(100, 101 + Tuning.DEFAULT.poolCount() / 2);
    assertThat(afterNoting(0, 100)).isEqualTo(pools(0, 100));
  }

  @Test
  void soDoOneThatIsDamagedAndAnotherClusters() throws IOException {
    Files.writeString(credentials.resolve("used-numbers"), CLUSTER + " !");
    assertThat(afterNoting(0, 100)).isEqualTo(pools(0, 100));
    new UsedPools(credentials, new UUID(3, 4)).write(pools(100, 200));
    assertThat(afterNoting(0, 100)).isEqualTo(pools(0, 100));
  }
}
