package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A network on a free loopback port, with its events in a queue. */
final class TestPeer implements LinkEvents, AutoCloseable {
  record Opened(long link) {}

  record Received(long link, Message message) {}

  record Closed(long link) {}

  record Displaced(String peer) {}

  final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  final String address;
  final PeerNetwork network;
  volatile Thread lastReader;

  TestPeer(KeyringSource keyring, Path blockedPeers) throws IOException {
    address = freeAddress();
    network =
        PeerNetwork.open(
            new PeerSettings(keyring, address, Addresses.resolve(address), blockedPeers), this);
  }

  /** It advertises an address at which it does not listen. */
  TestPeer(String claimed, KeyringSource keyring) throws IOException {
    address = claimed;
    network =
        PeerNetwork.open(
            new PeerSettings(keyring, claimed, Addresses.resolve(freeAddress()), null), this);
  }

  /** A host of its own, with a port that the kernel gives to no other socket. */
  static String freeAddress() {
    var random = ThreadLocalRandom.current();
    return "127.%d.%d.%d:10389"
        .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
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
    lastReader = Thread.currentThread();
    events.add(new Received(link, message));
  }

  @Override
  public void closed(long link) {
    events.add(new Closed(link));
  }

  @Override
  public void displaced(String peer) {
    events.add(new Displaced(peer));
  }

  @Override
  public void close() {
    network.close();
  }
}
