package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import java.util.ArrayList;
import java.util.List;

/** Reads what a {@link StampWriter} wrote. */
final class StampReader {
  private final byte[] record;
  private final ByteReader in;
  private final List<Stamp> seen = new ArrayList<>(4);

  /** {@code in} reads {@code record}. */
  StampReader(byte[] record, ByteReader in) {
    this.record = record;
    this.in = in;
  }

  Stamp read() {
    int code = in.varInt();
    if (code == StampWriter.NEW) {
      seen.add(Stamp.read(in));
      return seen.getLast();
    }
    return code == StampWriter.IMPORT
        ? EntryState.IMPORTED
        : seen.get(code - StampWriter.FIRST_SEEN);
  }

  /** How many stamps the attribute at that place has, unless they are runs. */
  static int countWithoutRuns(byte[] record, int attribute) {
    int values = Ber.count(record, attribute);
    return values > 1 && Edit.perValue(Ber.name(record, attribute)) ? values : 1;
  }

  boolean atRuns() {
    return record[in.position()] == StampWriter.RUNS;
  }

  /** Whether the next attribute's stamps are for {@link #readLive}. */
  boolean areByValue(String attribute) {
    return atRuns() || Edit.perValue(attribute);
  }

  void readLive(String attribute, List<byte[]> values, EntryState state) {
    boolean runs = atRuns();
    in.skip(runs ? 1 : 0);
    StampedValues set = state.set(attribute);
    for (int at = 0; at < values.size(); ) {
      int end = at + (runs ? in.varInt() : 1);
      int code = runs ? in.unsignedByte() : 0;
      Element.Kind kind = StampWriter.KINDS.get(code % StampWriter.COVERED);
      if (code >= StampWriter.COVERED) {
        set.merge(new Element(in.bytes(), true, read(), kind).under(state.givenStamp));
        continue;
      }
      for (Stamp stamp = read(); at < end; at++) {
        set.merge(new Element(values.get(at), true, stamp, kind).under(state.givenStamp));
      }
    }
  }
}
