package dev.ratchet.admin;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.ldap.tls.CertifiedKey;
import dev.ratchet.ldap.tls.CipherSuites;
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
 * gets the one for clients. With none, a probe that verifies none still gets its answer.
 */
final class AdminTls extends X509ExtendedKeyManager {

  private final Server server;
  private final ClientCertificateFiles files;
  private final Map<String, CertifiedKey> identities = new ConcurrentHashMap<>();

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
    String alias = secret.label().text();
    Supplier<CertifiedKey> maker =
        () -> new CertifiedKey(List.of(secret.certificate()), secret.key());
    boolean configured = server.config().has(Setting.TLS_CERTIFICATE);
    if (!ours
        && !configured
        && secret.asAuthority().orElse(null) instanceof ClientAuthority authority) {
      alias += " issued";
      maker = () -> issue(authority);
    } else if (!ours && (configured || Files.exists(files.certificate()))) {
      CertifiedKey shown = forClients();
      alias = ServerCertificate.pem(shown.chain().getFirst()) + shown.hashCode();
      maker = () -> shown;
    }
    CertifiedKey identity = remember(alias, maker);
    return identity.key().getAlgorithm().equals(keyType) ? alias : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return Objects.requireNonNull(identities.get(alias)).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return Objects.requireNonNull(identities.get(alias)).key();
  }

  private CertifiedKey remember(String alias, Supplier<CertifiedKey> maker) {
    return identities.computeIfAbsent(alias, _ -> maker.get());
  }

  private CertifiedKey issue(ClientAuthority authority) {
    ServerCertificate issued = authority.issue(List.of(server.config().host(), "localhost"));
    return new CertifiedKey(List.of(issued.certificate()), issued.key());
  }

  private CertifiedKey forClients() {
    try {
      return ClientCertificateFiles.inUse(server);
    } catch (IOException e) {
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
