package dev.ratchet.security.signin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.security.signin.Guess.Target;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuessCountsTest {
  private static final long NOW = 1000;

  @Test
  void aSprayOverManyAccountsDoesNotWipeTheCountOfOne() {
    List<Runnable> cleanUps = new ArrayList<>();
    GuessCounts counts = new GuessCounts(_ -> {}, _ -> {}, cleanUps::add);
    for (int tag = 0; tag < 19; tag++) {
      counts.heard(guess(0, tag), NOW);
    }
    for (int account = 1; account <= 250_000; account++) {
      counts.heard(guess(account, 0), NOW);
    }
    assertThat(cleanUps).hasSize(1);
    cleanUps.getFirst().run();
    assertThat(counts.watches(new Target(1, ""))).isFalse();
    assertThat(counts.heard(guess(0, 19), NOW)).isTrue();
  }

  private static Guess guess(long account, int tag) {
    return new Guess(new Target(account, ""), 0, tag, NOW, Long.MAX_VALUE, 0, 20, "");
  }
}
