package dev.ratchet.directory.sweep;

import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Payload;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/**
 * Some of what a sweep has found.
 *
 * @param vacated keys of {@link Keys#VACATED_INDEX} and {@link Keys#FORMER_NAME_INDEX}, which
 *     belong to no entry
 */
public record Parcel(List<Op> merges, List<byte[]> vacated) {
  public static Parcel read(ByteReader in) {
    return new Parcel(Payload.decode(in.bytes()), in.list(ByteReader::bytes));
  }

  public void write(ByteWriter out) {
    out.bytes(Payload.encode(merges)).list(vacated, (key, to) -> to.bytes(key));
  }
}
