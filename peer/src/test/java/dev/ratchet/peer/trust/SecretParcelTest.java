package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SecretParcelTest {
  private final Keyring first = Keyring.found(UUID.randomUUID());
  private final X509Certificate shown = first.inUse().certificate();
  private final ServerKey key = ServerKey.generate();
  private final ServerKey other = ServerKey.generate();

  @Test
  void aSecretIsOwedOnlyToThoseThatItNamesAndOnlyAcrossRemovals() {
    Keyring third = rotate(rotate(first, "a:1", "b:1"), "a:1");
    assertThat(third.entitled()).accepts("a:1").rejects("b:1");
    assertThat(third.follows(shown)).isTrue();
    assertThat(third.follows(Keyring.found(first.clusterId()).inUse().certificate())).isFalse();
    assertThat(third.stage(0).follows(shown)).isFalse();
    assertThat(rotate(third).follows(shown)).isFalse();
    assertThat(rotate(rotate(third), "a:1").follows(shown)).isFalse();
  }

  @Test
  void openingTakesOneOfTheServersKeysAndTheFormerSecret() throws IOException {
    Keyring second = rotate(first, "b:1");
    byte[] parcel = SecretParcel.seal(second, other, key.publicKey(), shown);

    assertThat(SecretParcel.open(parcel, List.of(other, key), first, _ -> false)).isEqualTo(second);
    assertThatIOException()
        .isThrownBy(() -> SecretParcel.open(parcel, List.of(other), first, _ -> true));
    assertThatIOException().isThrownBy(() -> open(parcel, rotate(first), true));
    assertThatIOException().isThrownBy(() -> open(Arrays.copyOf(parcel, 200), first, true));
  }

  @Test
  void aPublicNoticeStandsInForTheWatchwordOnlyIfTheSenderMayBeOlder() throws IOException {
    Keyring withNoticeOnly = rotate(first);
    byte[] parcel = SecretParcel.seal(withNoticeOnly, other, key.publicKey(), shown);
    byte[] misSigned = new ByteWriter().raw(parcel).bytes(new byte[32]).toArray();

    assertThat(open(parcel, first, true)).isEqualTo(withNoticeOnly);
    assertThatIOException().isThrownBy(() -> open(parcel, first, false));
    assertThatIOException().isThrownBy(() -> open(misSigned, first, true));
  }

  @Test
  void aServersKeyAloneReplacesNoSecretThatIsStillInUse() throws IOException {
    Keyring forged = rotate(Keyring.found(first.clusterId()));
    for (Keyring planted : List.of(forged, new Keyring(List.of(first.inUse(), forged.inUse())))) {
      byte[] parcel = SecretParcel.seal(planted, key, key.publicKey(), shown);
      assertThatIOException()
          .isThrownBy(() -> open(parcel, first, true))
          .withMessageContaining("no proof");
    }
  }

  @Test
  void aSnapshotFromAnyStepOfARotationTakesEveryLaterSecret() throws IOException {
    Keyring staged = first.stage(2, List.of("a:1"));
    Keyring second = staged.step().step();
    for (Keyring held : List.of(first, first.stage(0), staged, staged.step())) {
      for (Keyring next : List.of(second, rotate(second, "a:1"))) {
        assertThat(next.follows(held.inUse().certificate())).isTrue();
        byte[] parcel = SecretParcel.seal(next, key, key.publicKey(), held.inUse().certificate());
        assertThat(open(parcel, held, false)).isEqualTo(next);
      }
    }
  }

  @Test
  void theOldestFormerSecretOfAnOldAndLargeClusterStillGetsAParcelThatFits() throws IOException {
    String[] fleet = IntStream.range(0, 320).mapToObj(i -> "s" + i + ":1").toArray(String[]::new);
    Keyring snapshot = first;
    for (int i = 0; i < 400; i++) {
      snapshot = rotate(snapshot);
    }
    Keyring last = snapshot;
    for (int i = 0; i < 100; i++) {
      last = Keyring.parse(rotate(last, fleet).pem());
    }
    byte[] parcel = SecretParcel.seal(last, other, key.publicKey(), snapshot.inUse().certificate());

    assertThat(open(parcel, snapshot, false)).isEqualTo(last);
    assertThat(parcel.length).as("the slot's limit").isLessThan(1 << 16);
    assertThat(last.pem().length() * 3 / 4).as("the limit of Java's TLS").isLessThan(1 << 15);
  }

  @Test
  void onlyTheServerWhoseKeyWasNamedOpensAStep() throws IOException {
    Keyring step = first.step();
    String sealed = SecretParcel.sealStep(step, key.publicKey());

    assertThat(SecretParcel.openStep(sealed, List.of(key))).isEqualTo(step);
    assertThatIOException().isThrownBy(() -> SecretParcel.openStep(sealed, List.of(other)));
  }

  private Keyring open(byte[] parcel, Keyring held, boolean senderMayBeOlder) throws IOException {
    return SecretParcel.open(parcel, List.of(key), held, _ -> senderMayBeOlder);
  }

  private static Keyring rotate(Keyring from, String... entitled) {
    return from.stage(0, List.of(entitled)).step().step();
  }
}
