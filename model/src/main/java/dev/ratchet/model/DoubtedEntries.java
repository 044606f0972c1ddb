package dev.ratchet.model;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Set;

/**
 * The entries that show a write which the owner may have passed, while no owner says whether it
 * has. No answer may rest on them.
 *
 * @param values the edited values, among which are the IDs of the members that joined or left
 */
public record DoubtedEntries(Set<Long> edited, Set<Long> values) {
  public static final DoubtedEntries NONE = of(List.of());

  public static DoubtedEntries of(List<Cell> cells) {
    return new DoubtedEntries(
        cells.stream().map(Cell::entry).collect(toUnmodifiableSet()),
        cells.stream().map(Cell::value).filter(it -> it != Cell.ALL).collect(toUnmodifiableSet()));
  }

  public boolean isEmpty() {
    return edited.isEmpty();
  }
}
