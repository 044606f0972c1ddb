package dev.ratchet.peer;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A certificate for LDAPS and HTTPS, signed by the cluster's authority, with its key. */
public record ServerCertificate(X509Certificate certificate, PrivateKey key) {

  /** Writes both as PEM, replacing earlier files. Only its owner can read the key. */
  public void write(Path certificateFile, Path keyFile) throws IOException {
    Path draft = keyFile.resolveSibling(keyFile.getFileName() + ".new");
    Files.deleteIfExists(draft);
    Pem.createPrivate(draft, Pem.of(key));
    Files.move(draft, keyFile, ATOMIC_MOVE);
    Files.writeString(certificateFile, Pem.of(certificate));
  }
}
