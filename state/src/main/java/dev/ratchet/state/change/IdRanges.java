package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** An immutable set of entry IDs, in which each run of consecutive ones takes a few bytes. */
public final class IdRanges {
  public static final IdRanges NONE = new IdRanges(new long[0]);

  /** The first and the last ID of each run, in order. */
  private final long[] bounds;

  private IdRanges(long[] bounds) {
    this.bounds = bounds;
  }

  public static IdRanges of(long... ascending) {
    LongStream.Builder bounds = LongStream.builder();
    for (int i = 0; i < ascending.length; i++) {
      bounds.add(ascending[i]);
      while (i + 1 < ascending.length && ascending[i + 1] == ascending[i] + 1) {
        i++;
      }
      bounds.add(ascending[i]);
    }
    return new IdRanges(bounds.build().toArray());
  }

  /** The reverse of {@link #split}. */
  public static IdRanges join(List<IdRanges> parts) {
    return new IdRanges(parts.stream().flatMapToLong(part -> LongStream.of(part.bounds)).toArray());
  }

  /** Parts of at most so many runs, in order. */
  public List<IdRanges> split(int runs) {
    List<IdRanges> parts = new ArrayList<>();
    for (int from = 0; from < bounds.length; from += 2 * runs) {
      int to = Math.min(bounds.length, from + 2 * runs);
      parts.add(new IdRanges(Arrays.copyOfRange(bounds, from, to)));
    }
    return parts;
  }

  public static IdRanges read(ByteReader in) {
    long[] bounds = new long[2 * in.count()];
    long previous = 0;
    for (int i = 0; i < bounds.length; i++) {
      bounds[i] = previous + in.varLong();
      if (bounds[i] < previous) {
        throw new MalformedException("the IDs of a list are out of order");
      }
      previous = bounds[i];
    }
    return new IdRanges(bounds);
  }

  public void write(ByteWriter out) {
    out.varLong(bounds.length / 2);
    long previous = 0;
    for (long bound : bounds) {
      out.varLong(bound - previous);
      previous = bound;
    }
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean contains(long id) {
    return id != EntryId.NONE && floor(id) == id;
  }

  /** The highest ID that is not above this one, or {@link EntryId#NONE}. */
  public long floor(long id) {
    int found = Arrays.binarySearch(bounds, id);
    int lower = -found - 1;
    if (found >= 0 || lower % 2 == 1) {
      return id;
    }
    return lower == 0 ? EntryId.NONE : bounds[lower - 1];
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IdRanges ranges && Arrays.equals(bounds, ranges.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }
}
