package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterSecretTest {
  @TempDir Path directory;

  @Test
  void isPrivateAndNeverReplacedAndSurvivesAWindowsEditor() throws Exception {
    Path file = directory.resolve("secret.pem");
    ClusterSecret made = ClusterSecret.create(file);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> ClusterSecret.create(file)).hasMessageContaining("already exists");
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(ClusterSecret.load(file).clusterId()).isEqualTo(made.clusterId());
    assertThat(made.certificate().getSubjectX500Principal().getName())
        .contains(made.clusterId().toString());
  }

  @Test
  void thePublicCertificateIsNoSecret() throws Exception {
    Path certificate = directory.resolve("ca.pem");
    ClusterSecret.create(directory.resolve("secret.pem")).writeCertificate(certificate);
    assertThatThrownBy(() -> ClusterSecret.load(certificate))
        .hasMessageContaining("no PRIVATE KEY block");
  }

  @Test
  void issuesCertificatesForNamesAndAddresses() throws Exception {
    ClusterSecret secret = ClusterSecret.create(directory.resolve("secret.pem"));
    ServerCertificate issued = secret.issue(List.of("ldap.example", "127.0.0.1"));
    issued.certificate().verify(secret.certificate().getPublicKey());
    assertThat(issued.certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "ldap.example"), List.of(7, "127.0.0.1"));
  }
}
