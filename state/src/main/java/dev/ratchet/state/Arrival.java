package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;

/** Sets the two fields of an encoded state that are one server's own, without decoding the rest. */
public final class Arrival {
  private Arrival() {}

  /** As a layer holds it. The USN says only whether the entry itself changed, by 1 or 0. */
  public static byte[] without(Row state) {
    return with(state.bytes(), Math.min(1, state.usn()), 0);
  }

  /** Undoes {@link #without}. Arrival is never before the change's time. */
  public static byte[] at(Row state, long usn, long seconds) {
    return with(state.bytes(), usn, Math.max(seconds, state.modifiedSeconds()));
  }

  private static byte[] with(byte[] state, long usn, long seconds) {
    ByteReader in = new ByteReader(state);
    in.varInt();
    ByteWriter head = new ByteWriter(32).raw(state, in.skip(2), 2).varLong(usn).varLong(seconds);
    in.varLong();
    in.varLong();
    int rest = state.length - in.position();
    ByteWriter start =
        new ByteWriter(32).varLong(head.size() + (long) rest).raw(head.array(), 0, head.size());
    byte[] whole = Arrays.copyOf(start.array(), start.size() + rest);
    System.arraycopy(state, in.position(), whole, start.size(), rest);
    return whole;
  }
}
