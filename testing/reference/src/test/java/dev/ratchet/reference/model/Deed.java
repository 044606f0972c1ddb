package dev.ratchet.reference.model;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** A saved request, with what its server showed before and after it. */
public record Deed(Step step, View before, View after) {
  private static final Set<Attribute> UNLISTED =
      Set.of(
          Attribute.PASSWORD,
          Attribute.SECRET,
          Attribute.DRIFT,
          Attribute.MEMBER_END,
          Attribute.URL,
          Attribute.HOURS,
          Attribute.WARD);

  public boolean concerns(String entry) {
    return step.verb().equals("delete")
        ? before.tree.subtree(step.subject()).contains(entry)
        : step.subject().equals(entry) && !step.verb().equals("bind");
  }

  /** Those of its edits whose values the history lists as they were written. */
  public List<Attribute> listedAttributes() {
    return step.edits().stream().map(Edit::attribute).filter(it -> !UNLISTED.contains(it)).toList();
  }

  /** The values that it surely gave to its entry, or surely took. */
  public List<String> values(Attribute attribute, boolean given) {
    Map<String, Cell> with = (given ? after : before).values(step.subject(), attribute);
    Map<String, Cell> without = (given ? before : after).values(step.subject(), attribute);
    return with.entrySet().stream()
        .filter(it -> !without.containsKey(it.getKey()))
        .map(Map.Entry::getValue)
        .filter(cell -> cell.truth() == Truth.YES && cell.spellings().size() == 1)
        .map(cell -> cell.spellings().getFirst())
        .toList();
  }
}
