package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.join.Testimony;
import java.util.List;

/** What any server answers, even at its gate. An archive that has just started knows few others. */
public record Presence(Testimony.Holding holding, List<String> adminUrls) {
  public static Presence read(ByteReader in) {
    return new Presence(Testimony.Holding.read(in), in.texts());
  }

  public void write(ByteWriter out) {
    holding.write(out);
    out.texts(adminUrls);
  }
}
