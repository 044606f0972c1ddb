package dev.ratchet.directory.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Comparator;

/** Encodes an imported entry from attributes that are already in BER, without taking them apart. */
public final class ImportedRecord {
  /** The order of a record's attributes, by name. */
  public static final Comparator<String> ORDER = EntryState::order;

  private ImportedRecord() {}

  /**
   * The record that {@link StateCodec#encode} gives for the state with those attributes.
   *
   * @param state all but the attributes, with no stamp but the import's. It is used up.
   * @param attributes every attribute, end to end and in {@link #ORDER}
   * @param stamps how many they take: one each, or one for each value of a set
   */
  public static byte[] encode(EntryState state, byte[] attributes, int stamps) {
    state.attributes.add(
        new AttributeState.Whole("", EntryState.IMPORTED, attributes, 0, attributes.length));
    byte[] record = StateCodec.encode(state);
    // The stamps end the record, and the import's is a zero byte. One of them is there already.
    ByteReader in = new ByteReader(record);
    int length = in.varInt();
    return new ByteWriter(record.length + stamps + Long.BYTES)
        .varLong(length + stamps - 1)
        .raw(record, in.position(), length)
        .raw(new byte[stamps - 1])
        .toArray();
  }
}
