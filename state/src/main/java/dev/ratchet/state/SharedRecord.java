package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.function.LongPredicate;

/**
 * What every server holds alike of a live entry: its encoded state without this server's own fields
 * and without memberships of deleted groups.
 */
public final class SharedRecord {
  private SharedRecord() {}

  /** The whole state, without this server's own fields. */
  public static byte[] of(EntryState state) {
    EntryState copy = StateCodec.decode(StateCodec.encode(state));
    copy.usn = 0;
    copy.arrivedSeconds = 0;
    copy.tidy = false;
    return StateCodec.encode(copy);
  }

  /** Writes it for a folded record, which seldom has to be decoded for that. */
  public static void write(Row row, LongPredicate groupLives, ByteWriter out) {
    if (allLinksLive(row, groupLives)) {
      writeSharedFields(row, out);
    } else {
      EntryState state = StateCodec.decode(row.bytes());
      state.removeLinks(groupLives.negate());
      writeSharedFields(new Row(row.id(), StateCodec.encode(state), 0), out);
    }
  }

  private static void writeSharedFields(Row row, ByteWriter out) {
    ByteReader in = new ByteReader(row.bytes());
    in.varInt();
    int flags = in.unsignedByte() & ~(StateCodec.TIDY | StateCodec.FLAWED);
    int memberKinds = in.unsignedByte();
    in.varLong();
    in.varLong();
    int rest = row.end - in.position();
    // A zero each for the USN and the arrival time.
    out.varLong(4 + rest).unsignedByte(flags).unsignedByte(memberKinds).varLong(0).varLong(0);
    out.raw(row.bytes(), in.position(), rest);
  }

  /**
   * False also if anything has been removed, because that may be a link, or if stamps have runs.
   */
  private static boolean allLinksLive(Row row, LongPredicate groupLives) {
    ByteReader in = row.afterAttributes();
    int links = in.count();
    for (int i = 0; i < links; i++) {
      if (!groupLives.test(in.varLong())) {
        return false;
      }
      in.skip(1);
    }
    return PlainStamps.areAllOf(row);
  }
}
