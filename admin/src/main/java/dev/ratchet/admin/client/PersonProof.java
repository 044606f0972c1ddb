package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.api.Messages.Ticket;
import dev.ratchet.ldap.tls.PemFiles;
import dev.ratchet.platform.Json;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * By a person's password. It always speaks TLS, also on loopback, and only to a server that has a
 * certificate for its name from the given authority. The first such server gives it a ticket for
 * all, so a one-time code is used once, and a wrong password is sent once.
 */
public final class PersonProof implements Proof {
  private final CommandSignIn person;
  private final SSLSocketFactory sockets;
  private volatile @Nullable Ticket ticket;

  public PersonProof(CommandSignIn person, Path authority) throws IOException {
    this.person = person;
    try {
      var context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(PemFiles.chain(Files.readAllBytes(authority)))
              .build();
      sockets = ((JdkSslContext) context).context().getSocketFactory();
    } catch (CertificateException | IllegalArgumentException e) {
      throw new IOException(authority + " holds no authority's certificate, as PEM", e);
    }
  }

  /** Why the sign-in was refused, if it was. */
  Optional<String> refusal() {
    return Optional.ofNullable(ticket).map(Ticket::refusal).filter(why -> !why.isEmpty());
  }

  @Override
  public HttpURLConnection open(URI target, Request request, OwnRequest own) throws IOException {
    try {
      Ticket shown = ticket instanceof Ticket held ? held : signIn(target, own, null);
      try {
        return request.send(showing(shown, target));
      } catch (Refused e) {
        if (e.code != HttpURLConnection.HTTP_UNAUTHORIZED) {
          throw e;
        }
        return request.send(showing(signIn(target, own, shown), target));
      }
    } catch (IOException e) {
      // A server that has said this much must not be taken for dead, and removed.
      if (target.getPath().equals("/api/status")
          && (e instanceof Refused || e.getCause() instanceof SSLException)) {
        throw new IOException(
            ClusterAccess.TURNED_AWAY + "did not tell its status: " + e.getMessage(), e);
      }
      throw e;
    }
  }

  private Ticket signIn(URI target, OwnRequest own, @Nullable Ticket outdated) throws IOException {
    // A server that hangs must do so here, and not while the others wait for their ticket.
    own.send(connection(target.resolve("/live")), null).getInputStream().close();
    synchronized (this) {
      if (ticket instanceof Ticket held && !held.equals(outdated)) {
        return held;
      }
      HttpURLConnection answer =
          own.send(connection(target.resolve("/api/command/sign-in")), person);
      try (InputStream in = answer.getInputStream()) {
        Ticket given = Json.read(Ticket.class, in.readAllBytes());
        ticket = given;
        return given;
      }
    }
  }

  private HttpURLConnection showing(Ticket shown, URI target) throws IOException {
    if (shown.text().isEmpty()) {
      throw new IOException(shown.refusal());
    }
    HttpURLConnection connection = connection(target);
    connection.setRequestProperty("Authorization", ClusterAccess.TICKET + shown.text());
    return connection;
  }

  HttpURLConnection connection(URI target) throws IOException {
    URI secure = URI.create(target.toString().replaceFirst("^http:", "https:"));
    var connection = (HttpsURLConnection) secure.toURL().openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(sockets);
    return connection;
  }
}
