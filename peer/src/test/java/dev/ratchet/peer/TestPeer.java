package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.replication.wire.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A network on a free loopback port, with its events in a queue. */
final class TestPeer implements LinkEvents, AutoCloseable {
  record Opened(long link) {}

  record Received(long link, Message message) {}

  record Closed(long link) {}

  final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  final String address = freeAddress();
  final PeerNetwork network;

  TestPeer(KeyringSource keyring, Path blockedPeers) throws IOException {
    network =
        PeerNetwork.open(
            new PeerSettings(keyring, address, Addresses.resolve(address), blockedPeers), this);
  }

  static String freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }

  <T> T next(Class<T> kind) throws InterruptedException {
    Object event = events.poll(30, TimeUnit.SECONDS);
    assertThat(event).isInstanceOf(kind);
    return kind.cast(event);
  }

  @Override
  public void opened(long link, long nonce) {
    events.add(new Opened(link));
  }

  @Override
  public void received(long link, Message message) {
    events.add(new Received(link, message));
  }

  @Override
  public void closed(long link) {
    events.add(new Closed(link));
  }

  @Override
  public void close() {
    network.close();
  }
}
