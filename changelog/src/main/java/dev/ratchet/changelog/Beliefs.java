package dev.ratchet.changelog;

import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The {@link Belief}s of one cut, by entry and attribute. */
final class Beliefs {
  private final Schema schema;
  private final Map<Long, Map<Attr, Belief>> byEntry = new LinkedHashMap<>();

  /** The copy has nothing of these but what the cut has said. */
  private final Set<Long> added = new HashSet<>();

  Beliefs(Schema schema) {
    this.schema = schema;
  }

  Belief of(long id, String attribute) {
    return of(id, schema.attr(attribute));
  }

  Belief of(long id, Attr attr) {
    return byEntry
        .computeIfAbsent(id, _ -> new LinkedHashMap<>())
        .computeIfAbsent(attr.asSent(), sent -> new Belief(sent, added.contains(id)));
  }

  void add(long id, List<LogEdit> edits) {
    added.add(id);
    byEntry.put(id, new LinkedHashMap<>());
    take(id, edits);
  }

  void take(long id, List<LogEdit> edits) {
    edits.forEach(edit -> of(id, edit.attribute()).take(edit));
  }

  List<Long> entries() {
    return List.copyOf(byEntry.keySet());
  }

  /** What makes the copy's entry agree with this one. */
  List<LogEdit> corrections(Entry entry, Values values, Frontier after) {
    long id = entry.id();
    if (added.contains(id)) {
      Values.attributesOf(entry).forEach(attr -> of(id, attr));
    }
    Map<Attr, Belief> beliefs = Objects.requireNonNull(byEntry.get(id));
    Views.restingOn(entry, beliefs.keySet()).forEach(view -> of(id, view).doubt());
    // A change of a membership can end or hide its end.
    if (entry.state().attribute(Types.MEMBER_END.name()) != null
        && beliefs.keySet().stream().anyMatch(attr -> attr.type().holdsNames())) {
      of(id, Types.MEMBER_END.attr()).doubt();
    }
    List<LogEdit> edits = new ArrayList<>();
    beliefs.forEach((attr, belief) -> {
      if (LogEdit.covers(attr.type())) {
        // A merge has left more than the attribute may show, so one value can hide another.
        if (entry.row().flawed() && DerivedAttributes.memberKind(attr) == null) {
          belief.doubt();
        }
        edits.addAll(belief.corrections(entry, values, after));
      }
    });
    return edits;
  }
}
