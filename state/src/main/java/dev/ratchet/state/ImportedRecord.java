package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.Comparator;

/** Encodes an imported entry from attributes that are already in BER, without taking them apart. */
public final class ImportedRecord {
  /** The order of a record's attributes, by name. */
  public static final Comparator<String> ORDER = EntryState::order;

  private ImportedRecord() {}

  /**
   * Writes the record that {@link StateCodec#encode} gives for the state with those attributes.
   *
   * @param state all but the attributes, with no stamp but the import's
   * @param ber holds every attribute, end to end and in {@link #ORDER}, from start to end
   * @param stamps how many they take: one each, or one for each value of a set
   */
  public static void write(
      EntryState state, byte[] ber, int start, int end, int stamps, ByteWriter out) {
    byte[] bare = StateCodec.encode(state);
    int head = bare.length - new ByteReader(bare).varInt();
    int tail = new Row(0, bare, 0).attributesOffset();
    byte[] length = new ByteWriter(Long.BYTES).varLong(end - start).toArray();
    // The length replaces the zero before the tail.
    out.varLong(bare.length - head - 1 + length.length + end - start + stamps);
    out.raw(bare, head, tail - 1 - head).raw(length).raw(ber, start, end - start);
    // The stamps end the record, and the import's is a zero byte.
    out.raw(bare, tail, bare.length - tail).raw(new byte[stamps]);
  }
}
