package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;

/** A USN in one run's journal. */
public record Position(RunId run, long usn) {
  public static Position read(ByteReader in) {
    return new Position(RunId.read(in), in.varLong());
  }

  public void write(ByteWriter out) {
    run.write(out);
    out.varLong(usn);
  }
}
