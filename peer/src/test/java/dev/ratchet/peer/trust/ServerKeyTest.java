package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ServerKeyTest {
  @ParameterizedTest
  @EnumSource(ServerKey.Kind.class)
  void aCloneDoesNotTakeItsOriginalsKey(ServerKey.Kind kind, @TempDir Path disk)
      throws IOException {
    ServerKey key = ServerKey.generate();
    kind.keep(key, disk, "original:1");

    assertThat(kind.read(disk, "original:1")).contains(key);
    assertThat(kind.read(disk, "clone:1")).isEmpty();
  }
}
