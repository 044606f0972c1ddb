package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.platform.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/** Signs the certificates that LDAP and HTTPS clients see. No server needs it. */
public record ClientAuthority(X509Certificate certificate, PrivateKey key) {
  public static ClientAuthority generate() {
    return Certificates.newAuthority();
  }

  public static ClientAuthority load(Path file) throws IOException {
    try {
      ClientAuthority authority =
          Pem.readPairs(Files.readString(file, ISO_8859_1), ClientAuthority::new).getFirst();
      if (authority.certificate.getBasicConstraints() < 0) {
        throw new IllegalArgumentException("its certificate may not sign others");
      }
      return authority;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is not a certificate authority: " + e.getMessage(), e);
    }
  }

  /** Writes the certificate and the key, for their owner alone. It never replaces a file. */
  public void create(Path file) throws IOException {
    PrivateFiles.create(file, Pem.of(certificate) + Pem.of(key));
  }

  /** Adds the certificate, without its key, to a file of those that clients trust. */
  public void addTo(Path trusted) throws IOException {
    String others = Files.exists(trusted) ? Files.readString(trusted, ISO_8859_1) : "";
    if (!others.contains(Pem.of(certificate))) {
      Files.writeString(trusted, Pem.of(certificate) + others, ISO_8859_1);
    }
  }

  /**
   * Issues a certificate for LDAPS and HTTPS. It takes about half a second in a cold JVM, so it
   * does not belong on a server's start-up path.
   *
   * @param hostNames DNS names or IP addresses; at least one
   */
  public ServerCertificate issue(List<String> hostNames) {
    if (hostNames.isEmpty()) {
      throw new IllegalArgumentException("a certificate needs at least one host name");
    }
    return Certificates.issue(this, hostNames);
  }

  /** Whether it comes from this or another authority that Ratchet made. */
  public static boolean anySigned(X509Certificate issued) {
    return issued.getIssuerX500Principal().getName().startsWith("CN=Ratchet ");
  }

  public boolean signed(X509Certificate issued) {
    return issued.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }
}
