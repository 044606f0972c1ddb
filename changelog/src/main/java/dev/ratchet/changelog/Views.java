package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.SentAttributes;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@link View}s in a consumer's copy, which are those that a search for all attributes gives.
 * No event has their values, since they are worked out from other attributes.
 */
record Views(Directory directory, Places places) {
  static List<Attr> shownBy(Entry entry) {
    List<Attr> stored =
        stored(
            entry.state().attributes().stream().filter(held -> !held.values().isEmpty()),
            entry.schema());
    return SentAttributes.views(entry, stored).toList();
  }

  private static List<Attr> stored(Stream<AttributeState> attributes, Schema schema) {
    return attributes
        .map(held -> schema.attr(held.name()))
        .filter(attr -> attr.view() != null)
        .toList();
  }

  /** Whether the entry stores one, or has. */
  boolean arePossibleIn(long id) {
    return !stored(places.state(id).attributes().stream(), directory.schema()).isEmpty();
  }

  /** Those of its views that may change with these attributes. */
  static List<Attr> restingOn(Entry entry, Collection<Attr> changed) {
    return shownBy(entry).stream()
        .filter(view -> inputs(entry, view).anyMatch(changed::contains))
        .toList();
  }

  private static Stream<Attr> inputs(Entry entry, Attr attr) {
    View view = Objects.requireNonNull(attr.view());
    boolean isAsWritten = view.isDefault() && entry.storedAttribute(attr) != null;
    Stream<Attr> more =
        switch (view) {
          // No event has the pwdChangedTime that comes with it.
          case PASSWORD_LAST_SET -> Stream.of(attr, Types.USER_PASSWORD.attr());
          case ACCOUNT_TYPE -> Stream.of(attr, View.GROUP_TYPE.attr(entry.schema()));
          default -> Stream.of(attr);
        };
    return isAsWritten ? more : Stream.concat(more, view.sources().map(AttributeType::attr));
  }

  /** Those that the event may have given, changed or taken away. */
  List<Attr> touchedBy(Event event) {
    Schema schema = directory.schema();
    List<Attr> changed = event.values().stream().map(it -> schema.attr(it.attribute())).toList();
    List<Attr> written = changed.stream().filter(attr -> attr.view() != null).toList();
    if ((written.isEmpty() && !arePossibleIn(event.entry()))
        || !(new PastEntries(directory).liveOrDeleted(event.entry()) instanceof Entry entry)) {
      return written;
    }
    List<Attr> stored =
        Stream.concat(
                written.stream(), stored(entry.state().attributes().stream(), schema).stream())
            .toList();
    List<Attr> possible =
        (event.values().stream().anyMatch(Views::bringsOrTakesAll)
                ? SentAttributes.allViews(schema)
                : SentAttributes.views(entry, stored))
            .distinct()
            .filter(view -> LogEdit.covers(view.type()))
            .toList();
    // Its classes, and whether it stores a view, decide which it has.
    boolean reshapes =
        changed.contains(Types.OBJECT_CLASS.attr())
            || event.values().stream()
                .anyMatch(it ->
                    written.contains(schema.attr(it.attribute()))
                        && (it.before().isEmpty() || it.after().isEmpty()));
    return possible.stream()
        .filter(view -> reshapes || inputs(entry, view).anyMatch(changed::contains))
        .toList();
  }

  private static boolean bringsOrTakesAll(ValueChange change) {
    return change.attribute().equals(Types.OBJECT_CLASS.name())
        && Stream.concat(change.before().stream(), change.after().stream())
            .anyMatch(SentAttributes::bringsAllViews);
  }

  private static List<Edit> giving(String attribute, List<byte[]> values) {
    return Edit.perValue(attribute)
        ? values.stream().<Edit>map(value -> new Edit.Value(attribute, value, true)).toList()
        : List.of(new Edit.Replace(attribute, values));
  }

  /**
   * What those views showed just after the event, unless later writes keep that from being known.
   */
  List<LogEdit> after(Event event, List<Attr> views, Values values) {
    if (views.isEmpty()
        || !(new PastEntries(directory).liveOrDeleted(event.entry()) instanceof Entry now)) {
      return List.of();
    }
    Schema schema = directory.schema();
    boolean isAdd = event.kind() == Event.Kind.ADD;
    Map<Attr, List<byte[]>> known = new LinkedHashMap<>();
    for (ValueChange change : event.values()) {
      if (isAdd || change.form() == ValueChange.Form.REPLACED) {
        known.put(schema.attr(change.attribute()), change.after());
      }
    }
    Set<Attr> unknown = new HashSet<>();
    EntryState state = new EntryState();
    for (AttributeState held : now.state().attributes()) {
      Attr attr = schema.attr(held.name());
      if (!known.containsKey(attr) && !held.writtenAfter(event.stamp())) {
        state.attributes().add(held);
      } else if (!known.containsKey(attr) && !isAdd) {
        unknown.add(attr);
      }
    }
    Standing at = places.of(now.id());
    state.create(now.uuid(), now.row().createdSeconds());
    state.rename(new Name(at.parent(), at.rdn(), Rdn.of(at.rdn()).normalized()), event.stamp());
    known.forEach((attr, held) ->
        state.apply(new Op.Modify(now.id(), giving(attr.name(), held)), event.stamp()));
    Entry then = now.with(Objects.requireNonNull(Row.live(now.id(), StateCodec.encode(state))));
    return unknown.contains(Types.OBJECT_CLASS.attr())
        ? List.of()
        : views.stream()
            .filter(view -> inputs(then, view).noneMatch(unknown::contains))
            .map(view -> new LogEdit(LogEdit.Verb.REPLACE, view.name(), values.of(then, view)))
            .toList();
  }
}
