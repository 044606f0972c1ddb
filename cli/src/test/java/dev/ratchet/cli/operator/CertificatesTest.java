package dev.ratchet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.ldap.tls.PemFiles;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The commands that work on files alone. */
class CertificatesTest {
  @TempDir Path folder;
  private Path credentials;
  private Path config;
  private ClientAuthority original;
  private final StringWriter errors = new StringWriter();

  /** Credentials as 0.3.0 made them: the secret is the authority. */
  @BeforeEach
  void oldCredentials() throws IOException {
    credentials = Files.createDirectory(folder.resolve("credentials"));
    original = ClientAuthority.generate();
    original.create(credentials.resolve(Keyring.FILE_NAME));
    config =
        Files.writeString(
            folder.resolve("ratchet.conf"),
            "data = data\ncredentials = credentials\ntoken = none\naddress = ldap1:7389\n");
  }

  @Test
  void clientsKeepTheirAuthorityThroughTheFirstRotation() throws Exception {
    assertThat(run(new CertificateCommand(), "--config", config, "--host", "old.example")).isZero();
    for (int step = 0; step < 3; step++) {
      assertThat(run(new SecretCommand(), "step", "--credentials", credentials)).isZero();
    }
    Keyring rotated = Credentials.load(credentials);
    assertThat(rotated.secrets()).singleElement().matches(secret -> secret.asAuthority().isEmpty());

    Path safe = Files.move(Credentials.defaultAuthority(credentials), folder.resolve("safe"));
    assertThat(run(new CertificateCommand(), "--config", config)).isNotZero();
    assertThat(errors.toString()).contains("holds no signing key");
    assertThat(run(new CertificateCommand(), "--config", config, "--authority", safe)).isZero();
    issuedIn(credentials).verify(original.certificate().getPublicKey());
    assertThat(issuedIn(credentials).getSubjectAlternativeNames())
        .contains(List.of(2, "ldap1"), List.of(2, "old.example"));
  }

  @Test
  void theOnlySigningKeyIsNeverDroppedOrWrittenOverAnother() throws Exception {
    Credentials.saveAuthority(
        Credentials.defaultAuthority(credentials), ClientAuthority.generate());
    assertThat(run(new SecretCommand(), "step", "--credentials", credentials)).isNotZero();
    assertThat(errors.toString()).contains("already holds another certificate authority");
    assertThat(Credentials.load(credentials).rotating()).isFalse();
  }

  @Test
  void aNewAuthorityTakesOverAServersNamesAwayFromTheServer() throws Exception {
    Path out = Files.createDirectory(folder.resolve("ldap2"));
    original.issue(List.of("ldap2")).write(out.resolve("ldap.crt"), out.resolve("ldap.key"));
    original.addTo(out.resolve("ca.crt"));
    Path fresh = folder.resolve("fresh");
    assertThat(run(new CertificateCommand(), "--new-authority", "--authority", fresh)).isZero();
    assertThat(run(new CertificateCommand(), "--authority", fresh, "--out", out)).isZero();

    X509Certificate signer = PemFiles.chain(Files.readAllBytes(fresh.resolve("ca.crt")))[0];
    issuedIn(out).verify(signer.getPublicKey());
    assertThat(issuedIn(out).getSubjectAlternativeNames()).contains(List.of(2, "ldap2"));
    assertThat(PemFiles.chain(Files.readAllBytes(out.resolve("ca.crt"))))
        .containsExactly(signer, original.certificate());
    assertThat(out.toFile().list()).containsExactlyInAnyOrder("ldap.crt", "ldap.key", "ca.crt");
  }

  private static X509Certificate issuedIn(Path directory) throws Exception {
    return PemFiles.chain(Files.readAllBytes(directory.resolve("ldap.crt")))[0];
  }

  private int run(Object command, Object... arguments) {
    return new CommandLine(command)
        .setErr(new PrintWriter(errors, true))
        .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
  }
}
