package dev.ratchet.peer.trust;

import dev.ratchet.platform.Wording;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes P-256 certificates. It is the only class that loads Bouncy Castle. */
final class Certificates {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(30 * 365);

  /** With the backdating, just inside the 825 days that Apple's clients accept. */
  private static final Duration SERVER_LIFE = Duration.ofDays(820);

  /** A client whose clock is a day behind still accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(2);

  private static final int MAX_COMMON_NAME_CHARS = 64;

  private Certificates() {}

  static ClusterSecret newSecret(SecretLabel label, Function<KeyPair, List<String>> notices) {
    KeyPair keys = newKeys();
    return new ClusterSecret(
        selfSigned(
            new X500Name(label.subject()), label.clusterId(), keys, false, notices.apply(keys)),
        keys.getPrivate());
  }

  static ServerCertificate newSelfSigned(String name) {
    KeyPair keys = newKeys();
    return new ServerCertificate(
        selfSigned(commonName(name), UUID.randomUUID(), keys, false, List.of()), keys.getPrivate());
  }

  static ClientAuthority newAuthority() {
    KeyPair keys = newKeys();
    UUID id = UUID.randomUUID();
    return new ClientAuthority(
        selfSigned(commonName("Ratchet authority " + id), id, keys, true, List.of()),
        keys.getPrivate());
  }

  private static X509Certificate selfSigned(
      X500Name name, UUID serial, KeyPair keys, boolean signsOthers, List<String> uris) {
    try {
      X509v3CertificateBuilder draft =
          draft(name, serial, AUTHORITY_LIFE, name, keys.getPublic())
              .addExtension(
                  Extension.basicConstraints,
                  true,
                  signsOthers ? new BasicConstraints(0) : new BasicConstraints(false))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(
                      KeyUsage.digitalSignature | (signsOthers ? KeyUsage.keyCertSign : 0)));
      if (!uris.isEmpty()) {
        GeneralName[] names =
            uris.stream()
                .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri))
                .toArray(GeneralName[]::new);
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return sign(draft, keys.getPrivate());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + name, e);
    }
  }

  static ServerCertificate issue(ClientAuthority authority, List<String> hostNames) {
    GeneralName[] names = hostNames.stream().map(Certificates::host).toArray(GeneralName[]::new);
    try {
      KeyPair keys = newKeys();
      X500Name issuer =
          X500Name.getInstance(authority.certificate().getSubjectX500Principal().getEncoded());
      X500Name subject = commonName(hostNames.getFirst());
      X509v3CertificateBuilder draft =
          draft(issuer, UUID.randomUUID(), SERVER_LIFE, subject, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  // A server is the client of its syslog collector.
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.certificate().getPublicKey()))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      return new ServerCertificate(sign(draft, authority.key()), withPublicHalf(keys));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate for " + hostNames, e);
    }
  }

  /** The JDK leaves that half out of a key's encoding, and GnuTLS cannot read a key without it. */
  private static PrivateKey withPublicHalf(KeyPair keys)
      throws GeneralSecurityException, IOException {
    SubjectPublicKeyInfo open = SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    BigInteger secret =
        ECPrivateKey.getInstance(
                PrivateKeyInfo.getInstance(keys.getPrivate().getEncoded()).parsePrivateKey())
            .getKey();
    PrivateKeyInfo whole =
        new PrivateKeyInfo(
            open.getAlgorithm(), new ECPrivateKey(256, secret, open.getPublicKeyData(), null));
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(whole.getEncoded()));
  }

  private static GeneralName host(String name) {
    boolean numeric = NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name);
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, name);
  }

  private static X500Name commonName(String name) {
    String fitting = Wording.cut(name, MAX_COMMON_NAME_CHARS);
    return new X500NameBuilder().addRDN(BCStyle.CN, fitting).build();
  }

  static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, UUID serial, Duration life, X500Name subject, PublicKey key)
      throws GeneralSecurityException, IOException {
    ByteBuffer serialBytes =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(serial.getMostSignificantBits())
            .putLong(serial.getLeastSignificantBits());
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(1, serialBytes.array()),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
