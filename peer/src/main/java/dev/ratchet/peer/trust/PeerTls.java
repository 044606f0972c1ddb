package dev.ratchet.peer.trust;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;

/**
 * Mutual TLS 1.3 in which both ends prove that they hold a cluster secret.
 *
 * <p>No session is ever resumed. BoringSSL keeps its random state per thread and seeds it from the
 * kernel, so handshakes on a new run's new threads share nothing with a memory clone's.
 */
public final class PeerTls {
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private final SslContext server;
  private final SslContext client;
  private final AtomicBoolean released = new AtomicBoolean();

  public PeerTls(KeyringSource keyring) throws SSLException {
    Identity identity = new Identity(keyring);
    server = build(SslContextBuilder.forServer(identity).clientAuth(ClientAuth.REQUIRE), identity);
    client = build(SslContextBuilder.forClient().keyManager(identity), identity);
  }

  public SslHandler handler(boolean dialing, ByteBufAllocator allocator) {
    SslHandler handler = (dialing ? client : server).newHandler(allocator);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  /**
   * The contexts' native callbacks are roots for the collector, and reach the keyring's owner and
   * through it these contexts. So no finalizer would ever free them, or the run that they belong
   * to.
   */
  public void release() {
    if (released.compareAndSet(false, true)) {
      ReferenceCountUtil.release(server);
      ReferenceCountUtil.release(client);
    }
  }

  private static SslContext build(SslContextBuilder builder, Identity identity)
      throws SSLException {
    SslContext context =
        builder
            .sslProvider(SslProvider.OPENSSL_REFCNT)
            .protocols("TLSv1.3")
            .trustManager(identity)
            .option(OpenSslContextOption.USE_TASKS, false)
            // Loading zlib for one small certificate would only slow the first handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            .endpointIdentificationAlgorithm(null)
            .build();
    ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
    return context;
  }

  /** The other end showed a certificate that is not on the keyring. */
  public static final class OtherSecretException extends CertificateException {
    private static final long serialVersionUID = 1L;

    public final X509Certificate shown;

    OtherSecretException(String message, X509Certificate shown) {
      super(message);
      this.shown = shown;
    }
  }

  /** Presents and pins the keyring's certificates, which spares a key store and path validation. */
  private static final class Identity extends X509ExtendedKeyManager implements X509TrustManager {
    private final KeyringSource keyring;

    Identity(KeyringSource keyring) {
      this.keyring = keyring;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      Keyring held = keyring.current();
      if (!held.accepts(chain[0])) {
        throw new OtherSecretException(
            held.inUse().label().explainMismatch(SecretLabel.of(chain[0])), chain[0]);
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      try {
        checkClientTrusted(chain, type);
      } catch (CertificateException e) {
        SecretLabel shown = SecretLabel.of(chain[0]);
        if (keyring.current().inUse().label().isReplacedBy(shown)) {
          keyring.outdatedBy(shown);
        }
        Succession.against(keyring.current(), chain[0]).ifPresent(keyring::shutOutBy);
        throw e;
      }
    }

    /** An alias names one secret, so a rotation between two calls cannot mix up two. */
    private String alias() {
      return keyring.current().inUse().label().text();
    }

    private ClusterSecret secret(String alias) {
      Keyring held = keyring.current();
      return held.inUse().label().text().equals(alias) ? held.inUse() : held.secrets().getLast();
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return new X509Certificate[] {secret(alias).certificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return secret(alias).key();
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {alias()};
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return new String[] {alias()};
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return alias();
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return alias();
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return alias();
    }

    @Override
    public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
      return alias();
    }
  }
}
