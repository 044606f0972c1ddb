package dev.ratchet.security.policy;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;

/**
 * The authorities of one certificate rule. Of a trust anchor the JDK uses only the name and the
 * key. So one that another of them has issued is no anchor, and an anchor's own limits are checked
 * here (RFC 5937).
 */
record Authorities(List<X509Certificate> all) {
  /** Whether the chain leads to one of them, and is good for a TLS client at that time. */
  boolean vouchFor(List<X509Certificate> chain, long now, Predicate<X509Certificate> revoked) {
    if (chain.stream().anyMatch(revoked)) {
      return false;
    }
    List<X509Certificate> links =
        Stream.concat(chain.stream(), all.stream().filter(revoked.negate())).toList();
    return all.stream()
        .anyMatch(top -> !revoked.test(top) && isAnchor(top) && leadTo(top, links, now));
  }

  /** The next time at which one of them, or of the chain, expires. */
  long nextExpiry(List<X509Certificate> chain, long now) {
    return Stream.concat(chain.stream(), all.stream())
        .mapToLong(each -> each.getNotAfter().toInstant().toEpochMilli())
        .filter(end -> end >= now)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean isAnchor(X509Certificate authority) {
    return isSelfIssued(authority) || all.stream().noneMatch(other -> hasIssued(other, authority));
  }

  private static boolean isSelfIssued(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  private static boolean hasIssued(X509Certificate issuer, X509Certificate certificate) {
    if (!issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException namesake) {
      return false;
    }
  }

  /** The first of the links is the client's own certificate. */
  private static boolean leadTo(X509Certificate anchor, List<X509Certificate> links, long now) {
    try {
      X509Certificate own = links.getFirst();
      X509CertSelector target = new X509CertSelector();
      target.setCertificate(own);
      var terms = new PKIXBuilderParameters(Set.of(new TrustAnchor(anchor, null)), target);
      terms.setDate(Date.from(Instant.ofEpochMilli(now)));
      anchor.checkValidity(terms.getDate());
      // No sign-in may wait for another service, so only the rules' own lists count.
      terms.setRevocationEnabled(false);
      terms.addCertStore(
          CertStore.getInstance("Collection", new CollectionCertStoreParameters(links)));
      List<X509Certificate> path =
          CertPathBuilder.getInstance("PKIX").build(terms).getCertPath().getCertificates().stream()
              .map(X509Certificate.class::cast)
              .toList();
      // This adds what TLS asks of a client's certificate.
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(terms));
      ((X509TrustManager) factory.getTrustManagers()[0])
          .checkClientTrusted(
              Stream.concat(path.stream(), Stream.of(anchor)).toArray(X509Certificate[]::new),
              own.getPublicKey().getAlgorithm());
      return path.isEmpty() || (allowsLength(anchor, path) && allowsNames(anchor, path));
    } catch (GeneralSecurityException | IOException | UnsupportedOperationException untrusted) {
      // The last is thrown for a kind of name constraint that the JDK cannot check.
      return false;
    }
  }

  /** An old root may lack the extension. One that says that it is no authority has issued none. */
  private static boolean allowsLength(X509Certificate anchor, List<X509Certificate> path) {
    return anchor.getExtensionValue(Extension.basicConstraints.getId()) == null
        || path.stream().skip(1).filter(each -> !isSelfIssued(each)).count()
            <= anchor.getBasicConstraints();
  }

  private static boolean allowsNames(X509Certificate anchor, List<X509Certificate> path)
      throws IOException {
    X509CertSelector allowed = new X509CertSelector();
    if (anchor.getExtensionValue(Extension.nameConstraints.getId()) instanceof byte[] limits) {
      allowed.setNameConstraints(ASN1OctetString.getInstance(limits).getOctets());
    }
    return path.stream().allMatch(allowed::match);
  }
}
