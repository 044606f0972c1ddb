package dev.ratchet.ldap.tls;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;

/**
 * What makes clients refuse a server's chain, whichever root they trust. Only the server's own
 * certificate and its issuer are judged, since clients may know a shorter way from there.
 */
public final class ChainFlaws {
  private static final List<String> SERVER_USES = List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

  private ChainFlaws() {}

  /** The flaw as a clause. The server's own certificate comes first in the chain. */
  public static Optional<String> find(List<X509Certificate> chain, Instant now) {
    X509Certificate own = chain.getFirst();
    if (!isValid(own, now)) {
      return Optional.of(
          "the certificate is valid only from %s to %s"
              .formatted(own.getNotBefore().toInstant(), own.getNotAfter().toInstant()));
    } else if (!isForServers(own)) {
      return Optional.of("the certificate's extended key usage is not for servers");
    } else if (chain.size() == 1) {
      return Optional.empty();
    }
    List<X509Certificate> issuers = chain.stream().filter(each -> signed(each, own)).toList();
    if (issuers.isEmpty()) {
      return Optional.of("the chain lacks the certificate's issuer, " + issuerOf(own));
    }
    // A client has its own copy of a root, which may be newer.
    return issuers.stream().anyMatch(issuer -> isRoot(issuer) || isValid(issuer, now))
        ? Optional.empty()
        : Optional.of("the certificate of its issuer, " + issuerOf(own) + ", is out of date");
  }

  /** A certificate may come alone, unless an earlier chain shows that its issuer is no root. */
  static Optional<String> findLoss(List<X509Certificate> earlier, List<X509Certificate> chain) {
    X509Certificate own = chain.getFirst();
    return chain.size() == 1
            && earlier.stream().skip(1).anyMatch(each -> !isRoot(each) && signed(each, own))
        ? Optional.of("the chain lacks the certificate's issuer, " + issuerOf(own))
        : Optional.empty();
  }

  /**
   * The certificate's issuer, if the chain has it and it is no root. Of several, the last to end.
   */
  public static Optional<X509Certificate> intermediate(List<X509Certificate> chain) {
    return chain.stream()
        .skip(1)
        .filter(each -> !isRoot(each) && signed(each, chain.getFirst()))
        .max(Comparator.comparing(X509Certificate::getNotAfter));
  }

  private static boolean isValid(X509Certificate certificate, Instant now) {
    return !now.isBefore(certificate.getNotBefore().toInstant())
        && !now.isAfter(certificate.getNotAfter().toInstant());
  }

  private static boolean isForServers(X509Certificate certificate) {
    try {
      List<String> uses = certificate.getExtendedKeyUsage();
      return uses == null || !Collections.disjoint(uses, SERVER_USES);
    } catch (CertificateParsingException malformed) {
      return false;
    }
  }

  private static boolean isRoot(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
  }

  /** By name and key identifier, as clients look for it. The JDK cannot check every signature. */
  private static boolean signed(X509Certificate issuer, X509Certificate certificate) {
    byte[] wanted = certificate.getExtensionValue(Extension.authorityKeyIdentifier.getId());
    byte[] own = issuer.getExtensionValue(Extension.subjectKeyIdentifier.getId());
    byte[] key =
        wanted == null
            ? null
            : AuthorityKeyIdentifier.getInstance(octets(wanted)).getKeyIdentifierOctets();
    return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())
        && (key == null || own == null || Arrays.equals(key, octets(octets(own))));
  }

  private static byte[] octets(byte[] der) {
    return ASN1OctetString.getInstance(der).getOctets();
  }

  private static String issuerOf(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().getName();
  }
}
