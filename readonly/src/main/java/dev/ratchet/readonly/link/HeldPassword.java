package dev.ratchet.readonly.link;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;

/**
 * What a read-only server needs to sign one of its own people in. With no hashes, it says to erase
 * what is held.
 *
 * @param version that of the account's userPassword
 * @param times its ratchetPasswordTime
 */
public record HeldPassword(long account, long version, List<byte[]> hashes, List<byte[]> times) {
  public static HeldPassword none(long account) {
    return new HeldPassword(account, 0, List.of(), List.of());
  }

  public static HeldPassword read(ByteReader in) {
    return new HeldPassword(
        in.varLong(), in.varLong(), in.list(ByteReader::bytes), in.list(ByteReader::bytes));
  }

  public void write(ByteWriter out) {
    out.varLong(account).varLong(version);
    out.list(hashes, (hash, to) -> to.bytes(hash)).list(times, (time, to) -> to.bytes(time));
  }
}
