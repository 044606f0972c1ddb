package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.UUID;

/** The newest position that a server has itself reported durable. It exposes a silent revert. */
public record Sighting(String address, UUID invocationId, Position durable) {
  public static Sighting read(ByteReader in) {
    return new Sighting(in.text(), Uuids.read(in), Position.read(in));
  }

  public void write(ByteWriter out) {
    Uuids.write(invocationId, out.text(address));
    durable.write(out);
  }
}
