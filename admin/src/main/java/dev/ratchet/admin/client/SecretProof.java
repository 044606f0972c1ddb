package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.Keyring;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;

/** By the cluster secret, as {@link ClusterAccess} describes. */
public final class SecretProof implements Proof {
  private final Supplier<Keyring> keyring;
  private final Map<ClusterSecret, SSLSocketFactory> sockets = new ConcurrentHashMap<>();

  public SecretProof(Supplier<Keyring> keyring) {
    this.keyring = keyring;
  }

  /** During a rotation, a server is sent the token of no other secret than the one it proves. */
  @Override
  public HttpURLConnection open(URI target, Request request, OwnRequest own) throws IOException {
    Keyring held = keyring.get();
    try {
      return request.send(connection(held.inUse(), target));
    } catch (IOException e) {
      if (held.rotating() && e.getCause() instanceof SSLHandshakeException) {
        return request.send(connection(held.secrets().getLast(), target));
      }
      throw e;
    }
  }

  private HttpURLConnection connection(ClusterSecret secret, URI target) throws IOException {
    var connection = (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      sockets.keySet().retainAll(keyring.get().secrets());
      https.setSSLSocketFactory(
          sockets.computeIfAbsent(secret, _ -> new PinnedSockets(secret.certificate())));
    } else if (!InetAddress.getByName(target.getHost()).isLoopbackAddress()) {
      throw new IOException(
          target.resolve("/") + ": credentials go to other machines only over https://");
    }
    connection.setRequestProperty("Authorization", "Bearer " + ClusterAccess.token(secret));
    connection.setRequestProperty(ClusterAccess.LABEL_HEADER, secret.label().text());
    return connection;
  }
}
