package dev.ratchet.history;

import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.PasswordLineage;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.state.change.Provenance.Prior;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the events of one change. No secret value leaves this class. */
final class ChangeEvents {
  private final Stamp stamp;
  private final Provenance provenance;
  private final Schema schema;

  /** By entry. Only a group that is its own member could have two, and its own comes first. */
  private final Map<Long, Event> events = new LinkedHashMap<>();

  private ChangeEvents(Stamp stamp, Provenance provenance, Schema schema) {
    this.stamp = stamp;
    this.provenance = provenance;
    this.schema = schema;
  }

  static Collection<Event> of(Change change, Provenance provenance, Schema schema) {
    ChangeEvents found = new ChangeEvents(change.stamp(), provenance, schema);
    List<Op> ops = Payload.decode(change.payload());
    provenance.overwritten().forEach(each -> found.edited(ops, each));
    for (Op op : ops) {
      switch (op) {
        case Op.Add add -> found.added(add);
        case Op.Delete delete when delete.author() != null ->
            found.put(op.id(), Event.Kind.DELETE, null, null, List.of());
        case Op.Undelete _ -> found.put(op.id(), Event.Kind.UNDELETE, null, null, List.of());
        case Op.Modify modify when op.id() == EntryId.CONFIG -> found.noteCut(modify);
        default -> {}
      }
    }
    return found.events.values();
  }

  private void noteCut(Op.Modify modify) {
    for (Edit edit : modify.edits()) {
      if (edit instanceof Edit.Replace cut && cut.attribute().equals(Types.CHANGE_LOG_CUT.name())) {
        ValueChange value =
            new ValueChange(cut.attribute(), Form.REPLACED, List.of(), cut.values());
        events.clear();
        put(modify.id(), Event.Kind.CUT, null, null, List.of(value));
      }
    }
  }

  private void added(Op.Add add) {
    List<Prior> nothing =
        IntStream.range(0, add.edits().size())
            .mapToObj(edit -> new Prior(edit, Prior.Kind.LISTED, List.of()))
            .toList();
    put(add.id(), Event.Kind.ADD, null, add.name(), values(add, nothing));
  }

  private void edited(List<Op> ops, Provenance.Overwritten found) {
    Op op = ops.get(found.op());
    List<ValueChange> values = values(op, found.edits());
    if (op instanceof Op.Rename rename) {
      put(op.id(), Event.Kind.RENAME, found.name(), rename.name(), values);
    } else if (found.name() instanceof Name old) {
      put(op.id(), Event.Kind.UNDELETE, old, nameOfReturning(ops, found.op(), old), values);
    } else if (!values.isEmpty()) {
      put(op.id(), Event.Kind.MODIFY, null, null, values);
    } else if (op.id() == EntryId.CONFIG && !provenance.author().command().subject().isEmpty()) {
      put(op.id(), Event.Kind.UNDO, null, null, List.of());
    }
  }

  /** The claim of a name directly follows the undelete, which comes before the edits. */
  private static Name nameOfReturning(List<Op> ops, int edits, Name old) {
    int at = edits;
    while (!(ops.get(at - 1) instanceof Op.Undelete)) {
      at--;
    }
    return ops.get(at) instanceof Op.Rename claim ? claim.name() : old;
  }

  private List<ValueChange> values(Op op, List<Prior> priors) {
    Map<String, ValueChange> changes = new LinkedHashMap<>();
    List<Edit> edits = ChangeSize.editsOf(op);
    Map<String, ValueChange> unchanged = new HashMap<>(0);
    for (Prior prior : priors) {
      if (!(op instanceof Op.Add)
          && prior.kind() == Prior.Kind.LISTED
          && noteAgain(edits.get(prior.edit()), changes, unchanged)) {
        continue;
      }
      switch (edits.get(prior.edit())) {
        case Edit.Replace edit -> changes.put(edit.attribute(), replaced(edit, prior));
        case Edit.Restate(String attribute, _, List<byte[]> values, _) ->
            changes.put(attribute, replaced(new Edit.Replace(attribute, values), prior));
        case Edit.Value edit when edit.attribute().equals(Types.MEMBER_END.name()) -> {
          edit(changes, edit.attribute(), edit.value(), edit.present());
          if (StoredEnd.leaving(edit.value()) instanceof Edit.Member leaving) {
            member(changes, op.id(), leaving);
          }
        }
        case Edit.Value edit -> edit(changes, edit.attribute(), edit.value(), edit.present());
        case Edit.NamingValue edit -> edit(changes, edit.attribute(), edit.value(), true);
        case Edit.MemberName edit ->
            edit(changes, edit.kind().attribute(), edit.value(), edit.present());
        case Edit.Member edit -> member(changes, op.id(), edit);
        default -> {}
      }
    }
    for (KeptValues.KeptMembers set : provenance.kept().members()) {
      String name = set.attribute();
      if (MemberKind.of(name) == null && set.values() instanceof List<byte[]> values) {
        values.forEach(value -> edit(unchanged, name, value, true));
        changes.put(name, relisted(new KeptValues.KeptMembers(name, null), changes.get(name)));
      } else {
        changes.put(name, relisted(set, changes.get(name)));
      }
    }
    if (provenance.wholeSets().contains(KeptValues.KEYS)) {
      changes.put(
          KeptValues.KEYS,
          relisted(
              new KeptValues.KeptMembers(KeptValues.KEYS, null), changes.get(KeptValues.KEYS)));
    }
    Map<String, Stamp> places = places(edits, priors);
    List<ValueChange> kept = new ArrayList<>(changes.size());
    changes.forEach((attribute, change) -> {
      AttributeType type = schema.attr(attribute).type();
      boolean goesWithPassword =
          change.after().isEmpty()
              && changes.containsKey(Types.USER_PASSWORD.name())
              && ServiceKeys.follows(type);
      if (!isBookkeeping(type) && !goesWithPassword) {
        kept.add(
            ReadAccess.secret(type)
                ? new ValueChange(attribute, Form.SECRET, aboutSecret(change), List.of())
                : detailed(
                    asWritten(type, change), unchanged.get(attribute), places.get(attribute)));
      }
    });
    return kept;
  }

