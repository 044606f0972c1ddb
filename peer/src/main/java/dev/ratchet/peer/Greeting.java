package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;

/**
 * The first frame each way. Its layout has a version of its own, which every release shares, so
 * that any two can tell each other's formats.
 *
 * @param nonce tells this run from any other that advertises the same address
 * @param newestFormat the newest that the sender speaks
 * @param linkNonce drawn for this greeting alone, except that a lane repeats its link's
 */
record Greeting(String address, Purpose purpose, long nonce, int newestFormat, long linkNonce) {
  private static final int LAYOUT = 1;

  /** The order is part of the wire format. */
  enum Purpose {
    LINK,
    SEED,
    PROBE,
    CALLS,
    /** Only servers before format 4 ask for these two, which are refused. */
    SWEEP,
    JOURNAL,
    LAYERS,
    /** Only in an answer: the caller's address leads to another server. */
    NAMESAKE,
    /** One more connection for a {@link FileLink}. */
    LANE;

    boolean carriesFiles() {
      return this == SEED || this == LAYERS || this == LANE;
    }
  }

  /** For a lane of the link that began with this greeting. */
  Greeting ofLane() {
    return new Greeting(address, Purpose.LANE, nonce, newestFormat, linkNonce);
  }

  static Greeting read(ByteReader in) {
    int version = in.varInt();
    String address = in.text();
    if (version != LAYOUT) {
      throw new NewerFormatException("the greeting of " + address);
    }
    int purpose = in.unsignedByte();
    if (purpose >= Purpose.values().length) {
      throw new NewerFormatException("what " + address + " asks for");
    }
    long nonce = in.fixed64();
    int newestFormat = in.hasMore() ? in.varInt() : Format.FIRST;
    if (newestFormat < Format.OLDEST_SPOKEN) {
      throw new MalformedException(
          address
              + " speaks format "
              + newestFormat
              + ", and this server needs format "
              + Format.OLDEST_SPOKEN
              + " or later: upgrade "
              + address);
    }
    return new Greeting(address, Purpose.values()[purpose], nonce, newestFormat, in.fixed64());
  }

  @SuppressWarnings("EnumOrdinal")
  ByteWriter encode() {
    ByteWriter out = new ByteWriter().varLong(LAYOUT).text(address);
    return out.unsignedByte(purpose.ordinal())
        .fixed64(nonce)
        .varLong(newestFormat)
        .fixed64(linkNonce);
  }
}
