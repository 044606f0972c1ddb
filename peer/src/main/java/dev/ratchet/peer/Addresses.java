package dev.ratchet.peer;

import java.net.InetSocketAddress;

/** Peer addresses as text: HOST:PORT, with an IPv6 host in square brackets. */
public final class Addresses {
  private Addresses() {}

  /** Parses without a name lookup. Throws IllegalArgumentException, naming the fault. */
  public static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    try {
      int port = Integer.parseInt(address.substring(colon + 1));
      if (colon > 0 && port > 0) {
        return InetSocketAddress.createUnresolved(address.substring(0, colon), port);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(complaint(address), e);
    }
    throw new IllegalArgumentException(complaint(address));
  }

  /** Parses and looks the name up, which may block. */
  public static InetSocketAddress resolve(String address) {
    InetSocketAddress parsed = parse(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  private static String complaint(String address) {
    return "\"" + address + "\" is not HOST:PORT with a port from 1 to 65535";
  }
}
