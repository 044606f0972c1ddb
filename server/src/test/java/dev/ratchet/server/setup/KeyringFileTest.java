package dev.ratchet.server.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.peer.trust.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KeyringFileTest {
  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final Keyring second = first.step().step().step();

  @TempDir Path credentials;
  private KeyringFile held;

  @BeforeEach
  void open() throws IOException {
    Credentials.replace(credentials, first);
    held = new KeyringFile(credentials);
  }

  @Test
  void anOldOrBrokenFileRaisesAnAlarmAndChangesNothing() throws IOException {
    held.adopt(second, false);
    assertThat(Credentials.load(credentials)).isEqualTo(second);
    assertThatThrownBy(() -> held.adopt(first, false)).hasMessageContaining("has been replaced");

    for (String text : List.of(first.pem(), "", Keyring.found(UUID.randomUUID()).pem())) {
      Files.writeString(credentials.resolve(Credentials.SECRET), text);
      held.reread();
      assertThat(held.current()).isEqualTo(second);
      assertThat(held.alarms(List.of())).singleElement().asString().contains("It ignores its");
    }
    Credentials.replace(credentials, second);
    held.reread();
    assertThat(held.alarms(List.of())).isEmpty();
  }

  @Test
  void ofTwoRotationsAtOnceOnlyTheOneThatIsStagedGoesOn() throws IOException {
    Keyring loser = first.stage(1);
    Keyring winner = first.stage(2);
    held.adopt(loser, true);
    held.adopt(winner, true);

    assertThatThrownBy(() -> held.adopt(loser, false)).hasMessageContaining("overtaken");
    assertThatThrownBy(() -> held.adopt(loser.step(), true)).hasMessageContaining("overtaken");
    assertThat(Credentials.load(credentials)).isEqualTo(winner);
    held.adopt(winner.step(), true);
  }

  @Test
  void theLateLastStepOfOneRotationDoesNotUndoTheFirstOfTheNext() throws IOException {
    held.adopt(second.step(), false);
    assertThatThrownBy(() -> held.adopt(second, false)).hasMessageContaining("overtaken");
  }

  @Test
  void aRemovedServerThatKnowsTheSecretIsAnAlarmAtOnce() {
    assertThat(held.alarms(List.of("d:1"))).singleElement().asString().contains("d:1", "rotate");
  }

  @Test
  void beingShutOutEndsWithTheNewFile() throws IOException {
    held.outdatedBy(second.inUse().label());
    assertThat(held.alarms(List.of()))
        .singleElement()
        .asString()
        .contains("secret 2", credentials.toString());
    Credentials.replace(credentials, second);
    held.reread();
    assertThat(held.current()).isEqualTo(second);
    assertThat(held.alarms(List.of())).isEmpty();
  }
}
