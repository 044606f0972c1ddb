package dev.ratchet.simulator.order;

import dev.ratchet.model.Cell;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.simulator.world.Facts;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.SimValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The cells as some changes leave them. The highest stamp wins each. */
final class Stored {
  /** No request wrote it. */
  static final int FIRST = -1;

  record Word(Cell cell, Stamp stamp, int request, long dateMillis) {}

  private final List<Word> words = new ArrayList<>();

  Stored(List<Change> changes) {
    for (Change change : changes) {
      if (SimValues.of(change) instanceof SimValues values) {
        for (SimValues.Edit edit : values.edits()) {
          Stamp stamp = edit.step() == null ? change.stamp() : change.stamp().at(edit.step());
          words.add(new Word(edit.cell(), stamp, values.request(), values.dateMillis()));
        }
      }
    }
  }

  /** What a server shows. */
  static Stored at(Machine server, Facts facts) {
    return new Stored(
        server.entries().stream().mapToObj(index -> facts.get(index).change()).toList());
  }

  /** The last word on a cell, or on any value of an attribute. */
  Word last(Cell cell) {
    return last(cell, cell::overlaps);
  }

  /** The same without the edits of single values. */
  Word lastReplace(Cell attribute) {
    return last(attribute, attribute::equals);
  }

  long newestDate(Cell cell) {
    return where(cell::overlaps).mapToLong(Word::dateMillis).max().orElse(0);
  }

  long highestVersion(Cell cell) {
    return where(cell::overlaps).mapToLong(word -> word.stamp.version()).max().orElse(0);
  }

  private Word last(Cell cell, Predicate<Cell> counts) {
    return where(counts)
        .max(Comparator.comparing(Word::stamp))
        .orElse(new Word(cell, new Stamp(0, 0, RunId.IMPORT, 0), FIRST, 0));
  }

  private Stream<Word> where(Predicate<Cell> counts) {
    return words.stream().filter(word -> counts.test(word.cell));
  }
}
