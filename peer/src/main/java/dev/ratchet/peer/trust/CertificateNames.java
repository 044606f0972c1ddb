package dev.ratchet.peer.trust;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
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

  /**
   * These names and the host's. Where they name another server both by its host and in some domain,
   * a short host gets a name in that domain too.
   */
  public List<String> extendedTo(String host, List<String> servers) {
    Set<String> labels =
        servers.stream()
            .filter(this::cover)
            .flatMap(name -> label(name).stream())
            .collect(Collectors.toSet());
    Set<String> names = new LinkedHashSet<>(List.of(host));
    names.addAll(all);
    // Whoever owns any domain can give a server there any first label.
    if (!host.contains(".") && label(host).orElse(null) instanceof String own) {
      for (String name : all) {
        label(name)
            .filter(labels::contains)
            .ifPresent(other -> names.add(own + name.substring(other.length())));
      }
    }
    return List.copyOf(names);
  }

  /** The first one, which an IP address lacks. */
  private static Optional<String> label(String name) {
    return NetUtil.createByteArrayFromIpAddressString(name) != null
        ? Optional.empty()
        : Optional.of(name.replaceFirst("\\..*", "").toLowerCase(Locale.ROOT));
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
