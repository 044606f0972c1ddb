package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.UUID;

/** The encoding of invocation IDs. */
public final class Uuids {
  private Uuids() {}

  public static UUID read(ByteReader in) {
    return new UUID(in.fixed64(), in.fixed64());
  }

  public static void write(UUID id, ByteWriter out) {
    out.fixed64(id.getMostSignificantBits()).fixed64(id.getLeastSignificantBits());
  }
}
