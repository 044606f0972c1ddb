package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.replication.wire.MessageCodec;

/**
 * The first frame each way. Every wire format starts it with its version and the sender's address.
 *
 * @param nonce tells this run from any other that advertises the same address
 */
record Greeting(String address, Purpose purpose, long nonce) {
  /** The order is part of the wire format. */
  enum Purpose {
    LINK,
    SEED,
    PROBE
  }

  static Greeting read(ByteReader in) {
    int version = in.varInt();
    String address = in.text();
    if (version != MessageCodec.VERSION) {
      throw new MalformedException(
          address
              + " speaks wire format "
              + version
              + " and this server speaks "
              + MessageCodec.VERSION
              + ": upgrade the older one");
    }
    int purpose = in.unsignedByte();
    if (purpose >= Purpose.values().length) {
      throw new MalformedException(address + " asks for something that needs a newer Ratchet");
    }
    return new Greeting(address, Purpose.values()[purpose], in.fixed64());
  }

  @SuppressWarnings("EnumOrdinal")
  ByteWriter encode() {
    ByteWriter out = new ByteWriter().varLong(MessageCodec.VERSION).text(address);
    return out.unsignedByte(purpose.ordinal()).fixed64(nonce);
  }
}
