package dev.ratchet.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import java.util.UUID;

/**
 * The join secret: one PEM file with the cluster's certificate authority and its key. The host
 * supplies it outside the data directory, so a copied disk alone cannot join.
 *
 * <p>Every server presents the authority's own certificate to its peers and accepts no other. A
 * clone therefore needs no certificate of its own, and one issued for LDAPS cannot pose as a peer.
 */
public final class ClusterSecret {
  private final X509Certificate certificate;
  private final PrivateKey key;

  ClusterSecret(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /** Makes a new cluster's secret, readable by its owner alone. It never replaces a file. */
  public static ClusterSecret create(Path file) throws IOException {
    return create(file, UUID.randomUUID());
  }

  /** For a caller that needs the new cluster's ID sooner. */
  public static ClusterSecret create(Path file, UUID clusterId) throws IOException {
    ClusterSecret secret = Certificates.newAuthority(clusterId);
    try {
      Pem.createPrivate(file, Pem.of(secret.certificate) + Pem.of(secret.key));
    } catch (FileAlreadyExistsException e) {
      throw new IOException(file + " already exists, and a cluster secret is never replaced", e);
    }
    return secret;
  }

  public static ClusterSecret load(Path file) throws IOException {
    String text;
    try {
      text = Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException e) {
      throw new IOException(
          "no cluster secret at " + file + ": copy the one that `ratchet init` made", e);
    }
    try {
      var certificate = new ByteArrayInputStream(Pem.read(text, Pem.CERTIFICATE));
      var key = new PKCS8EncodedKeySpec(Pem.read(text, Pem.PRIVATE_KEY));
      return new ClusterSecret(
          (X509Certificate)
              CertificateFactory.getInstance("X.509").generateCertificate(certificate),
          KeyFactory.getInstance("EC").generatePrivate(key));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not a cluster secret: " + e.getMessage(), e);
    }
  }

  /** The ID is the serial number of the authority's certificate. */
  public UUID clusterId() {
    var serial = certificate.getSerialNumber();
    return new UUID(serial.shiftRight(Long.SIZE).longValue(), serial.longValue());
  }

  /** The authority's certificate, which is public: LDAPS and HTTPS clients trust it. */
  public X509Certificate certificate() {
    return certificate;
  }

  /** Writes the authority's certificate without its key, for clients. */
  public void writeCertificate(Path file) throws IOException {
    Files.writeString(file, Pem.of(certificate));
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

  /** For other TLS ports on which only holders of the secret may meet. */
  public PrivateKey key() {
    return key;
  }
}
