package dev.ratchet.transfer.file;

import dev.ratchet.peer.Addresses;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.PeerSettings;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.zip.CRC32C;

/** One network that is every server of a test, and dials itself. */
public final class Loopback implements AutoCloseable {
  public static final StagingRoom PLENTY = new StagingRoom(() -> Long.MAX_VALUE, 0);

  public final String address;
  public final PeerNetwork network;

  public Loopback() throws IOException {
    // The socket keeps the port from being given out again until the network listens on it.
    try (Socket holder = new Socket()) {
      holder.setReuseAddress(true);
      holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      address = "127.0.0.1:" + holder.getLocalPort();
      Keyring keyring = Keyring.found(UUID.randomUUID());
      network =
          PeerNetwork.open(
              new PeerSettings(() -> keyring, address, Addresses.resolve(address), null), null);
    }
  }

  public static int crcOf(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    return (int) crc.getValue();
  }

  public static void damageFirstByte(Path file) throws IOException {
    Files.write(file, new byte[] {(byte) ~Files.readAllBytes(file)[0]}, StandardOpenOption.WRITE);
  }

  @Override
  public void close() {
    network.close();
  }
}
