package dev.ratchet.admin.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** How a client and a server recognise each other. The server goes first. */
public sealed interface Proof permits SecretProof, PersonProof, PassProof, ArchivePlea {
  /** Sends the caller's request over a connection that is not open yet. */
  interface Request {
    HttpURLConnection send(HttpURLConnection connection) throws IOException;
  }

  /** The same for a request of the proof's own, which is a POST if it has a body. */
  interface OwnRequest {
    HttpURLConnection send(HttpURLConnection connection, @Nullable Object body) throws IOException;
  }

  /** A server's answer that is no success. */
  final class Refused extends IOException {
    private static final long serialVersionUID = 1;

    final int code;

    Refused(int code, String message) {
      super(message);
      this.code = code;
    }

    /** As with a server of an earlier release. */
    public boolean isUnknownRoute() {
      return code == HttpURLConnection.HTTP_NOT_FOUND;
    }
  }

  /** Returns the connection once the request has succeeded. */
  HttpURLConnection open(URI target, Request request, OwnRequest own) throws IOException;
}
