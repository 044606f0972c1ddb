package dev.ratchet.security.password;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NativeArgon2Test {
  @Test
  void bothLibrariesGiveTheSameTag() {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      byte[] salt = new byte[16];
      byte[] password = new byte[round];
      random.nextBytes(salt);
      random.nextBytes(password);
      var with = new Argon2.Parameters(true, 8 + 7 * round, 1 + round % 3, 1, salt);

      assertThat(NativeArgon2.derive(true, with, password, 16 + round))
          .isEqualTo(NativeArgon2.derive(false, with, password, 16 + round));
    }
  }
}
