package dev.ratchet.admin.client;

import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.SecretPlea;
import dev.ratchet.peer.trust.ServerKey;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;

/**
 * How an archive asks for the secret that a removal has made. It cannot yet recognise a server, so
 * it sends nothing private, and the {@link SecretParcel} proves its own sender.
 */
public record ArchivePlea(Keyring held, ServerKey key) implements Proof {
  public Keyring make(AdminClient like, String url) throws IOException {
    try {
      byte[] plea = plea().encode();
      Envelope answer =
          like.with(this)
              .ask(url, "archive/secret", Envelope.of(out -> out.bytes(plea)), Envelope.class);
      Keyring next = SecretParcel.open(answer.open().bytes(), List.of(key), held, _ -> false);
      held.requireForward(next);
      return next;
    } catch (CertificateException | RuntimeException e) {
      throw new IOException(url + " gave no usable secret", e);
    }
  }

  private SecretPlea plea() {
    return new SecretPlea(SecretPlea.ARCHIVE + key.publicKey(), held.inUse().certificate());
  }

  @Override
  public HttpURLConnection open(URI target, Request request, OwnRequest own) throws IOException {
    var connection = (HttpURLConnection) target.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(new PinnedSockets(plea().held(), plea()::suits));
    }
    return request.send(connection);
  }
}
