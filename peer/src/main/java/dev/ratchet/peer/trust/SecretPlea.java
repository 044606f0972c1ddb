package dev.ratchet.peer.trust;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Optional;

/**
 * Asks for a {@link SecretParcel}, since nobody may think of dialling a server that was long away.
 * It proves nothing, and need not: only the server that it names can open the answer.
 *
 * @param held a secret that this server holds
 */
public record SecretPlea(String address, X509Certificate held) {
  /** Where a parcel has the length of its sender's key. */
  private static final int MARK = 0;

  /** An archive has no address, so it goes by this and its public key. */
  public static final String ARCHIVE = "archive ";

  /** It is empty if the bytes may be a parcel. */
  public static Optional<SecretPlea> in(byte[] bytes) throws CertificateException {
    ByteReader in = new ByteReader(bytes);
    if (in.unsignedByte() != MARK) {
      return Optional.empty();
    }
    String address = in.text();
    var held =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(in.bytes()));
    return Optional.of(new SecretPlea(address, (X509Certificate) held));
  }

  /** Whether a holder of that secret could grant it. */
  public boolean suits(X509Certificate secret) {
    return Entitlement.follows(secret, held);
  }

  public byte[] encode() throws CertificateException {
    return new ByteWriter().unsignedByte(MARK).text(address).bytes(held.getEncoded()).toArray();
  }
}
