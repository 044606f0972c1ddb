package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ratchet.admin.certificate.Issuer;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.lab.LabServer;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a whole machine, credentials included, that starts under another host name. */
final class CloneCertificateTest {
  private static final String HOST = "127.0.0.7";

  @TempDir Path home;
  @AutoClose private Cluster cluster;
  private LabServer source;
  private Path authority;
  private Process clone;
  private String cloneHost = HOST;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = Cluster.up();
    source = cluster.lab().server("s1");
    authority = cluster.lab().directory().resolve("credentials-authority");
    copyMachine("image");
  }

  private void copyMachine(String image) throws IOException {
    cluster.lab().snapshot("s1", image);
    Programs.run("cp", "-a", source.directory().resolve("snapshots/" + image), home.resolve("data"))
        .ok();
    Programs.run("cp", "-a", cluster.lab().credentials(), home).ok();
    Files.writeString(home.resolve("generation"), "cloned");
  }

  @AfterEach
  void stopClone() {
    if (clone != null) {
      clone.destroyForcibly().onExit().join();
    }
  }

  @Test
  void itIsNotReadyUntilAServerWithTheAuthorityHasSignedForIt() throws IOException {
    startClone("");
    eventually(() -> assertThat(readiness()).contains("its certificate is for other servers"));
    assertThat(signIn().exitCode()).isNotZero();
    cluster.awaitStatus("names other servers, and not " + HOST);
    cluster.awaitHttpStatus("s0", "ready", 200);

    cluster.lab("stop", "s2").ok();
    Files.writeString(
        cluster.lab().server("s2").config(), "\ncertificate-authority = " + authority, APPEND);
    cluster.lab().start(List.of("s2"));

    eventually(() -> assertThat(readiness()).isEqualTo("ready\n"));
    signIn().ok();
    cluster.awaitLog("s2", "signed a certificate for " + HOST + ", ", "localhost");

    // The name stays listed, but no longer leads to a server.
    stopClone();
    Path credentials = cluster.lab().credentials();
    Keyring secret = Credentials.load(credentials);
    var request = new Issuer.Request(HOST, Files.readString(credentials.resolve("ldap.crt")));
    AdminClient client = new AdminClient(() -> secret, Duration.ofMinutes(1));
    String signer = cluster.lab().server("s2").consoleUrl();
    assertThatIOException()
        .isThrownBy(() -> client.post(signer, "certificate", request, Issuer.Issued.class))
        .withMessageContaining("reaches no server");

    Files.move(authority, home.resolve("safe"));
    cluster.awaitStatus("It cannot sign with its certificate-authority");
  }

  @Test
  void aCertificateOfARemovedServerIsForOthersAndAShortLifeIsNoAlarm() throws IOException {
    startClone("");
    eventually(() -> assertThat(readiness()).contains("its certificate is for other servers"));
    cluster.awaitStatus("names other servers, and not " + HOST);
    stopClone();
    eventually(() -> cluster.ratchet("remove", "clone").ok());

    Path credentials = cluster.lab().credentials();
    Programs.run(
            "sh",
            "-c",
            "cd $0 && openssl req -x509 -newkey rsa:2048 -nodes -days 7 -subj /CN=gone -addext subjectAltName=IP:$1 -keyout ldap.key -out ldap.crt",
            credentials,
            HOST)
        .ok();

    cluster.awaitLog("s0", "reloaded the");
    home = Files.createDirectory(home.resolve("next"));
    cloneHost = "127.0.0.8";
    copyMachine("later");
    startClone("");

    cluster.awaitStatus("names other servers, and not " + cloneHost);
    eventually(() -> assertThat(readiness()).contains("its certificate is for other servers"));
    // On a server that is no clone, the name is a balancer's.
    cluster.awaitHttpStatus("s0", "ready", 200);
    assertThat(cluster.ratchet("status").ok()).doesNotContain("The tls-certificate ends");
  }

  @Test
  void itRunsTheOperatorsCommandAgainUntilThatWorks() throws IOException {
    Path tried = home.resolve("tried");
    startClone(
        "certificate-command = mkdir %s && exit 3; %s certificate --authority %s --host \"$RATCHET_HOST\" --out \"$(dirname \"$RATCHET_KEY\")\""
            .formatted(tried, Programs.ROOT.resolve("build/bin/ratchet"), authority));

    eventually(() -> signIn().ok());
    eventually(() -> assertThat(readiness()).isEqualTo("ready\n"));
    assertThat(home.resolve("log"))
        .content()
        .contains("cannot get a new certificate", "exit code 3");
  }

  private void startClone(String setting) throws IOException {
    String settings =
        Files.readString(source.config())
            .replace("../credentials", "credentials")
            .replace("name = s1", "name = clone")
            .replaceAll("(address|listen) = " + LabServer.HOST, "$1 = " + cloneHost);
    Path config = Files.writeString(home.resolve("ratchet.conf"), settings + "\n" + setting);
    ProcessBuilder builder =
        new ProcessBuilder(
                Programs.ROOT.resolve("build/bin/ratchet").toString(),
                "serve",
                "--config",
                config.toString())
            .redirectErrorStream(true)
            .redirectOutput(home.resolve("log").toFile());
    clone = builder.start();
  }

  private String readiness() {
    return Programs.run(
            "curl",
            "-s",
            "--noproxy",
            "*",
            "http://%s:%d/ready".formatted(cloneHost, source.ports().admin()))
        .ok();
  }

  private Outcome signIn() {
    return Programs.run(
        "env",
        "-u",
        "LDAPNOINIT",
        "LDAPTLS_CACERT=" + cluster.lab().credentials().resolve("ca.crt"),
        "LDAPTLS_REQCERT=demand",
        "ldapwhoami",
        "-x",
        "-ZZ",
        "-H",
        "ldap://%s:%d".formatted(cloneHost, source.ports().ldap()));
  }
}
