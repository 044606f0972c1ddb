package dev.ratchet.directory.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.change.PlainOp;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bytes that {@link StateCodec#encode} gives for a state that has had one {@link
 * PlainOp} and nothing else. Nothing is merged here: it declines whatever would need a conflict
 * rule. For one thread.
 */
public final class LoneOperation {
  private static final int LAYOUT_SLOTS = 512;

  /** More values of a set are not worth comparing with each other. */
  private static final int MAX_SET_VALUES = 16;

  /** An attribute, and the edits in [from, to) that give its values. */
  private record Given(String name, byte[] nameBytes, boolean isSet, int from, int to) {}

  /**
   * What follows from the edits' kinds and attributes alone, which most operations share.
   *
   * @param attributes in a record's order, or null if such operations are declined
   */
  private record Layout(
      byte[][] names, boolean[] byValue, Given @Nullable [] attributes, boolean anyIndexed) {}

  private final Predicate<String> isIndexed;
  private final @Nullable Layout[] layouts = new Layout[LAYOUT_SLOTS];
  private final ByteWriter body = new ByteWriter(1024);
  private final PlainOp op = new PlainOp();
  private boolean anyIndexed;
  private long arrivedSeconds;

  public LoneOperation(Predicate<String> isIndexed) {
    this.isIndexed = isIndexed;
  }

  /** Whether the operation last written has an indexed attribute. */
  public boolean anyIndexed() {
    return anyIndexed;
  }

  public boolean isAdd() {
    return op.isAdd;
  }

  public long arrivedSeconds() {
    return arrivedSeconds;
  }

  /** Takes an operation after its ID. Returns false, with nothing written, if it is declined. */
  public boolean write(ByteReader in, Stamp stamp, long usn, long nowSeconds, ByteWriter out) {
    if (!op.read(in)) {
      return false;
    }
    Layout layout = layout();
    Given[] attributes = layout.attributes;
    if (attributes == null || stamp.compareTo(EntryState.IMPORTED) <= 0) {
      return false;
    }
    int length = 0;
    int stamps = op.isAdd ? 1 : 0;
    for (Given given : attributes) {
      int from = op.firstValues[given.from];
      int to = op.firstValues[given.to];
      if (given.isSet && mayRepeat(from, to)) {
        return false;
      }
      length += Ber.length(given.nameBytes, op, from, to);
      stamps += given.isSet ? to - from : 1;
    }
    long seconds = EntryState.secondsOf(stamp);
    int flags = op.isAdd ? StateCodec.CREATED | StateCodec.NAMED : 0;
    arrivedSeconds = Math.max(nowSeconds, seconds);
    StateCodec.writeHead(flags, 0, usn, arrivedSeconds, seconds, body.clear());
    if (op.isAdd) {
      body.varLong(seconds).raw(op.bytes, op.uuidStart, op.nameEnd - op.uuidStart);
    }
    int at = body.varLong(length).extend(length);
    for (Given given : attributes) {
      int from = op.firstValues[given.from];
      at = Ber.write(given.nameBytes, op, from, op.firstValues[given.to], body.array(), at);
    }
    int links = 0;
    StampWriter.writeSole(stamp, stamps, body.varLong(links));
    out.bytes(body);
    anyIndexed = layout.anyIndexed;
    return true;
  }

  /** Whether two values could be one, in any case of their letters. */
  private boolean mayRepeat(int from, int to) {
    if (to - from > MAX_SET_VALUES) {
      return true;
    }
    for (int a = from; a < to; a++) {
      for (int b = a + 1; b < to; b++) {
        if (areAlike(a, b)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean areAlike(int a, int b) {
    int length = op.valueEnds[a] - op.valueStarts[a];
    boolean alike = length == op.valueEnds[b] - op.valueStarts[b];
    for (int i = 0; alike && i < length; i++) {
      alike =
          Character.toLowerCase(op.bytes[op.valueStarts[a] + i])
              == Character.toLowerCase(op.bytes[op.valueStarts[b] + i]);
    }
    return alike;
  }

  private Layout layout() {
    int hash = op.edits;
    for (int edit = 0; edit < op.edits; edit++) {
      int end = op.attributeEnds[edit];
      hash = (hash * 31 + end - op.attributeStarts[edit]) * 31 + op.bytes[end - 1];
    }
    int slot = hash & (LAYOUT_SLOTS - 1);
    Layout layout = layouts[slot];
    if (layout == null || !fits(layout)) {
      layout = newLayout();
      layouts[slot] = layout;
    }
    return layout;
  }

  private boolean fits(Layout layout) {
    boolean fits = layout.names.length == op.edits;
    for (int edit = 0; fits && edit < op.edits; edit++) {
      byte[] name = layout.names[edit];
      fits =
          layout.byValue[edit] == op.byValue[edit]
              && Arrays.equals(
                  name, 0, name.length, op.bytes, op.attributeStarts[edit], op.attributeEnds[edit]);
    }
    return fits;
  }

  private Layout newLayout() {
    byte[][] names = new byte[op.edits][];
    Arrays.setAll(
        names, i -> Arrays.copyOfRange(op.bytes, op.attributeStarts[i], op.attributeEnds[i]));
    List<Given> given = new ArrayList<>();
    boolean plain = true;
    for (int edit = 0; edit < op.edits; edit++) {
      String name = new String(names[edit], UTF_8);
      boolean isSet = Edit.perValue(name);
      plain &= isSet == op.byValue[edit] && MemberKind.of(name) == null;
      boolean goesOn = isSet && edit > 0 && given.getLast().name.equals(name);
      given.add(
          new Given(name, names[edit], isSet, goesOn ? given.removeLast().from : edit, edit + 1));
    }
    given.sort(Comparator.comparing(Given::name, EntryState::order));
    for (int i = 1; i < given.size(); i++) {
      plain &= EntryState.order(given.get(i - 1).name, given.get(i).name) != 0;
    }
    return new Layout(
        names,
        Arrays.copyOf(op.byValue, op.edits),
        plain ? given.toArray(Given[]::new) : null,
        given.stream().map(Given::name).anyMatch(isIndexed));
  }
}
