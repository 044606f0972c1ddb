package dev.ratchet.peer.trust;

import dev.ratchet.platform.PairFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A certificate with its key. One for LDAPS and HTTPS is signed by a {@link ClientAuthority}. */
public record ServerCertificate(X509Certificate certificate, PrivateKey key) {

  /** For a peer that trusts this very certificate. It can sign no other. */
  public static ServerCertificate selfSigned(String name) {
    return Certificates.newSelfSigned(name);
  }

  /** Writes both as PEM, replacing earlier files. Only its owner can read the key. */
  public void write(Path certificateFile, Path keyFile) throws IOException {
    new PairFiles(certificateFile, keyFile).replace(Pem.of(certificate), Pem.of(key));
  }

  /** Throws {@link IllegalArgumentException} unless the text is one that {@link #pem()} gives. */
  public static ServerCertificate parse(String pem) {
    return Pem.readPairs(pem, ServerCertificate::new).getFirst();
  }

  public String pem() {
    return pem(certificate) + Pem.of(key);
  }

  public static String pem(X509Certificate certificate) {
    return Pem.of(certificate);
  }
}
