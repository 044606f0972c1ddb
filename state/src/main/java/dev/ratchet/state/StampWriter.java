package dev.ratchet.state;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a state's stamps. Each is spelled out once; its repeats and the import's take one byte.
 */
final class StampWriter {
  static final int IMPORT = 0;
  static final int NEW = 1;
  static final int FIRST_SEEN = 2;

  /** In place of an attribute's stamp: runs of values follow, each with a length and a stamp. */
  static final int RUNS = 32;

  /**
   * Added to a run's kind if a rename's word covers it. Its one value follows, and is not counted.
   */
  static final int COVERED = 16;

  /** Each is stored as its place here. */
  static final List<Element.Kind> KINDS = List.of(Element.Kind.values());

  private static final int MAX_REMEMBERED = 16;

  final ByteWriter out = new ByteWriter(256);
  private final List<Stamp> seen = new ArrayList<>(4);

  void write(Stamp stamp) {
    if (stamp.compareTo(EntryState.IMPORTED) == 0) {
      out.varLong(IMPORT);
      return;
    }
    for (int i = 0; i < seen.size(); i++) {
      if (seen.get(i).compareTo(stamp) == 0) {
        out.varLong(FIRST_SEEN + i);
        return;
      }
    }
    stamp.write(out.varLong(NEW));
    if (seen.size() < MAX_REMEMBERED) {
      seen.add(stamp);
    }
  }

  /** The five sets have a stamp for each live value, and other attributes have runs. */
  void writeLive(StampedValues set) {
    if (Edit.perValue(set.name())) {
      for (Element element : set.elements()) {
        if (element.present()) {
          write(element.stamp());
        }
      }
      return;
    }
    List<Element> live = new ArrayList<>(set.words());
    live.removeIf(element -> !element.present());
    if (!live.isEmpty() && set.isWhole()) {
      write(live.getFirst().stamp());
    } else if (!live.isEmpty()) {
      writeRuns(live, set);
    }
  }

  private void writeRuns(List<Element> live, StampedValues set) {
    out.varLong(RUNS);
    for (int from = 0, to; from < live.size(); from = to) {
      Element first = live.get(from);
      to = from + 1;
      if (set.isCovered(first)) {
        out.varLong(0).unsignedByte(COVERED + KINDS.indexOf(first.kind())).bytes(first.value());
        write(first.stamp());
        continue;
      }
      while (to < live.size()
          && live.get(to).stamp().compareTo(first.stamp()) == 0
          && live.get(to).kind() == first.kind()
          && !set.isCovered(live.get(to))) {
        to++;
      }
      out.varLong(to - from).unsignedByte(KINDS.indexOf(first.kind()));
      write(first.stamp());
    }
  }
}
