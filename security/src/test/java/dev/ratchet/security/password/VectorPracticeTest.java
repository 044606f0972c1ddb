package dev.ratchet.security.password;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The trials here stand in for the compiler, whose moment no test can choose. */
class VectorPracticeTest {
  private static final byte[] RIGHT = "sésame 42".getBytes(UTF_8);
  private static final byte[] SALT = "sixteen of bytes".getBytes(UTF_8);
  private static final Argon2.Cost COST = new Argon2.Cost(2048, 1, 1);
  private static final long UNCOMPILED_BYTES = 10 << 20;

  private final List<Runnable> begun = new ArrayList<>();

  @Test
  void libsodiumStaysWhileVectorsAllocateAndPracticeGrowsRare() {
    VectorPractice practice = new VectorPractice(begun::add, () -> UNCOMPILED_BYTES);
    countHashes(practice, 63);
    assertThat(begun).isEmpty();
    countHashes(practice, 1);
    begun.removeFirst().run();
    countHashes(practice, 1024 - 64);
    assertThat(begun).hasSize(4);
  }

  @Test
  void hashesAndVerdictsAreTheSameOnceVectorsHaveTakenOver() {
    AtomicInteger trials = new AtomicInteger();
    VectorPractice practice =
        new VectorPractice(
            begun::add,
            () ->
                trials.incrementAndGet() < 3
                    ? UNCOMPILED_BYTES + VectorPractice.bytesAllocatedByHash()
                    : 0);
    String byLibsodium = Argon2.hash(RIGHT, SALT, COST, practice);
    countHashes(practice, 63);
    begun.removeFirst().run();

    assertThat(practice.isOver()).isEqualTo(Argon2Blocks.suitThisProcessor());
    assertThat(Argon2.hash(RIGHT, SALT, COST, practice)).isEqualTo(byLibsodium);
    assertThat(Argon2.parse(byLibsodium).matches(RIGHT, practice)).isTrue();
    assertThat(Argon2.parse(byLibsodium).matches(SALT, practice)).isFalse();
    assertThat(Argon2.parse(byLibsodium.replace("argon2id", "argon2i")).matches(RIGHT, practice))
        .as("another variant stays with libsodium")
        .isFalse();
  }

  private static void countHashes(VectorPractice practice, int hashes) {
    for (int i = 0; i < hashes; i++) {
      assertThat(practice.isOver()).isFalse();
    }
  }
}
