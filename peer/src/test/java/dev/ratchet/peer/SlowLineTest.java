package dev.ratchet.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.peer.TestPeer.Opened;
import dev.ratchet.peer.TestPeer.Received;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.replication.record.PlainChanges;
import dev.ratchet.replication.wire.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A link through a relay that passes a few kilobytes at a time. */
class SlowLineTest {
  private volatile boolean slow;

  @Test
  void aMessageIsArrivingWhileItsBytesCome() throws Exception {
    Keyring keyring = Keyring.found(UUID.randomUUID());
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (TestPeer a = new TestPeer(() -> keyring, null);
        TestPeer b = new TestPeer(() -> keyring, null);
        ServerSocket relay = new ServerSocket(0, 1, loopback)) {
      long out = a.network.connect("127.0.0.1:" + relay.getLocalPort());
      var at = Addresses.resolve(b.address);
      try (Socket near = relay.accept();
          Socket far = new Socket(at.getAddress(), at.getPort())) {
        Thread.ofPlatform().daemon().start(() -> pass(near, far));
        Thread.ofPlatform().daemon().start(() -> pass(far, near));
        a.next(Opened.class);
        long in = b.next(Opened.class).link();
        byte[] photo = new byte[8 << 20];
        new Random(1).nextBytes(photo);
        Change change = new Change(new Stamp(1, 1, new RunId(1, 2), 1), 0, false, photo);
        slow = true;
        a.network.send(
            out,
            new Message.Changes(1, new PlainChanges(List.of(change)), 1, 0, 0, false, List.of()),
            true);
        a.network.flush();

        boolean arriving = false;
        while (!arriving && b.events.isEmpty()) {
          Thread.sleep(5);
          arriving = b.network.isArriving(in);
        }
        assertThat(arriving).isTrue();
        slow = false;
        b.next(Received.class);
      }
    }
  }

  private void pass(Socket from, Socket to) {
    byte[] piece = new byte[4096];
    try {
      for (int count; (count = from.getInputStream().read(piece)) > 0; ) {
        to.getOutputStream().write(piece, 0, count);
        LockSupport.parkNanos(slow ? 10_000_000 : 0);
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }
}
