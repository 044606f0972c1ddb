package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Leaves those definitions of cn=schema as they are, which entries need. */
final class DefinitionUndo {
  private static final Attr TYPES = Types.ATTRIBUTE_TYPES.attr();

  /** An attribute that some entry with these classes has. */
  private record Need(Set<String> classes, String attribute) {}

  /** One definition that goes or comes. */
  private record Step(Mod.Kind kind, Attr attr, String text) {
    String oid() {
      return text.replaceFirst("(?s)^\\s*\\(\\s*(\\S+).*", "$1");
    }
  }

  private final Schema present;
  private final Set<Need> needs = new HashSet<>();

  private DefinitionUndo(Schema present) {
    this.present = present;
  }

  /** For the start of an undo: values may come back that need any of the definitions. */
  static void keepAll(EntryEdits edits, Directory directory) {
    Schema present = directory.schema();
    List<List<Step>> changes = changesOf(edits);
    changes.removeIf(change -> change.stream().noneMatch(step -> step.kind == Mod.Kind.ADD));
    if (!present.rejected().keySet().containsAll(after(present, changes).rejected().keySet())) {
      changes.removeIf(change -> change.size() > 1);
    }
    write(changes, edits);
  }

  /** {@code counts} says whose values stay. */
  static void keepNeeded(EntryEdits edits, Directory directory, LongPredicate counts) {
    List<List<Step>> left = changesOf(edits);
    if (left.stream().flatMap(List::stream).allMatch(step -> step.kind == Mod.Kind.ADD)) {
      return;
    }
    DefinitionUndo undo = new DefinitionUndo(directory.schema());
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Cursor all = directory.search(base, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    while (!all.done()) {
      if (all.next() instanceof Entry entry && counts.test(entry.id())) {
        undo.note(entry);
      }
    }
    for (long id : Tombstones.since(directory.published(), 0)) {
      if (counts.test(id) && Tombstone.of(directory, id) instanceof Tombstone kept) {
        undo.note(kept.undeletedAnywhere());
      }
    }
    if (undo.allows(left)) {
      return;
    }
    // A definition may have to wait for one that builds on it.
    List<List<Step>> made = new ArrayList<>();
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          left.removeIf(change ->
              undo.allows(Stream.concat(made.stream(), Stream.of(change)).toList())
                  && made.add(change));
    }
    write(made, edits);
    for (List<Step> change : left) {
      edits.left.add(
          "kept the definition %s, which entries need".formatted(change.getFirst().oid()));
    }
  }

  private void note(Entry entry) {
    Set<String> classes =
        entry.values(Types.OBJECT_CLASS.attr()).stream()
            .map(name -> new String(name, UTF_8))
            .collect(Collectors.toSet());
    entry.state().attributes().stream()
        .filter(held -> !held.values().isEmpty())
        .forEach(held -> needs.add(new Need(classes, held.name())));
  }

  private boolean allows(List<List<Step>> changes) {
    Schema next = after(present, changes);
    return present.rejected().keySet().containsAll(next.rejected().keySet())
        && needs.stream().allMatch(need -> metOf(need, next).containsAll(metOf(need, present)));
  }

  /** Which of its parts the schema defines, and whether it allows the attribute there. */
  private static Set<Object> metOf(Need need, Schema schema) {
    AttributeType type = schema.attr(need.attribute).type();
    Set<Object> met = new HashSet<>();
    if (type.known()) {
      met.add(need.attribute);
    }
    for (String name : need.classes) {
      if (schema.objectClass(name) instanceof ObjectClass known) {
        met.add(name);
        if (known.allows(type)) {
          met.add(need);
        }
      }
    }
    return met;
  }

  private static Schema after(Schema schema, List<List<Step>> changes) {
    Set<String> types = new HashSet<>(schema.addedAttributeTypes());
    Set<String> classes = new HashSet<>(schema.addedObjectClasses());
    for (Step step : changes.stream().flatMap(List::stream).toList()) {
      Set<String> texts = step.attr.equals(TYPES) ? types : classes;
      var _ = step.kind == Mod.Kind.ADD ? texts.add(step.text) : texts.remove(step.text);
    }
    return Schema.of(types, classes);
  }

  /** The steps of one OID go together. */
  private static List<List<Step>> changesOf(EntryEdits edits) {
    return new ArrayList<>(
        edits.mods.stream()
            .filter(DefinitionUndo::isOfDefinitions)
            .flatMap(mod ->
                mod.values().stream()
                    .map(value -> new Step(mod.kind(), mod.attr(), new String(value, UTF_8))))
            .collect(Collectors.groupingBy(Step::oid, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static boolean isOfDefinitions(Mod mod) {
    return mod.attr().equals(TYPES) || mod.attr().equals(Types.OBJECT_CLASSES.attr());
  }

  private static void write(List<List<Step>> changes, EntryEdits edits) {
    edits.mods.removeIf(DefinitionUndo::isOfDefinitions);
    for (Step step : changes.stream().flatMap(List::stream).toList()) {
      edits.mods.add(new Mod(step.kind, step.attr, List.of(step.text.getBytes(UTF_8))));
    }
  }
}
