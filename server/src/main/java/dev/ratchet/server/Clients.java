package dev.ratchet.server;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * What a server tells the others of its site about its clients.
 *
 * @param takesMore whether it is ready, and neither full nor slow
 * @param requestsPerSecond in the last moment
 */
public record Clients(boolean takesMore, long requestsPerSecond) {
  static final Clients UNKNOWN = new Clients(false, 0);

  static Clients decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Clients(in.flag(), in.varLong());
  }

  byte[] encode() {
    return new ByteWriter().flag(takesMore).varLong(requestsPerSecond).toArray();
  }
}
