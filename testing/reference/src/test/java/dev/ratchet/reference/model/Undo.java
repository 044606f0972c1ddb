package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The undo of one modify that has the last word on its entry. It may throw {@link Undecided}. */
final class Undo {
  /** The command has further rules for the others. */
  private static final Set<Attribute> PLAIN =
      Set.of(
          Attribute.DESCRIPTION,
          Attribute.DISPLAY_NAME,
          Attribute.COUNTER,
          Attribute.MEMBER_UID,
          Attribute.MAX_IDLE);

  final List<Fact> facts = new ArrayList<>();

  /** It writes them on a condition. */
  final Set<Attribute> tested = EnumSet.noneOf(Attribute.class);

  private final String entry;

  Undo(View view, Deed deed) {
    Step step = deed.step();
    entry = step.subject();
    step.edits().stream()
        .filter(it -> it.kind() != Edit.Kind.ASSERT)
        .forEach(it -> tested.add(it.attribute()));
    Undecided.unless(step.verb().equals("modify") && step.author().equals(Handles.ADMIN));
    Undecided.unless(PLAIN.containsAll(tested) && view.all(Handles.Kind.UNIQUE_RULE).isEmpty());
    Undecided.unless(view.factsOf(entry).equals(deed.after().factsOf(entry)));
    facts.add(new Fact.Undone(entry));
    for (Attribute attribute : tested) {
      putBack(
          attribute, deed.before().sureValues(entry, attribute), view.sureValues(entry, attribute));
    }
  }

  private void putBack(Attribute attribute, List<String> old, List<String> now) {
    List<String> taken = old.stream().filter(it -> !now.contains(it)).toList();
    List<String> given = now.stream().filter(it -> !old.contains(it)).toList();
    Undecided.unless(!taken.isEmpty() || !given.isEmpty());
    Undecided.unless(taken.stream().noneMatch(it -> given.stream().anyMatch(it::equalsIgnoreCase)));
    if (attribute.mergesWhole()) {
      facts.add(new Fact.Wiped(entry, attribute));
    } else {
      given.forEach(it -> facts.add(new Value(entry, attribute, it, How.REMOVED)));
    }
    taken.forEach(it -> facts.add(new Value(entry, attribute, it, How.ADDED)));
  }
}
