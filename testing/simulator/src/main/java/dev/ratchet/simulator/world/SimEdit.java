package dev.ratchet.simulator.world;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * The payload of a simulated client's change. The directory's conflict rules are not simulated: a
 * store's content is the set of changes that it has applied.
 *
 * @param subject the ID that an add took, the fact that added a deleted entry, or the delete that
 *     an undelete cancels
 */
public record SimEdit(int request, Kind kind, long subject) {
  /** What a client asks for. */
  public enum Kind {
    ADD,
    MODIFY,
    DELETE,
    UNDELETE,
    /** A write that only the owner may make. */
    CONDITIONAL
  }

  static SimEdit decode(byte[] payload) {
    return read(new ByteReader(payload));
  }

  static SimEdit read(ByteReader in) {
    return new SimEdit(in.varInt(), Kind.values()[in.unsignedByte()], in.varLong());
  }

  /** Padded to at least {@code bytes}. */
  @SuppressWarnings("EnumOrdinal")
  public byte[] encode(int bytes) {
    ByteWriter out =
        new ByteWriter().varLong(request).unsignedByte(kind.ordinal()).varLong(subject);
    return out.raw(new byte[Math.max(0, bytes - out.size())]).toArray();
  }
}
