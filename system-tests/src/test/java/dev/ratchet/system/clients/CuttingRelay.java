package dev.ratchet.system.clients;

import com.unboundid.asn1.ASN1Element;
import com.unboundid.asn1.ASN1Exception;
import com.unboundid.asn1.ASN1Sequence;
import com.unboundid.ldap.protocol.LDAPMessage;
import dev.ratchet.system.Cluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Carries one client's sign-in and search to a server, and cuts the answer short. */
final class CuttingRelay implements AutoCloseable {
  private static final int PATIENCE_MILLIS = (int) Cluster.PATIENCE.toMillis();

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final URI server;

  CuttingRelay(String serverUrl) throws IOException {
    server = URI.create(serverUrl);
    listener.setSoTimeout(PATIENCE_MILLIS);
  }

  String url() {
    return "ldap://127.0.0.1:" + listener.getLocalPort();
  }

  /**
   * Passes at most that many of the server's messages, and waits until the client has hung up.
   * Returns whether the search's result was among them.
   */
  boolean pass(int messages)
      throws IOException, ASN1Exception, InterruptedException, ExecutionException {
    try (Socket client = listener.accept();
        Socket upstream = new Socket(server.getHost(), server.getPort())) {
      client.setSoTimeout(PATIENCE_MILLIS);
      FutureTask<Long> requests =
          new FutureTask<>(() -> client.getInputStream().transferTo(upstream.getOutputStream()));
      Thread.startVirtualThread(requests);
      boolean done = false;
      for (int passed = 0; passed < messages && !done; passed++) {
        ASN1Element message = ASN1Element.readFrom(upstream.getInputStream());
        message.writeTo(client.getOutputStream());
        byte type = ASN1Sequence.decodeAsSequence(message).elements()[1].getType();
        done = type == LDAPMessage.PROTOCOL_OP_TYPE_SEARCH_RESULT_DONE;
      }
      client.shutdownOutput();
      requests.get();
      return done;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
