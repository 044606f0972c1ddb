package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.ShownChange;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * What one caller learns of the history, by the command or on the help desk's page. Read rules and
 * audit rules judge each change by where its entry lay then, and by where it lies now.
 */
public record SeenHistory(Directory directory, ReadAccess access, ReadTrail trail) {
  /** Looks a name up as if no hidden entry existed. */
  <T> T find(String name, Function<String, T> lookup, ToLongFunction<T> idOf) {
    if (access.seenName(name).equals(name)) {
      T found = lookup.apply(name);
      if (!(past().liveOrDeleted(idOf.applyAsLong(found)) instanceof Entry entry)
          || !access.isUnderRules()
          || access.follows(entry)) {
        return found;
      }
    }
    throw EventText.noEntry(name);
  }

  /**
   * Empty if the caller may not know of it.
   *
   * @param ofOneEntry whether the list has one entry's changes. A hidden one among those would tell
   *     whose it is.
   */
  public Optional<ShownChange> of(Event event, EventText text, boolean ofOneEntry) {
    long millis = event.stamp().timeMillis();
    List<Entry> places = new ArrayList<>();
    if (past().liveOrDeleted(event.entry()) instanceof Entry now) {
      places.add(now);
      if (access.isUnderRules() || trail.hasRules()) {
        places.addAll(past().asOf(now, millis));
      }
    }
    ShownChange change =
        text.show(event, (type, id) -> !access.isUnderRules() || mayName(places, type, id, millis));
    boolean open = !places.isEmpty() && places.stream().allMatch(access::follows);
    if (access.isUnderRules()) {
      // Of deleted entries, people see the values only if they look after those.
      boolean readable =
          open
              && (directory.get(event.entry()) != null
                  || access.rights().grants().looksAfter(places.getFirst()));
      change = readable ? seen(change, places) : unseen(change);
      if ((ofOneEntry && !open)
          || (event.kind() == Event.Kind.MEMBERSHIP && change.attributes().isEmpty())) {
        return Optional.empty();
      }
    }
    trail.sendsPast(
        places,
        change.attributes().stream()
            .map(values -> directory.schema().attr(values.name()).type())
            .filter(type -> !ReadAccess.secret(type))
            .toList());
    return Optional.of(change);
  }

  ShownChange seen(ShownChange change, List<Entry> places) {
    List<ShownChange.Values> attributes = new ArrayList<>();
    for (ShownChange.Values values : change.attributes()) {
      Attr attr = directory.schema().attr(values.name());
      if (ReadAccess.secret(attr.type())
          || places.stream().allMatch(place -> access.attribute(place, attr.type()))) {
        ShownChange.Values shown =
            new ShownChange.Values(
                values.name(),
                values.oldValues().stream().filter(it -> shows(places, attr, it)).toList(),
                values.newValues().stream().filter(it -> shows(places, attr, it)).toList(),
                values.note());
        if (shown.oldValues().size() + shown.newValues().size() + shown.note().length() > 0) {
          attributes.add(shown);
        }
      }
    }
    return with(change, change.dn(), change.oldDn(), change.newDn(), attributes);
  }

  private boolean shows(List<Entry> places, Attr attr, String value) {
    return places.stream().allMatch(place -> access.pastValue(place, attr, value.getBytes(UTF_8)));
  }

  /** An entry that a value names, live or deleted, is judged by its place of that time too. */
  private boolean mayName(List<Entry> places, AttributeType type, long id, long millis) {
    return id == EntryId.NONE
        || !(past().liveOrDeleted(id) instanceof Entry now && now.isWithin(EntryId.BASE))
        || past().asOf(now, millis).stream()
            .allMatch(named ->
                access.follows(named)
                    && (!type.equals(Types.MEMBER_OF)
                        || places.stream().allMatch(place -> access.membership(place, named))));
  }

  /** Only its time, author and kind. */
  private ShownChange unseen(ShownChange change) {
    return with(change, ReadAccess.HIDDEN, "", "", List.of());
  }

  private ShownChange with(
      ShownChange change, String dn, String oldDn, String newDn, List<ShownChange.Values> values) {
    return new ShownChange(
        change.time(),
        dn,
        access.seenName(change.author()),
        access.seenName(change.proxy()),
        change.command(),
        change.server(),
        change.operation(),
        access.seenName(oldDn),
        access.seenName(newDn),
        values);
  }

  private PastEntries past() {
    return new PastEntries(directory);
  }
}
