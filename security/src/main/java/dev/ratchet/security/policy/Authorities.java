package dev.ratchet.security.policy;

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
import org.bouncycastle.asn1.x509.Extension;

/**
 * The authorities of one certificate rule. Of a trust anchor the JDK uses only the name and the
 * key. So its own limits are checked here (RFC 5937), and those of the listed ones above it.
 */
record Authorities(List<X509Certificate> all, CertificateField field) {
  /** Whether the chain leads to one of them, and is good for a TLS client at that time. */
  boolean vouchFor(List<X509Certificate> chain, long now, Predicate<X509Certificate> revoked) {
    if (chain.stream().anyMatch(revoked)) {
      return false;
    }
    return all.stream().anyMatch(anchor -> leadsTo(anchor, chain, now, revoked));
  }

  /** The next time at which one of them, or of the chain, expires. */
  long nextExpiry(List<X509Certificate> chain, long now) {
    return Stream.concat(chain.stream(), all.stream())
        .mapToLong(each -> each.getNotAfter().toInstant().toEpochMilli())
        .filter(end -> end >= now)
        .min()
        .orElse(Long.MAX_VALUE);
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

  private boolean leadsTo(
      X509Certificate anchor,
      List<X509Certificate> chain,
      long now,
      Predicate<X509Certificate> revoked) {
    try {
      X509Certificate own = chain.getFirst();
      X509CertSelector target = new X509CertSelector();
      target.setCertificate(own);
      var terms = new PKIXBuilderParameters(Set.of(new TrustAnchor(anchor, null)), target);
      terms.setDate(Date.from(Instant.ofEpochMilli(now)));
      // No sign-in may wait for another service, so only the rules' own lists count.
      terms.setRevocationEnabled(false);
      terms.addCertStore(
          CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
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
      return allows(anchor, path, revoked.negate().and(each -> isValid(each, now)));
    } catch (GeneralSecurityException | UnsupportedOperationException untrusted) {
      // The last is thrown for a kind of name constraint that the JDK cannot check.
      return false;
    }
  }

  /**
   * Whether the path below an authority is within its limits, and within those of one line of its
   * listed issuers. Where authorities have certified each other, a line ends before a key repeats.
   */
  private boolean allows(
      X509Certificate authority, List<X509Certificate> path, Predicate<X509Certificate> inForce) {
    if (!inForce.test(authority)
        || !(path.isEmpty() || allowsLength(authority, path))
        || !path.stream().allMatch(each -> allowsNames(authority, each, path.getFirst()))) {
      return false;
    }
    List<X509Certificate> longer = Stream.concat(path.stream(), Stream.of(authority)).toList();
    List<X509Certificate> passed = longer.stream().filter(all::contains).toList();
    List<X509Certificate> issuers =
        all.stream()
            .filter(other ->
                passed.stream().noneMatch(each -> each.getPublicKey().equals(other.getPublicKey())))
            .filter(other -> !isSelfIssued(authority) && hasIssued(other, authority))
            .toList();
    return issuers.isEmpty()
        || issuers.stream().anyMatch(issuer -> allows(issuer, longer, inForce));
  }

  private boolean allowsNames(
      X509Certificate authority, X509Certificate issued, X509Certificate client) {
    return NameLimits.allow(
        authority, issued, issued.equals(client) ? field.hostsIn(client) : List.of());
  }

  private static boolean isValid(X509Certificate certificate, long now) {
    return certificate.getNotBefore().toInstant().toEpochMilli() <= now
        && now <= certificate.getNotAfter().toInstant().toEpochMilli();
  }

  /** An old root may lack the extension. One that says that it is no authority has issued none. */
  private static boolean allowsLength(X509Certificate anchor, List<X509Certificate> path) {
    return anchor.getExtensionValue(Extension.basicConstraints.getId()) == null
        || path.stream().skip(1).filter(each -> !isSelfIssued(each)).count()
            <= anchor.getBasicConstraints();
  }
}
