package dev.ratchet.peer.trust;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;

/** The host names and IP addresses for which a client accepts a certificate. */
public record CertificateNames(List<String> all) {
  public static CertificateNames of(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return new CertificateNames(
          names == null
              ? List.of()
              : names.stream()
                  .filter(name ->
                      name.getFirst().equals(GeneralName.dNSName)
                          || name.getFirst().equals(GeneralName.iPAddress))
                  .map(name -> String.valueOf(name.get(1)))
                  .toList());
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("the certificate's names cannot be read", e);
    }
  }

  /** A wildcard stands for one whole label, the first (RFC 9525, section 6.3). */
  public boolean cover(String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return all.stream()
          .anyMatch(
              name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
    }
    String wildcard = host.replaceFirst("^[^.]+\\.", "*.");
    return all.stream()
        .anyMatch(name -> name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard));
  }
}
