package dev.ratchet.peer.trust;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.BiFunction;

/** PEM blocks (RFC 7468), without loading Bouncy Castle on the path to serving. */
final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";

  private Pem() {}

  static String of(X509Certificate certificate) {
    try {
      return block(CERTIFICATE, certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  static String of(PrivateKey key) {
    return block(PRIVATE_KEY, key.getEncoded());
  }

  /** Each certificate with the key of the same rank. Throws IllegalArgumentException. */
  static <T> List<T> readPairs(String text, BiFunction<X509Certificate, PrivateKey, T> pair) {
    List<byte[]> certificates = read(text, CERTIFICATE);
    List<byte[]> keys = read(text, PRIVATE_KEY);
    if (certificates.size() != keys.size()) {
      throw new IllegalArgumentException("it must have one key for each certificate");
    }
    List<T> pairs = new ArrayList<>();
    try {
      for (int i = 0; i < keys.size(); i++) {
        var certificate =
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(certificates.get(i)));
        PrivateKey key =
            KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keys.get(i)));
        pairs.add(pair.apply((X509Certificate) certificate, key));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return List.copyOf(pairs);
  }

  private static List<byte[]> read(String text, String label) {
    String header = "-----BEGIN " + label + "-----";
    List<byte[]> blocks = new ArrayList<>();
    for (int start = text.indexOf(header); start >= 0; start = text.indexOf(header, start + 1)) {
      int end = text.indexOf("-----END " + label + "-----", start);
      if (end < 0) {
        throw new IllegalArgumentException("a " + label + " block is cut short");
      }
      blocks.add(Base64.getMimeDecoder().decode(text.substring(start + header.length(), end)));
    }
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException("it has no " + label + " block");
    }
    return blocks;
  }

  private static String block(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