  /** False unless it is an edit of a single value. */
  private boolean noteAgain(
      Edit edit, Map<String, ValueChange> changes, Map<String, ValueChange> unchanged) {
    Map<String, ValueChange> into = provenance.author().isServer() ? new HashMap<>(1) : unchanged;
    switch (edit) {
      case Edit.Value it -> edit(into, it.attribute(), it.value(), it.present());
      case Edit.MemberName it -> edit(into, it.kind().attribute(), it.value(), it.present());
      case Edit.Member it ->
          edit(into, it.kind().attribute(), BoundName.of(it.target()).bytes(), it.present());
      default -> {
        return false;
      }
    }
    unchanged.keySet().forEach(attribute -> edited(changes, attribute));
    return true;
  }

  /** By attribute, the highest of its edits' stamps, if any is not the change's. */
  private Map<String, Stamp> places(List<Edit> edits, List<Prior> priors) {
    Map<String, Stamp> places = new HashMap<>(0);
    for (Prior prior : priors) {
      Edit edit = edits.get(prior.edit());
      Stamp own = edit.stampIn(stamp);
      String attribute =
          switch (edit) {
            case Edit.Value it -> it.attribute();
            case Edit.Restate it -> it.attribute();
            case Edit.Member it -> it.kind().attribute();
            case Edit.MemberName it -> it.kind().attribute();
            default -> null;
          };
      if (attribute != null && !own.equals(stamp)) {
        places.merge(attribute, own, (one, other) -> one.beats(other) ? one : other);
      }
    }
    return places;
  }

  private ValueChange detailed(
      ValueChange change, @Nullable ValueChange unchanged, @Nullable Stamp place) {
    ValueChange again =
        unchanged == null ? null : asWritten(schema.attr(change.attribute()).type(), unchanged);
    return new ValueChange(
        change.attribute(),
        change.form(),
        change.before(),
        change.after(),
        new ValueChange.Detail(
            again == null ? List.of() : again.after(),
            again == null ? List.of() : again.before(),
            place));
  }

  private List<byte[]> aboutSecret(ValueChange change) {
    if (!change.attribute().equals(Types.USER_PASSWORD.name())) {
      return List.of(change.emptiness());
    }
    return provenance.kept().passwords() instanceof PasswordLineage lineage
        ? List.of(lineage.encode())
        : List.of();
  }

  private static ValueChange relisted(
      KeptValues.KeptMembers members, @Nullable ValueChange edited) {
    List<byte[]> removed = edited == null ? List.of() : edited.before();
    List<byte[]> added = edited == null ? List.of() : edited.after();
    return members.values() instanceof List<byte[]> kept
        ? new ValueChange(
            members.attribute(),
            Form.REPLACED,
            Stream.concat(removed.stream(), kept.stream()).toList(),
            Stream.concat(added.stream(), kept.stream()).toList())
        : new ValueChange(members.attribute(), Form.RELISTED, removed, added);
  }

  private static boolean isBookkeeping(AttributeType type) {
    return type.equals(Types.MODIFIERS_NAME)
        || type.equals(Types.PWD_HISTORY)
        || type.equals(Types.PWD_CHANGED_TIME)
        || (!type.userModifiable() && type.key().startsWith("ratchet"));
  }

  private static ValueChange replaced(Edit.Replace edit, Prior prior) {
    return new ValueChange(
        edit.attribute(),
        prior.kind() == Prior.Kind.WITHHELD ? Form.REPLACED_UNKNOWN : Form.REPLACED,
        prior.kind() == Prior.Kind.IMPLIED ? edit.values() : prior.values(),
        edit.values());
  }

  private static void edit(
      Map<String, ValueChange> changes, String attribute, byte[] value, boolean present) {
    ValueChange change = edited(changes, attribute);
    if (change.form() == Form.EDITED) {
      (present ? change.after() : change.before()).add(value);
    }
  }

  private static ValueChange edited(Map<String, ValueChange> changes, String attribute) {
    return changes.computeIfAbsent(
        attribute,
        _ -> new ValueChange(attribute, Form.EDITED, new ArrayList<>(), new ArrayList<>()));
  }

  private static ValueChange asWritten(AttributeType type, ValueChange change) {
    UnaryOperator<List<byte[]>> written = values -> values.stream().map(StoredEnd::shown).toList();
    return type.equals(Types.MEMBER_END)
        ? new ValueChange(
            change.attribute(),
            change.form(),
            written.apply(change.before()),
            written.apply(change.after()))
        : change;
  }

  private void member(Map<String, ValueChange> changes, long group, Edit.Member edit) {
    edit(changes, edit.kind().attribute(), BoundName.of(edit.target()).bytes(), edit.present());
    if (edit.target() != group) {
      Map<String, ValueChange> change = new HashMap<>();
      edit(change, Types.MEMBER_OF.name(), BoundName.of(group).bytes(), edit.present());
      put(edit.target(), Event.Kind.MEMBERSHIP, null, null, List.copyOf(change.values()));
    }
  }

  private void put(
      long entry,
      Event.Kind kind,
      @Nullable Name oldName,
      @Nullable Name newName,
      List<ValueChange> values) {
    events.putIfAbsent(
        entry,
        new Event(
            entry,
            stamp,
            provenance.author(),
            provenance.server(),
            kind,
            oldName,
            newName,
            values));
  }
}
