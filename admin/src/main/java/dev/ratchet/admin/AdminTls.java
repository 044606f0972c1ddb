package dev.ratchet.admin;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.ldap.tls.CipherSuites;
import dev.ratchet.ldap.tls.PemFiles;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the HTTPS certificate. Ratchet's own commands get the cluster secret's. Everyone else
 * gets the one for clients, which is read again when it changes.
 */
final class AdminTls extends X509ExtendedKeyManager {

  private final Server server;
  private final ClientCertificateFiles files;
  private final Map<String, Identity> identities = new ConcurrentHashMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Identity(X509Certificate[] chain, PrivateKey key) {
    Identity(X509Certificate certificate, PrivateKey key) {
      this(new X509Certificate[] {certificate}, key);
    }
  }

  private AdminTls(Server server) {
    this.server = server;
    this.files = ClientCertificateFiles.of(server.config());
  }

  static Supplier<SSLEngine> engines(Server server) {
    SSLContext context;
    try {
      context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {new AdminTls(server)}, new TrustManager[0], null);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    return () -> {
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(false);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {ClusterAccess.PROTOCOL, "http/1.1"});
      parameters.setCipherSuites(CipherSuites.FORWARD_SECRET.toArray(String[]::new));
      engine.setSSLParameters(parameters);
      return engine;
    };
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    ClusterSecret secret = server.secret().current().inUse();
    boolean ours = ClusterAccess.PROTOCOL.equals(engine.getHandshakeApplicationProtocol());
    String alias = secret.label().text() + (ours ? "" : " " + files.version());
    Identity identity =
        identities.computeIfAbsent(
            alias,
            _ -> ours ? new Identity(secret.certificate(), secret.key()) : forClients(secret));
    return identity.key().getAlgorithm().equals(keyType) ? alias : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return Objects.requireNonNull(identities.get(alias)).chain();
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return Objects.requireNonNull(identities.get(alias)).key();
  }

  /** With no certificate at all, a probe that verifies none must still get its answer. */
  private Identity forClients(ClusterSecret secret) {
    if (!server.config().has(Setting.TLS_CERTIFICATE)) {
      if (secret.asAuthority().orElse(null) instanceof ClientAuthority authority) {
        ServerCertificate issued = authority.issue(List.of(server.config().host(), "localhost"));
        return new Identity(issued.certificate(), issued.key());
      } else if (!Files.exists(files.certificate())) {
        return new Identity(secret.certificate(), secret.key());
      }
    }
    try {
      return new Identity(
          PemFiles.chain(Files.readAllBytes(files.certificate())),
          PemFiles.privateKey(Files.readAllBytes(files.key())));
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot read " + files.certificate() + " and its key", e);
    }
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }
}
