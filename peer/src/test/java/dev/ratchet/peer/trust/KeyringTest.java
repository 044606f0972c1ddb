package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringTest {
  private final UUID clusterId = UUID.randomUUID();
  private final Keyring first = Keyring.found(clusterId);

  @TempDir Path directory;

  @Test
  void isPrivateAndNeverReplacedByAFoundingAndSurvivesAWindowsEditor() throws Exception {
    Path file = directory.resolve("secret.pem");
    Keyring staged = first.step();
    staged.create(file);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> first.create(file)).isInstanceOf(FileAlreadyExistsException.class);

    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    assertThat(Keyring.load(file)).isEqualTo(staged);
    assertThat(Keyring.load(file).clusterId()).isEqualTo(clusterId);
  }

  @Test
  void aReplacedFileKeepsItsModeAndItsLinks() throws Exception {
    Path file = directory.resolve("secret.pem");
    first.create(file);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Keyring next = first.step();
    next.replace(Files.createSymbolicLink(directory.resolve("link"), file));
    assertThat(Keyring.load(file)).isEqualTo(next);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void neitherAPublicCertificateNorHalfAFileIsASecret() throws Exception {
    Path certificate = directory.resolve("ca.pem");
    ClientAuthority.generate().addTo(certificate);
    assertThatThrownBy(() -> Keyring.load(certificate))
        .hasMessageContaining("no PRIVATE KEY block");
    String whole = first.step().pem();
    assertThatThrownBy(() -> Keyring.parse(whole.substring(0, whole.length() - 40)))
        .hasMessageContaining("cut short");
  }

  @Test
  void aRotationOnlyGoesForward() {
    Keyring staged = first.step();
    Keyring switched = staged.step();
    Keyring done = switched.step();
    first.requireForward(done);
    staged.requireForward(staged.stage(0));
    assertThat(done.accepts(first.inUse().certificate())).isFalse();
    assertThat(done.inUse().label()).isEqualTo(new SecretLabel(clusterId, 2));
    assertThatThrownBy(() -> switched.requireForward(staged)).hasMessageContaining("secret 1");
    assertThatThrownBy(() -> done.requireForward(switched)).hasMessageContaining("secret 1");
    assertThatThrownBy(() -> first.requireForward(Keyring.found(UUID.randomUUID()).step()))
        .hasMessageContaining("another cluster");
  }

  @Test
  void ofTwoRotationsAtOnceExactlyOneWins() {
    List<Keyring> rivals =
        Stream.of(first.step().step(), first.step().step())
            .sorted((one, other) -> ClusterSecret.compareAge(one.inUse(), other.inUse()))
            .toList();
    rivals.getFirst().requireForward(rivals.getLast());
    assertThatThrownBy(() -> rivals.getLast().requireForward(rivals.getFirst()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void onlyTheAuthoritySignsForClients() throws Exception {
    assertThat(first.inUse().asAuthority()).isEmpty();
    ClientAuthority authority = ClientAuthority.generate();
    ServerCertificate issued = authority.issue(List.of("ldap.example", "127.0.0.1"));
    issued.certificate().verify(authority.certificate().getPublicKey());
    assertThat(issued.certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "ldap.example"), List.of(7, "127.0.0.1"));
  }
}
