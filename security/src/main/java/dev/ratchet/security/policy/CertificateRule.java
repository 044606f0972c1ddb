package dev.ratchet.security.policy;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CRLException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** A ratchetCertificateRule entry: whose certificates sign in, and as which accounts. */
public record CertificateRule(
    List<X509Certificate> authorities,
    List<CRL> revocations,
    CertificateField field,
    Scopes scopes) {
  public static boolean isClass(byte[] objectClass) {
    return ReadRule.isClass(objectClass, "ratchetCertificateRule");
  }

  /** Null if the entry is no such rule, or has a revocation list that cannot be read. */
  static @Nullable CertificateRule read(Entry entry) {
    Schema schema = entry.schema();
    List<List<CRL>> lists =
        entry.values(schema.attr("ratchetRevocationList")).stream()
            .map(CertificateRule::revocationsIn)
            .toList();
    if (entry.values(Types.OBJECT_CLASS.attr()).stream().anyMatch(CertificateRule::isClass)
        && entry.first(schema.attr("ratchetCertificateField")) instanceof byte[] name
        && CertificateField.named(name) instanceof CertificateField field
        && lists.stream().noneMatch(List::isEmpty)) {
      return new CertificateRule(
          entry.values(schema.attr("ratchetAuthority")).stream()
              .flatMap(value -> certificatesIn(value).stream())
              .toList(),
          lists.stream().flatMap(List::stream).toList(),
          field,
          Scopes.read(entry));
    }
    return null;
  }

  /** Reads PEM or DER. Empty if it is malformed. */
  public static List<X509Certificate> certificatesIn(byte[] value) {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertificates(new ByteArrayInputStream(value))
          .stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException malformed) {
      return List.of();
    }
  }

  /** Reads PEM or DER. Empty if it is malformed. */
  public static List<CRL> revocationsIn(byte[] value) {
    try {
      return List.copyOf(
          CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(value)));
    } catch (CertificateException | CRLException malformed) {
      return List.of();
    }
  }

  /** An authority may have several rules, and what one of them revokes no other may admit. */
  static void shareRevocations(List<CertificateRule> rules) {
    List<CRL> all = rules.stream().flatMap(rule -> rule.revocations.stream()).toList();
    rules.replaceAll(rule -> new CertificateRule(rule.authorities, all, rule.field, rule.scopes));
  }

  public boolean covers(Entry account) {
    return account.isWithin(EntryId.BASE) && scopes.depth(account) != Scopes.NOT_COVERED;
  }

  /**
   * Whether the chain leads to one of the authorities, and is good for a TLS client at that time.
   */
  boolean trusts(List<X509Certificate> chain, long now) {
    if (chain.stream().anyMatch(this::isRevoked)) {
      return false;
    }
    try {
      var terms =
          new PKIXBuilderParameters(
              authorities.stream()
                  .filter(authority -> !isRevoked(authority))
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      terms.setDate(Date.from(Instant.ofEpochMilli(now)));
      // No sign-in may wait for another service, so only the rule's own lists count.
      terms.setRevocationEnabled(false);
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(terms));
      ((X509TrustManager) factory.getTrustManagers()[0])
          .checkClientTrusted(
              chain.toArray(X509Certificate[]::new),
              chain.getFirst().getPublicKey().getAlgorithm());
      return true;
    } catch (GeneralSecurityException untrusted) {
      return false;
    }
  }

  private boolean isRevoked(Certificate certificate) {
    return revocations.stream().anyMatch(list -> list.isRevoked(certificate));
  }
}
