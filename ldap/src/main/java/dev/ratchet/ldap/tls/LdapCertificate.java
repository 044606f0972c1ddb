package dev.ratchet.ldap.tls;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import dev.ratchet.ldap.settings.LdapSettings.TlsFiles;
import dev.ratchet.platform.PairFiles;
import dev.ratchet.platform.PairFiles.Content;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The server's certificate, read again when its files change. Files that do not make a working
 * pair, as in the middle of a renewal, or whose chain clients would refuse, leave the last good
 * pair in use, also after a restart.
 */
public final class LdapCertificate {
  private static final System.Logger LOG = System.getLogger(LdapCertificate.class.getName());

  private final TlsFiles files;
  private final PairFiles pair;
  private Content good;
  private @Nullable Content refused;
  private volatile String fault = "";
  private volatile CertifiedKey shown;
  private volatile SslContext context;

  public LdapCertificate(TlsFiles files) throws IOException {
    this.files = files;
    pair = new PairFiles(files.certificateChain(), files.privateKey());
    try {
      good = pair.read();
      context = tried(files, good);
      if (pair.hasKept()) {
        requireNoWorse(pair.kept(), good);
      }
    } catch (IOException e) {
      if (!pair.hasKept()) {
        throw e;
      }
      good = pair.kept();
      context = tried(files, good);
      fault = String.valueOf(e.getMessage());
      LOG.log(WARNING, "starting with the previous LDAP certificate: {0}", fault);
    }
    shown = CertifiedKey.of(good);
    if (fault.isEmpty() && pair.hasKept()) {
      endChange();
    }
  }

  public SslContext context() {
    return context;
  }

  /** What clients get now, which the files may be ahead of. */
  public CertifiedKey shown() {
    return shown;
  }

  /** Why the files are not in use, or the empty string. */
  public String fault() {
    return fault;
  }

  public synchronized void reloadIfChanged() {
    Content unusable = null;
    try {
      Content seen = pair.read();
      if ((fault.isEmpty() && seen.sameAs(good)) || (refused != null && seen.sameAs(refused))) {
        return;
      }
      unusable = seen;
      SslContext next = tried(files, seen);
      // The time may mend a chain, so that is judged at every look.
      unusable = null;
      requireNoWorse(good, seen);
      endChange();
      shown = CertifiedKey.of(seen);
      context = next;
      good = seen;
      refused = null;
      fault = "";
      LOG.log(INFO, "reloaded the LDAP certificate {0}", files.certificateChain());
    } catch (IOException e) {
      refused = unusable;
      if (!fault.equals(e.getMessage())) {
        keepGood();
        fault = String.valueOf(e.getMessage());
        LOG.log(WARNING, "keeping the previous LDAP certificate: {0}", fault);
      }
    }
  }

  /** Throws if clients would refuse the new chain, and still accept the old one. */
  private void requireNoWorse(Content old, Content next) throws IOException {
    List<X509Certificate> earlier;
    try {
      earlier = CertifiedKey.of(old).chain();
    } catch (IOException brokenItself) {
      return;
    }
    List<X509Certificate> chain = CertifiedKey.of(next).chain();
    Instant now = Instant.now();
    Optional<String> flaw =
        ChainFlaws.find(chain, now).or(() -> ChainFlaws.findLoss(earlier, chain));
    if (flaw.isPresent() && ChainFlaws.find(earlier, now).isEmpty()) {
      throw new IOException("clients would refuse " + files.certificateChain() + ": " + flaw.get());
    }
  }

  private void keepGood() {
    try {
      pair.keep(good);
    } catch (IOException e) {
      LOG.log(
          WARNING,
          "cannot save the previous LDAP certificate for the next start: {0}",
          e.toString());
    }
  }

  private void endChange() {
    try {
      pair.endChange();
    } catch (IOException e) {
      // A host may supply the files on a file system that has no sync.
      LOG.log(DEBUG, "cannot sync the LDAP certificate", e);
    }
  }

  /** Makes new session-ticket keys, so that no TLS session outlives a revert or a clone. */
  public synchronized void forgetSessions() {
    try {
      context = build(files, good);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only a handshake shows that the key belongs to the certificate. This one is in memory. */
  private static SslContext tried(TlsFiles files, Content pem) throws IOException {
    SslContext context = build(files, pem);
    PrivateKey key = PemFiles.privateKey(pem.key());
    if (!(key instanceof RSAKey || key instanceof ECKey)) {
      throw new IOException(
          files.privateKey() + " is a key for " + key.getAlgorithm() + "; use RSA or ECDSA");
    }
    SslHandler handler =
        SslContextBuilder.forClient()
            .sslProvider(clientFor(key))
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(handler);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        relay(client, server);
        relay(server, client);
      }
      handler.handshakeFuture().resultNow();
      return context;
    } catch (DecoderException | IllegalStateException e) {
      throw new IOException(
          files.privateKey() + " is not the key of the certificate " + files.certificateChain(), e);
    } finally {
      client.close().addListener(_ -> client.releaseOutbound());
      server.close().addListener(_ -> server.releaseOutbound());
    }
  }

  /** BoringSSL's client takes no signature on P-521. The JDK's does, but is slow to load. */
  private static SslProvider clientFor(PrivateKey key) {
    return key instanceof ECKey curve && curve.getParams().getOrder().bitLength() == 521
        ? SslProvider.JDK
        : SslProvider.OPENSSL;
  }

  private static void relay(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }

  private static SslContext build(TlsFiles files, Content pem) throws IOException {
    try {
      X509Certificate[] chain = PemFiles.chain(pem.chain());
      return SslContextBuilder.forServer(PemFiles.privateKey(pem.key()), chain)
          // It lives only in memory, and PKCS#12's key derivation would add 0.1 s to each start.
          .keyStoreType("JKS")
          // A client's certificate means nothing until a bind, which checks it by the rules.
          .trustManager(InsecureTrustManagerFactory.INSTANCE)
          .sslProvider(SslProvider.OPENSSL)
          .protocols("TLSv1.3", "TLSv1.2")
          .ciphers(CipherSuites.FORWARD_SECRET)
          .option(OpenSslContextOption.USE_TASKS, false)
          // Compressing the certificate again for every handshake saves only a few bytes.
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build())
          .build();
    } catch (IOException | CertificateException | RuntimeException e) {
      throw new IOException(
          "%s and %s are not a PEM certificate and its unencrypted key: %s"
              .formatted(files.certificateChain(), files.privateKey(), e.getMessage()),
          e);
    }
  }
}
