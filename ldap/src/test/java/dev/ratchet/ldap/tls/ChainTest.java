package dev.ratchet.ldap.tls;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.util.ssl.cert.PKCS8PrivateKey;
import com.unboundid.util.ssl.cert.X509Certificate;
import dev.ratchet.ldap.settings.LdapSettings.TlsFiles;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renewals of a certificate from an issuing authority, whose clients trust only the root. */
class ChainTest {
  private record Issued(String name, KeyPair keys, String pem) {}

  @TempDir Path home;
  private Issued root;
  private Issued issuer;
  private TlsFiles files;
  private LdapCertificate running;

  @BeforeEach
  void start() throws Exception {
    files = new TlsFiles(home.resolve("ldap.crt"), home.resolve("ldap.key"));
    root = issue("root", null, -1, 900);
    issuer = issue("issuer", root, -1, 100);
    write(issue("ldap", issuer, -1, 300), issuer.pem);
    running = new LdapCertificate(files);
  }

  @Test
  void aFileThatBreaksOffAnywhereInTheIssuerIsNotTaken() throws Exception {
    Issued renewed = issue("ldap", issuer, -1, 400);
    for (int length = 0; length < issuer.pem.strip().length(); length += 9) {
      assertKeepsItsPair(renewed, issuer.pem.substring(0, length), "");
    }
    assertTakes(renewed, issuer.pem);
  }

  @Test
  void aChainThatClientsRefuseIsNotTaken() throws Exception {
    Issued renewed = issue("ldap", issuer, -1, 400);
    assertKeepsItsPair(renewed, root.pem, "lacks the certificate's issuer");
    assertKeepsItsPair(
        renewed, issue("issuer", root, -1, 100).pem, "lacks the certificate's issuer");
    assertKeepsItsPair(issue("ldap", issuer, -9, -1), issuer.pem, "valid only");
    assertKeepsItsPair(issue("ldap", issuer, 1, 9), issuer.pem, "valid only");
    assertKeepsItsPair(issue("client", issuer, -1, 9), issuer.pem, "not for servers");
    Issued ended = issue("ended", root, -9, -1);
    assertKeepsItsPair(issue("ldap", ended, -1, 9), ended.pem, "out of date");
  }

  @Test
  void soundChainsAreTakenInAnyOrderAndBesideTheirKey() throws Exception {
    assertTakes(issue("ldap", issuer, -1, 400), root.pem + issuer.pem);
    Issued withKey = issue("ldap", issuer, -1, 400);
    assertTakes(withKey, key(withKey) + issuer.pem);
    assertThat(running.shown().chain()).hasSize(2);
    assertTakes(issue("ldap", root, -1, 400), root.pem);
    assertTakes(issue("ldap", root, -1, 400), "");
  }

  @Test
  void aChainEndsWithItsIssuer() {
    List<java.security.cert.X509Certificate> chain = running.shown().chain();
    assertThat(ChainFlaws.find(chain, inDays(99))).isEmpty();
    assertThat(ChainFlaws.find(chain, inDays(101)).orElseThrow()).contains("CN=issuer");
    assertThat(ChainFlaws.intermediate(chain)).contains(chain.getLast());
  }

  private void assertKeepsItsPair(Issued own, String rest, String fault) throws Exception {
    CertifiedKey before = running.shown();
    write(own, rest);
    running.reloadIfChanged();
    assertThat(running.shown()).isEqualTo(before);
    assertThat(running.fault()).isNotEmpty().contains(fault);
    assertThat(new LdapCertificate(files).shown()).as("after a restart").isEqualTo(before);
  }

  private void assertTakes(Issued own, String rest) throws Exception {
    write(own, rest);
    running.reloadIfChanged();
    assertThat(running.fault()).isEmpty();
    assertThat(running.shown().chain().getFirst().getPublicKey()).isEqualTo(own.keys.getPublic());
  }

  private void write(Issued own, String rest) throws Exception {
    Files.writeString(files.certificateChain(), own.pem + rest);
    Files.writeString(files.privateKey(), key(own));
  }

  private static String key(Issued own) throws Exception {
    return new PKCS8PrivateKey(own.keys.getPrivate().getEncoded()).toPEMString();
  }

  private static Issued issue(String name, @Nullable Issued by, int fromDays, int toDays)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    var builder =
        new JcaX509v3CertificateBuilder(
            new X500Name("CN=" + (by == null ? name : by.name)),
            BigInteger.ONE,
            Date.from(inDays(fromDays)),
            Date.from(inDays(toDays)),
            new X500Name("CN=" + name),
            keys.getPublic());
    KeyPair signing = by == null ? keys : by.keys;
    var identifiers = new JcaX509ExtensionUtils();
    builder.addExtension(
        Extension.subjectKeyIdentifier,
        false,
        identifiers.createSubjectKeyIdentifier(keys.getPublic()));
    builder.addExtension(
        Extension.authorityKeyIdentifier,
        false,
        identifiers.createAuthorityKeyIdentifier(signing.getPublic()));
    if (name.equals("client")) {
      builder.addExtension(
          Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
    }
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(signing.getPrivate());
    return new Issued(
        name, keys, new X509Certificate(builder.build(signer).getEncoded()).toPEMString());
  }

  private static Instant inDays(int days) {
    return Instant.now().plus(Duration.ofDays(days));
  }
}
