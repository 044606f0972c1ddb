package dev.ratchet.security.policy;

import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraintValidatorException;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.asn1.x509.OtherName;
import org.bouncycastle.asn1.x509.PKIXNameConstraintValidator;
import org.jspecify.annotations.Nullable;

/**
 * An authority's name constraints. Each applies only to names of its form (RFC 5280, 4.2.1.10). The
 * JDK's check takes a person's cn for a host's name, and knows no Microsoft principal names.
 */
final class NameLimits {
  private NameLimits() {}

  /** {@code hosts} count as DNS names of the issued certificate, beside its own. */
  static boolean allow(X509Certificate authority, X509Certificate issued, List<String> hosts) {
    if (!(extension(authority, Extension.nameConstraints) instanceof byte[] encoded)) {
      return true;
    }
    try {
      NameConstraints limits = NameConstraints.getInstance(encoded);
      List<GeneralName> names = namesIn(issued);
      hosts.forEach(host -> names.add(new GeneralName(GeneralName.dNSName, host)));
      for (GeneralName name : names) {
        List<GeneralName> permitted = ofSameForm(name, limits.getPermittedSubtrees());
        if ((!permitted.isEmpty() && !isWithinAny(name, permitted))
            || isWithinAny(name, ofSameForm(name, limits.getExcludedSubtrees()))) {
          return false;
        }
      }
      return true;
    } catch (IOException | RuntimeException malformed) {
      return false;
    }
  }

  private static byte @Nullable [] extension(X509Certificate of, ASN1ObjectIdentifier id) {
    return of.getExtensionValue(id.getId()) instanceof byte[] wrapped
        ? ASN1OctetString.getInstance(wrapped).getOctets()
        : null;
  }

  private static List<GeneralName> namesIn(X509Certificate certificate) {
    List<GeneralName> names = new ArrayList<>();
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    if (subject.getRDNs().length > 0) {
      names.add(new GeneralName(subject));
    }
    if (extension(certificate, Extension.subjectAlternativeName) instanceof byte[] others) {
      names.addAll(List.of(GeneralNames.getInstance(others).getNames()));
    }
    // An address in the subject finds an account too.
    CertificateField.MAIL
        .namesIn(certificate)
        .forEach(address -> names.add(new GeneralName(GeneralName.rfc822Name, address)));
    return names;
  }

  private static List<GeneralName> ofSameForm(GeneralName name, GeneralSubtree @Nullable [] trees) {
    return trees == null
        ? List.of()
        : Stream.of(trees)
            .map(GeneralSubtree::getBase)
            .filter(base -> form(base).equals(form(name)))
            .toList();
  }

  private static String form(GeneralName name) {
    return name.getTagNo() == GeneralName.otherName
        ? OtherName.getInstance(name.getName()).getTypeID().getId()
        : Integer.toString(name.getTagNo());
  }

  private static boolean isWithinAny(GeneralName name, List<GeneralName> bases) throws IOException {
    for (GeneralName base : bases) {
      if (isWithin(name, base)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isWithin(GeneralName name, GeneralName base) throws IOException {
    String limit = text(base);
    if (limit.isEmpty()) {
      return true;
    } else if (form(base).equals(CertificateField.UPN_OID)) {
      return (limit.startsWith("@") || limit.startsWith("."))
          ? text(name).endsWith(limit)
          : (text(name).equals(limit) || text(name).endsWith("@" + limit));
    } else if (base.getTagNo() == GeneralName.directoryName) {
      X500Name top = X500Name.getInstance(base.getName());
      RDN[] own = X500Name.getInstance(name.getName()).getRDNs();
      X500Name start = new X500Name(Arrays.copyOf(own, Math.min(own.length, top.getRDNs().length)));
      return new X500Principal(start.getEncoded()).equals(new X500Principal(top.getEncoded()));
    }
    try {
      PKIXNameConstraintValidator validator = new PKIXNameConstraintValidator();
      validator.intersectPermittedSubtree(new GeneralSubtree(base));
      validator.checkPermitted(name);
      return true;
    } catch (NameConstraintValidatorException outside) {
      return false;
    }
  }

  private static String text(GeneralName name) {
    Object value =
        name.getTagNo() == GeneralName.otherName
            ? OtherName.getInstance(name.getName()).getValue()
            : name.getName();
    return value.toString().toLowerCase(Locale.ROOT);
  }
}
