package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.ADMIN;
import static dev.ratchet.ldap.Clinic.ADMIN_PASSWORD;
import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.USERS;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.ExtendedRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ObjectPair;
import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import com.unboundid.util.ssl.cert.PKCS8PrivateKey;
import com.unboundid.util.ssl.cert.PublicKeyAlgorithmIdentifier;
import com.unboundid.util.ssl.cert.SignatureAlgorithmIdentifier;
import com.unboundid.util.ssl.cert.X509Certificate;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.platform.PairFiles;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Optional;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @TempDir static Path home;
  @AutoClose static Clinic clinic;

  @BeforeAll
  static void start() throws Exception {
    clinic = new Clinic(home, settings(issue("first")));
  }

  @Test
  void startTlsDoesNotWaitForTheServerToCatchUpWithItsSite() throws Exception {
    try (LDAPConnection client = clinic.anonymous()) {
      clinic.replica.current = false;
      var startTls = new StartTLSExtendedRequest(trusting("first").createSSLContext());
      assertThat(client.processExtendedOperation(startTls).getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
      assertThat(clinic.replica.waiters).isEmpty();
    } finally {
      clinic.replica.current = true;
    }
  }

  @Test
  void startTlsWorksOnce() throws Exception {
    try (LDAPConnection client = clinic.anonymous()) {
      var startTls = new StartTLSExtendedRequest(trusting("first").createSSLContext());
      client.processExtendedOperation(startTls);
      client.bind(ADMIN, ADMIN_PASSWORD);
      assertThat(client.search(PEOPLE, SearchScope.ONE, "(&)").getEntryCount()).isEqualTo(USERS);
      refused(ResultCode.OPERATIONS_ERROR, () -> client.processExtendedOperation(startTls));
    }
  }

  @Test
  void aRequestSlippedInBehindStartTlsEndsTheConnection() throws Exception {
    try (RawClient client = clinic.raw()) {
      client.send(
          new LDAPMessage(1, new ExtendedRequestProtocolOp(Extensions.START_TLS, null)),
          new LDAPMessage(2, new BindRequestProtocolOp(ADMIN, ADMIN_PASSWORD)));
      client.expectNotice(ResultCode.PROTOCOL_ERROR, "before StartTLS was answered");
    }
  }

  @Test
  void aRenewedCertificateIsUsedOnceItsKeyHasArrived(@TempDir Path otherHome) throws Exception {
    LdapSettings.TlsFiles live = issue("old");
    LdapSettings.TlsFiles renewed = issue("renewed");
    Files.copy(live.certificateChain(), home.resolve("old-copy.crt"));
    try (Clinic other = new Clinic(otherHome, settings(live));
        LDAPConnection before = connect(other, "old-copy")) {
      Files.write(live.certificateChain(), Files.readAllBytes(renewed.certificateChain()));
      Thread.sleep(1_500);
      connect(other, "old-copy").close();
      Files.write(live.privateKey(), Files.readAllBytes(renewed.privateKey()));
      eventually(() -> connects(other, "renewed"));
      assertThat(connects(other, "old-copy")).isFalse();
      assertThat(before.getEntry(user(1))).isNotNull();
    }
  }

  @Test
  void awayFromLoopbackAPasswordNeedsTls(@TempDir Path otherHome) throws Exception {
    Optional<InetAddress> own =
        NetworkInterface.networkInterfaces()
            .flatMap(NetworkInterface::inetAddresses)
            .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
            .findFirst();
    assumeTrue(own.isPresent(), "this machine has only loopback addresses");
    // The server stays on loopback: only the client's own end has the other address.
    try (Clinic other = new Clinic(otherHome, settings(issue("far")));
        LDAPConnection client = new LDAPConnection(from(own.get()), "127.0.0.1", other.port())) {
      refused(ResultCode.CONFIDENTIALITY_REQUIRED, () -> client.bind(ADMIN, ADMIN_PASSWORD));
      assertThat(client.getRootDSE()).isNotNull();
      client.processExtendedOperation(
          new StartTLSExtendedRequest(trusting("far").createSSLContext()));
      assertThat(client.bind(ADMIN, ADMIN_PASSWORD).getResultCode()).isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void aKeyOfAnotherCertificateIsRefusedAtTheStart() throws Exception {
    var mixed = new LdapSettings.TlsFiles(issue("a").certificateChain(), issue("b").privateKey());
    assertThatThrownBy(() -> new LdapServer(settings(mixed)))
        .hasMessageContainingAll("a.crt", "b.key");
  }

  @Test
  void halfARenewalIsReportedAndTheNextStartHasTheLastGoodPair() throws Exception {
    var live = issue("old");
    var renewed = issue("renewed");
    LdapCertificate running = new LdapCertificate(live);
    Files.write(live.certificateChain(), Files.readAllBytes(renewed.certificateChain()));
    running.reloadIfChanged();
    assertThat(running.fault()).contains("is not the key of the certificate");

    LdapCertificate restarted = new LdapCertificate(live);
    assertThat(restarted.shown()).isEqualTo(running.shown());
    assertThat(restarted.fault()).isEqualTo(running.fault());

    Files.write(live.privateKey(), Files.readAllBytes(renewed.privateKey()));
    restarted.reloadIfChanged();
    assertThat(restarted.fault()).isEmpty();
    assertThat(restarted.shown()).isEqualTo(new LdapCertificate(renewed).shown());
    assertThat(new PairFiles(live.certificateChain(), live.privateKey()).hasKept()).isFalse();
  }

  @Test
  void aCrashBetweenTheTwoFilesOfARenewalLeavesTheOldPair() throws Exception {
    var live = issue("old");
    var before = new LdapCertificate(live).shown();
    PairFiles pair = new PairFiles(live.certificateChain(), live.privateKey());
    String key = Files.readString(issue("renewed").privateKey());
    for (int crashes = 0; crashes < 2; crashes++) {
      // No file takes half a surrogate pair.
      assertThatThrownBy(() -> pair.replace("\ud800", key)).isInstanceOf(IOException.class);
      assertThat(live.privateKey()).hasContent(key);
      assertThat(new LdapCertificate(live).shown()).isEqualTo(before);
    }
  }

  @Test
  void aPairOnTheCurveP521IsServed(@TempDir Path otherHome) throws Exception {
    var files = issue("p521", PublicKeyAlgorithmIdentifier.EC, 521);
    try (Clinic other = new Clinic(otherHome, settings(files))) {
      assertThat(connects(other, "p521")).isTrue();
    }
  }

  @Test
  void aKeyOfAKindThatCannotBeServedIsNamedAsSuch() throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    var files = issue("ed");
    Files.writeString(
        files.privateKey(), new PKCS8PrivateKey(pair.getPrivate().getEncoded()).toPEMString());
    assertThatThrownBy(() -> new LdapCertificate(files)).hasMessageContaining("use RSA or ECDSA");
  }

  @Test
  void onlyCiphersWithForwardSecrecyAreOffered() throws Exception {
    var certificate = new LdapCertificate(issue("rsa", PublicKeyAlgorithmIdentifier.RSA, 2048));
    assertThat(certificate.context().cipherSuites())
        .contains("TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256")
        .allMatch(suite -> suite.startsWith("TLS_ECDHE_") || !suite.contains("_WITH_"));
  }

  private static SocketFactory from(InetAddress local) {
    return new SocketFactory() {
      @Override
      public Socket createSocket(String host, int port) throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), port, local, 0);
      }

      @Override
      public Socket createSocket(InetAddress host, int port) throws IOException {
        return createSocket("", port);
      }

      @Override
      public Socket createSocket(String host, int port, InetAddress ignored, int any)
          throws IOException {
        return createSocket("", port);
      }

      @Override
      public Socket createSocket(InetAddress host, int port, InetAddress ignored, int any)
          throws IOException {
        return createSocket("", port);
      }
    };
  }

  private static LdapSettings settings(LdapSettings.TlsFiles files) {
    return new LdapSettings(ANY_PORT, ANY_PORT, files, 1, Limits.DEFAULTS);
  }

  private static boolean connects(Clinic to, String trusted) throws Exception {
    try (LDAPConnection _ = connect(to, trusted)) {
      return true;
    } catch (LDAPException e) {
      return false;
    }
  }

  private static LDAPConnection connect(Clinic to, String trusted) throws Exception {
    return new LDAPConnection(
        trusting(trusted).createSSLSocketFactory(),
        "127.0.0.1",
        to.server.tlsAddress().getPort(),
        ADMIN,
        ADMIN_PASSWORD);
  }

  private static SSLUtil trusting(String name) throws Exception {
    return new SSLUtil(new PEMFileTrustManager(home.resolve(name + ".crt").toFile()));
  }

  private static LdapSettings.TlsFiles issue(String name) throws Exception {
    return issue(name, PublicKeyAlgorithmIdentifier.EC, 256);
  }

  private static LdapSettings.TlsFiles issue(
      String name, PublicKeyAlgorithmIdentifier kind, int bits) throws Exception {
    long now = System.currentTimeMillis();
    ObjectPair<X509Certificate, KeyPair> issued =
        X509Certificate.generateSelfSignedCertificate(
            kind == PublicKeyAlgorithmIdentifier.EC
                ? SignatureAlgorithmIdentifier.SHA_256_WITH_ECDSA
                : SignatureAlgorithmIdentifier.SHA_256_WITH_RSA,
            kind,
            bits,
            new DN("cn=" + name),
            now - 60_000,
            now + 3_600_000);
    PKCS8PrivateKey key = new PKCS8PrivateKey(issued.getSecond().getPrivate().getEncoded());
    return new LdapSettings.TlsFiles(
        Files.writeString(home.resolve(name + ".crt"), issued.getFirst().toPEMString()),
        Files.writeString(home.resolve(name + ".key"), key.toPEMString()));
  }
}
