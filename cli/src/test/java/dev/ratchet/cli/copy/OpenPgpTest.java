package dev.ratchet.cli.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenPgpTest {
  @TempDir Path folder;
  private final byte[] content = new byte[1 << 20];
  private byte[] message;

  @BeforeEach
  void encryptToTwoOfThreeKeys() throws IOException {
    for (String name : List.of("first", "second", "other")) {
      BackupKeyCommand command = new BackupKeyCommand();
      command.file = folder.resolve(name);
      command.call();
    }
    new Random(1).nextBytes(content);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    OpenPgp.encrypted(
            to -> to.write(content),
            OpenPgp.recipients(List.of(folder.resolve("first.pub"), folder.resolve("second.pub"))))
        .writeTo(out);
    message = out.toByteArray();
  }

  @Test
  void onlyItsSecretKeysOpenIt() throws IOException {
    assertThat(decrypt(message, "first")).isEqualTo(content);
    assertThat(decrypt(message, "second")).isEqualTo(content);
    assertThatThrownBy(() -> decrypt(message, "other")).hasMessageContaining("another key");
    assertThatThrownBy(() -> decrypt(message, "first.pub")).hasMessageContaining("is a public key");
    assertThatThrownBy(() -> decrypt(message, "message"))
        .hasMessageContaining("not an OpenPGP key");
    assertThatThrownBy(() -> new BackupKey().open(folder.resolve("message")))
        .hasMessageContaining("--key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%s%s", "\uFEFF%s\r\n\uFEFF%s\r\n", "Days:\n%s\n\nNights, on-call:\n%s\n\n"})
  void everyKeyOfAFileCounts(String layout) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    OpenPgp.encrypted(
            to -> to.write(content),
            OpenPgp.recipients(List.of(joined(layout, "first.pub", "second.pub"))))
        .writeTo(out);
    assertThat(decrypt(out.toByteArray(), "first")).isEqualTo(content);
    assertThat(decrypt(out.toByteArray(), "second")).isEqualTo(content);
    joined(layout, "other", "second");
    assertThat(decrypt(message, "joined")).isEqualTo(content);
  }

  @Test
  void aSecondKeyThatIsCutShortIsNotLeftOutInSilence() throws IOException {
    int firstLine = "-----BEGIN PGP PUBLIC KEY BLOCK-----\n".length();
    int lastLines = "AAAA\n=AAAA\n-----END PGP PUBLIC KEY BLOCK-----\n".length();
    for (long kept = firstLine;
        kept < Files.size(folder.resolve("second.pub")) - lastLines;
        kept++) {
      Path file = joined("%s%." + kept + "s", "first.pub", "second.pub");
      assertThatThrownBy(() -> OpenPgp.recipients(List.of(file)), "%d bytes", kept)
          .hasMessageContaining(file.toString());
    }
  }

  @Test
  void aBinaryKeyBesideAnArmouredOneIsNotLeftOutInSilence() throws IOException {
    Path file = Files.write(folder.resolve("mixed"), OpenPgp.newKey().toCertificate().getEncoded());
    Files.write(file, Files.readAllBytes(folder.resolve("first.pub")), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> OpenPgp.recipients(List.of(file))).hasMessageContaining("mixes");
  }

  private Path joined(String layout, String one, String other) throws IOException {
    return Files.writeString(
        folder.resolve("joined"),
        layout.formatted(
            Files.readString(folder.resolve(one)), Files.readString(folder.resolve(other))));
  }

  @Test
  void aChangedOrMissingByteIsFound() {
    assertThatThrownBy(() -> decrypt(Arrays.copyOf(message, message.length - 1), "first"))
        .hasMessageContaining("damaged or cut short");
    message[message.length / 3] ^= 1;
    assertThatThrownBy(() -> decrypt(message, "first"))
        .hasMessageContaining("damaged or cut short");
  }

  private byte[] decrypt(byte[] bytes, String key) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Path file = Files.write(folder.resolve("message"), bytes);
    new OpenPgp.SecretKeys(folder.resolve(key)).decrypt(file, out);
    return out.toByteArray();
  }
}
