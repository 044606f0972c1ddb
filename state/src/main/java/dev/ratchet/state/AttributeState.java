package dev.ratchet.state;

import dev.ratchet.model.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One attribute of an {@link EntryState}, with the stamps of what has been removed. */
public sealed interface AttributeState permits AttributeState.Whole, StampedValues {
  String name();

  /** The live values. */
  List<byte[]> values();

  /** The highest version on it or on any of its values, removed ones too. */
  long version();

  /** Whether it was written after that stamp. It may say yes for a removal of the same version. */
  boolean writtenAfter(Stamp stamp);

  /** Whether it has every value that an earlier state of it had. */
  default boolean keepsAllOf(AttributeState earlier) {
    if (this instanceof Whole now && earlier instanceof Whole then) {
      return now.stamp.compareTo(then.stamp) == 0;
    }
    Set<byte[]> kept = new TreeSet<>(Arrays::compare);
    kept.addAll(values());
    return kept.containsAll(earlier.values());
  }

  /**
   * Last written by a replace, and so stamped as one. {@code length} is 0 once it is removed;
   * otherwise the range is its BER.
   */
  record Whole(String name, Stamp stamp, byte[] ber, int offset, int length)
      implements AttributeState {

    public static Whole of(String name, List<byte[]> values, Stamp stamp) {
      byte[] ber = values.isEmpty() ? new byte[0] : Ber.attribute(name, values);
      return new Whole(name, stamp, ber, 0, ber.length);
    }

    @Override
    public List<byte[]> values() {
      return length == 0 ? List.of() : Ber.values(ber, offset);
    }

    public int count() {
      return length == 0 ? 0 : Ber.count(ber, offset);
    }

    @Override
    public long version() {
      return stamp.version();
    }

    @Override
    public boolean writtenAfter(Stamp other) {
      return stamp.beats(other);
    }
  }
}
