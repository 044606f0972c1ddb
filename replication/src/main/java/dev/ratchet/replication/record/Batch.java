package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The journal's atomic unit. Only its changes take USNs, so it may have none.
 *
 * @param afterUsn the journal's last USN before this batch
 * @param positions vector entries that hold once the changes are journaled
 * @param began the run that continues the journal from here, if a new one does
 */
public record Batch(
    long afterUsn,
    long timeMillis,
    List<Change> changes,
    List<Position> positions,
    List<Sighting> sightings,
    @Nullable RunId began) {

  public static Batch read(ByteReader in) {
    return new Batch(
        in.varLong(),
        in.varLong(),
        ChangeCodec.read(in),
        in.list(Position::read),
        in.list(Sighting::read),
        in.flag() ? RunId.read(in) : null);
  }

  public void write(ByteWriter out) {
    ChangeCodec.write(changes, out.varLong(afterUsn).varLong(timeMillis));
    out.list(positions, Position::write).list(sightings, Sighting::write).flag(began != null);
    if (began != null) {
      began.write(out);
    }
  }

  public long lastUsn() {
    return afterUsn + changes.size();
  }
}
