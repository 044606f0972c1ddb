package dev.ratchet.lab;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A server's ports: one from each block of the lab's range. What is left over goes to LDAPS. */
public record ServerPorts(int base, int index) {
  static final int RANGE = 1000;
  static final int MAX_SERVERS = 330;
  private static final int ROOM_FOR_CLONES = 40;

  public int ldap() {
    return base + index;
  }

  public int peer() {
    return ldap() + MAX_SERVERS;
  }

  public int admin() {
    return peer() + MAX_SERVERS;
  }

  /** Only the first ten servers have one. All of them offer StartTLS. */
  public OptionalInt ldaps() {
    int port = admin() + MAX_SERVERS;
    return port < base + RANGE ? OptionalInt.of(port) : OptionalInt.empty();
  }

  void requireFree() throws IOException {
    OptionalInt taken = firstTaken();
    if (taken.isPresent()) {
      throw new IOException(
          "port "
              + taken.getAsInt()
              + " is in use; stop what listens there, or make the lab with another --base-port");
    }
  }

  private OptionalInt firstTaken() {
    return IntStream.concat(IntStream.of(ldap(), peer(), admin()), ldaps().stream())
        .filter(port -> !isFree(port))
        .findFirst();
  }

  /** Picks at random, so that labs started together rarely meet, and below the ephemeral ports. */
  static int freeBase(int servers) throws IOException {
    int count = Math.min(MAX_SERVERS, servers + ROOM_FOR_CLONES);
    for (int attempt = 0; attempt < 100; attempt++) {
      int base = ThreadLocalRandom.current().nextInt(400, 900) * 10;
      if (IntStream.range(0, count)
          .allMatch(i -> new ServerPorts(base, i).firstTaken().isEmpty())) {
        return base;
      }
    }
    throw new IOException("found no free range of ports; give --base-port");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  static boolean accepts(int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1000);
      return socket.getLocalPort() != port; // TCP can connect an ephemeral port to itself.
    } catch (IOException e) {
      return false;
    }
  }
}
