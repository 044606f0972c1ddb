package dev.ratchet.bench.wire;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Checks each host's certificate once. The check takes a millisecond, which real clients spend on
 * their own processors, and which here would hold up every other session of the event loop. The
 * server's work is the same: each handshake still proves that it has the certificate's key.
 */
final class KnownCertificates extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager full;
  private final Map<String, ByteBuffer> byAddress = new ConcurrentHashMap<>();

  /** Trusts the certificates in a PEM file, or without one the JVM's own. */
  KnownCertificates(@Nullable Path caFile) throws IOException, GeneralSecurityException {
    KeyStore trusted = null;
    if (caFile != null) {
      trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      try (InputStream pem = Files.newInputStream(caFile)) {
        for (Certificate issuer :
            CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          trusted.setCertificateEntry("ca" + trusted.size(), issuer);
        }
      }
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    full = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    String address = engine.getPeerHost() + ":" + engine.getPeerPort();
    ByteBuffer presented = ByteBuffer.wrap(chain[0].getEncoded());
    if (!presented.equals(byAddress.get(address))) {
      full.checkServerTrusted(chain, type, engine);
      byAddress.put(address, presented);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    full.checkServerTrusted(chain, type, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    full.checkServerTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    full.checkClientTrusted(chain, type, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    full.checkClientTrusted(chain, type, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    full.checkClientTrusted(chain, type);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return full.getAcceptedIssuers();
  }
}
