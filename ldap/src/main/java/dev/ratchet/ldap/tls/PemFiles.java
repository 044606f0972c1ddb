package dev.ratchet.ldap.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.security.policy.CertificateFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Reads an operator's certificate and key. Netty's readers need Bouncy Castle's whole provider. */
public final class PemFiles {
  /** One file may hold both the chain and the key. */
  private static final Pattern KEY =
      Pattern.compile("-----BEGIN ([^-]*(?:KEY|PARAMETERS))-----[^-]*+-----END \\1-----\\R?");

  private PemFiles() {}

  public static X509Certificate[] chain(byte[] file) throws CertificateException {
    byte[] pem = KEY.matcher(new String(file, ISO_8859_1)).replaceAll("").getBytes(ISO_8859_1);
    if (!CertificateFile.isWhole(pem)) {
      throw new CertificateException("the file of certificates is cut short, or has none");
    }
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(pem))
        .toArray(new X509Certificate[0]);
  }

  public static PrivateKey privateKey(byte[] pem) throws IOException {
    try (PEMParser blocks = new PEMParser(new StringReader(new String(pem, UTF_8)))) {
      for (Object block = blocks.readObject(); block != null; block = blocks.readObject()) {
        Object key = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
        if (key instanceof PrivateKeyInfo info) {
          return new JcaPEMKeyConverter().getPrivateKey(info);
        }
      }
    }
    throw new IOException("there is no unencrypted key");
  }
}
