package dev.ratchet.ldap.tls;

import dev.ratchet.platform.PairFiles;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;

/** A key and its certificates, its own first. */
public record CertifiedKey(List<X509Certificate> chain, PrivateKey key) {
  public static CertifiedKey of(PairFiles.Content pem) throws IOException {
    try {
      return new CertifiedKey(List.of(PemFiles.chain(pem.chain())), PemFiles.privateKey(pem.key()));
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
