package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SuccessionTest {
  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final Keyring staged = first.step();
  private final Keyring switched = staged.step();
  private final Keyring second = switched.step();

  @Test
  void everyEarlierSecretIsToldHoweverManyRotationsItMissed() {
    Keyring fourth = rotated(rotated(second));
    for (Keyring old : List.of(first, staged, switched, second)) {
      String notice = notice(old, fourth).orElseThrow();
      assertThat(old.isShutOutBy(notice)).isTrue();
      assertThat(fourth.isShutOutBy(notice)).isFalse();
    }
  }

  @Test
  void aSecretThatWasStagedInVainIsToldToo() {
    assertThat(notice(first.step(), second)).isPresent();
  }

  @Test
  void aServerOfARotationThatWasGivenUpClosesNobody() {
    assertThat(notice(first.stage(2), switched)).isEmpty();
  }

  @Test
  void aRepeatedNoticeClosesNobodyWhoFollowsTheRotation() {
    String notice = notice(first, second).orElseThrow();
    for (Keyring following : List.of(staged, switched, second, second.step())) {
      assertThat(following.isShutOutBy(notice)).isFalse();
    }
  }

  @Test
  void nobodyWithoutTheSecretCanMakeANotice() {
    assertThat(notice(first, rotated(Keyring.found(first.clusterId())))).isEmpty();
    // A removed server goes on from the secret that it knew.
    assertThat(notice(second, rotated(rotated(first)))).isEmpty();
    assertThat(notice(switched, rotated(first))).isEmpty();

    String real = notice(first, second).orElseThrow();
    for (int i = 0; i < real.length(); i++) {
      assertThat(first.isShutOutBy(real.substring(0, i))).isFalse();
      assertThat(staged.isShutOutBy(real.substring(0, i) + "." + real.substring(i + 1))).isFalse();
    }
  }

  private static Optional<String> notice(Keyring held, Keyring peer) {
    return Succession.against(held, peer.inUse().certificate());
  }

  private static Keyring rotated(Keyring keyring) {
    return keyring.step().step().step();
  }
}
