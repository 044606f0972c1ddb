package dev.ratchet.transfer.file;

import dev.ratchet.peer.Addresses;
import dev.ratchet.peer.Keyring;
import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.peer.PeerSettings;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + free.getLocalPort();
    }
    Keyring keyring = Keyring.found(UUID.randomUUID());
    network =
        PeerNetwork.open(
            new PeerSettings(() -> keyring, address, Addresses.resolve(address), null), null);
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
