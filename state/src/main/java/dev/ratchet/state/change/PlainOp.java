package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import java.util.Arrays;

/**
 * An add or a modify that only gives values, read where it lies. Most of a backlog is such, and
 * making an {@link Op} of each costs more than storing it. One object reads many, on one thread.
 */
public final class PlainOp {
  public byte[] bytes = {};
  public boolean isAdd;

  // Of an add: the entryUUID, and then the name as Name.write gave it.
  public int uuidStart;
  public int nameEnd;

  public int edits;

  /** Whether each edit is an {@link Edit.Value}, and not a {@link Edit.Replace}. */
  public boolean[] byValue = new boolean[16];

  public int[] attributeStarts = new int[16];
  public int[] attributeEnds = new int[16];

  /** Each edit's first value, and after the last edit the number of values. */
  public int[] firstValues = new int[17];

  public int[] valueStarts = new int[16];
  public int[] valueEnds = new int[16];

  /** Passes an operation after its ID, if it is plain. Otherwise the reader stops anywhere. */
  public boolean read(ByteReader in) {
    bytes = in.array();
    int kind = in.unsignedByte();
    isAdd = kind == Payload.ADD;
    if (isAdd) {
      uuidStart = in.skip(2 * Long.BYTES);
      Name.skip(in);
      nameEnd = in.position();
    } else if (kind != Payload.MODIFY) {
      return false;
    }
    edits = in.count();
    for (int edit = 0; edit < edits; edit++) {
      if (!readEdit(edit, in)) {
        return false;
      }
    }
    return true;
  }

  private boolean readEdit(int edit, ByteReader in) {
    int kind = in.unsignedByte();
    if (kind != Payload.REPLACE && kind != Payload.VALUE) {
      return false;
    } else if (edit == byValue.length) {
      byValue = Arrays.copyOf(byValue, 2 * edit);
      attributeStarts = Arrays.copyOf(attributeStarts, 2 * edit);
      attributeEnds = Arrays.copyOf(attributeEnds, 2 * edit);
      firstValues = Arrays.copyOf(firstValues, 2 * edit + 1);
    }
    byValue[edit] = kind == Payload.VALUE;
    attributeStarts[edit] = in.skip(in.varInt());
    attributeEnds[edit] = in.position();
    int first = firstValues[edit];
    int end = first + (byValue[edit] ? 1 : in.count());
    if (end > valueStarts.length) {
      valueStarts = Arrays.copyOf(valueStarts, 2 * end);
      valueEnds = Arrays.copyOf(valueEnds, 2 * end);
    }
    for (int value = first; value < end; value++) {
      valueStarts[value] = in.skip(in.varInt());
      valueEnds[value] = in.position();
    }
    firstValues[edit + 1] = end;
    return byValue[edit] ? in.flag() : end > first;
  }
}
