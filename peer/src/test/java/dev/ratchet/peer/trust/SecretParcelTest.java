package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretParcelTest {
  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final X509Certificate shown = first.inUse().certificate();

  @Test
  void aSecretIsOwedOnlyToThoseWhoGotItAndOnlyAcrossRemovals() {
    Keyring third = rotate(rotate(first, "a:1", "b:1"), "a:1");
    assertThat(third.isOwedTo("a:1", shown)).isTrue();
    assertThat(third.isOwedTo("b:1", shown)).isFalse();
    assertThat(third.isOwedTo("a:1", Keyring.found(first.clusterId()).inUse().certificate()))
        .isFalse();
    assertThat(third.stage(0).isOwedTo("a:1", shown)).isFalse();
    assertThat(rotate(third).isOwedTo("a:1", shown)).isFalse();
    assertThat(rotate(rotate(third), "a:1").isOwedTo("a:1", shown)).isFalse();
  }

  @Test
  void openingTakesTheServersKeyTheFormerSecretAndAListedSender(@TempDir Path a, @TempDir Path b)
      throws IOException {
    ServerKey sender = ServerKey.of(a, "a:1");
    Keyring second = rotate(first, "b:1");
    byte[] parcel = SecretParcel.seal(second, sender, ServerKey.of(b, "b:1").publicKey(), shown);
    ServerKey receiver = ServerKey.of(b, "b:1");
    ServerKey clone = ServerKey.of(b, "c:1");

    assertThat(SecretParcel.open(parcel, receiver, first, sender.publicKey()::equals))
        .isEqualTo(second);
    assertThatIOException().isThrownBy(() -> SecretParcel.open(parcel, clone, first, _ -> true));
    assertThatIOException()
        .isThrownBy(() -> SecretParcel.open(parcel, receiver, rotate(first), _ -> true));
    assertThatIOException()
        .isThrownBy(() -> SecretParcel.open(parcel, receiver, first, _ -> false));
    assertThatIOException()
        .isThrownBy(
            () -> SecretParcel.open(Arrays.copyOf(parcel, 200), receiver, first, _ -> true));
  }

  @Test
  void aServersKeyAloneReplacesNoSecretThatIsStillInUse(@TempDir Path data) throws IOException {
    ServerKey key = ServerKey.of(data, "a:1");
    Keyring forged = rotate(Keyring.found(first.clusterId()));
    for (Keyring planted : List.of(forged, new Keyring(List.of(first.inUse(), forged.inUse())))) {
      byte[] parcel = SecretParcel.seal(planted, key, key.publicKey(), shown);
      assertThatIOException()
          .isThrownBy(() -> SecretParcel.open(parcel, key, first, _ -> true))
          .withMessageContaining("no proof");
    }
  }

  @Test
  void aSnapshotFromAnyStepOfARotationTakesEveryLaterSecret(@TempDir Path data) throws IOException {
    ServerKey key = ServerKey.of(data, "a:1");
    Keyring staged = first.stage(2, List.of("a:1"));
    Keyring second = staged.step().step();
    for (Keyring held : List.of(first, first.stage(0), staged, staged.step())) {
      for (Keyring next : List.of(second, rotate(second, "a:1"))) {
        byte[] parcel = SecretParcel.seal(next, key, key.publicKey(), held.inUse().certificate());
        assertThat(SecretParcel.open(parcel, key, held, _ -> true)).isEqualTo(next);
      }
    }
  }

  private static Keyring rotate(Keyring from, String... entitled) {
    return from.stage(0, List.of(entitled)).step().step();
  }
}
