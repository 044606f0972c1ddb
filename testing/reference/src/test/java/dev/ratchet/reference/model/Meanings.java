package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Deleted;
import dev.ratchet.reference.model.Fact.Named;
import dev.ratchet.reference.model.Fact.Undeleted;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A value that named no entry stands for the first entry to take that name. */
final class Meanings {
  /**
   * What a value may stand for. If there are several, the manual does not say which.
   *
   * @param since the writes that gave it that meaning
   */
  record Meaning(List<String> targets, List<Write> since) {}

  private record Take(Write write, String entry, Name name) {}

  private final Facts facts;
  private final List<Take> takes = new ArrayList<>();

  Meanings(Facts facts) {
    this.facts = facts;
    for (String entry : facts.entries()) {
      facts
          .of(entry, Named.class)
          .forEach(it -> takes.add(new Take(it.write(), entry, it.fact().name())));
      facts.of(entry, Undeleted.class).stream()
          .filter(it -> it.fact().claims())
          .forEach(it -> takes.add(new Take(it.write(), entry, it.fact().name())));
    }
    takes.sort(Comparator.comparingInt(take -> take.write.number()));
  }

  Meaning of(String value, Write write) {
    if (!Name.isOne(value)) {
      return new Meaning(List.of(value), List.of());
    }
    Name name = Name.parse(value);
    // Below an entry that is deleted, the value passes to whatever takes that one's name.
    boolean adrift = !facts.of(name.parent(), Deleted.class).isEmpty();
    List<Take> ofName =
        takes.stream()
            .filter(take -> adrift ? take.name.isSameRdnAs(name) : take.name.isSameAs(name))
            .toList();
    List<Take> unseen = ofName.stream().filter(take -> !write.saw(take.write)).toList();
    if (unseen.isEmpty()) {
      return new Meaning(List.of(value), List.of());
    }
    Take first = unseen.getFirst();
    boolean undisputed =
        ofName.stream()
            .allMatch(other -> other.write.saw(first.write) || first.write.saw(other.write));
    boolean heldSince = first.write.isAfter(write) || isLastWordOn(first);
    if (undisputed && heldSince && first.name.isSameAs(Name.parse(value))) {
      return new Meaning(List.of(first.entry), List.of(first.write));
    }
    return new Meaning(
        Stream.concat(Stream.of(value), ofName.stream().map(Take::entry)).distinct().toList(),
        List.of());
  }

  private boolean isLastWordOn(Take take) {
    return facts.of(take.entry, Deleted.class).isEmpty()
        && !facts.of(take.entry, Named.class).getLast().write().isAfter(take.write);
  }
}
