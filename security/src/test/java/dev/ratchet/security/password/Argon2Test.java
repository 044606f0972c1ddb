package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class Argon2Test {
  private static final byte[] RIGHT = "sésame 42".getBytes(UTF_8);

  /** By the reference library. */
  private static final List<String> HASHES =
      List.of(
          "$argon2id$v=19$m=19456,t=2,p=1$OtJXuwypHcXCKRMCf01/eg$x1wVmR5k4OS+yJ92TobOZHrLFpLMXJtOs+6EZlL6JFc",
          "$argon2id$v=19$m=65536,t=2,p=1$A/qhbpqx9BR3PidwUJRZIA$yp5zFRhAQL+BF6vAMVSzNj+Y/iXRcUowHnrrcF2s4c0");

  @Test
  void hashesThatRunAtOnceStayRight() {
    assertThat(IntStream.range(0, 16).parallel().filter(Argon2Test::isJudgedRight)).hasSize(16);
  }

  private static boolean isJudgedRight(int turn) {
    Argon2 hash = Argon2.parse(HASHES.get(turn % 2));
    return turn % 4 < 2 ? hash.matches(RIGHT) : !hash.matches(new byte[] {1});
  }
}
