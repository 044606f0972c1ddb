package dev.ratchet.server.setup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.ledger.Marks;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EndedSecretsTest {
  private final Marks marks = new Marks();
  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final Keyring second = rotated(first);
  private final Keyring third = rotated(second);

  @Test
  void everyEarlierSecretIsEndedAndNoOther() {
    new EndedSecrets(third, marks::under).note(this::mark);

    assertThat(new EndedSecrets(first, marks::under).includeOwn()).isTrue();
    assertThat(new EndedSecrets(second, marks::under).includeOwn()).isTrue();
    assertThat(new EndedSecrets(third, marks::under).mayIncludeOwn()).isFalse();
    assertThat(new EndedSecrets(rotated(first), marks::under).mayIncludeOwn())
        .as("a new secret that an operator made from an old one")
        .isFalse();
  }

  @Test
  void aBackupWithoutNoticesGoesByTheNumbers() {
    mark("secret " + first.clusterId() + " accepts a:1", 2);

    assertThat(new EndedSecrets(first, marks::under).mayIncludeOwn()).isTrue();
    assertThat(new EndedSecrets(second, marks::under).mayIncludeOwn()).isFalse();
  }

  private void mark(String name, long value) {
    marks.take(Marks.record(name, value));
  }

  private static Keyring rotated(Keyring old) {
    return old.step().step().step();
  }
}
