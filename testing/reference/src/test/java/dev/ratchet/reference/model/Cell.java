package dev.ratchet.reference.model;

import java.util.List;
import java.util.stream.Stream;

/** Whether an entry shows a value, and how that may be spelt. */
public record Cell(Truth truth, List<String> spellings) {
  static final Cell ABSENT = new Cell(Truth.NO, List.of());

  static Cell sure(String spelling) {
    return new Cell(Truth.YES, List.of(spelling));
  }

  Cell or(Cell other) {
    List<String> all = Stream.concat(spellings.stream(), other.spellings.stream()).toList();
    return new Cell(truth.or(other.truth), all.stream().distinct().toList());
  }

  Cell onlyIf(Truth condition) {
    return new Cell(truth.and(condition), spellings);
  }
}
