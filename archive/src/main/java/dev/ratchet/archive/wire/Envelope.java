package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Base64;
import java.util.function.Consumer;

/** Carries a message in the admin port's JSON. */
public record Envelope(String base64) {
  public static Envelope of(Consumer<ByteWriter> message) {
    ByteWriter out = new ByteWriter();
    message.accept(out);
    return new Envelope(Base64.getEncoder().encodeToString(out.toArray()));
  }

  public ByteReader open() {
    return new ByteReader(Base64.getDecoder().decode(base64));
  }
}
