package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds where others have named an entry: by memberUid, or as a manager, an owner or the like. Only
 * the history of the value's holder has such a change. Safe for any thread.
 */
final class EntryUses {
  private static final Attr MEMBER_UID = Types.MEMBER_UID.attr();

  private final Directory directory;
  private final History history;
  private final Query undone;
  private final Map<Long, HolderPast> lists = new ConcurrentHashMap<>();

  /** The uses that no search finds, since the author has removed the values or their holders. */
  private final HolderPast hidden = new HolderPast();

  EntryUses(Directory directory, History history, Query undone) {
    this.directory = directory;
    this.history = history;
    this.undone = undone;
  }

  /** Whether a change of the author's may have taken away a value by which others name an entry. */
  boolean mayHide(Event event) {
    return event.kind() == Event.Kind.DELETE
        || event.values().stream()
            .anyMatch(change -> !change.before().isEmpty() && canName(typeOf(change)));
  }

  /** For each entry with such a change, before the first call of {@link #of}. */
  void noteHiddenIn(long holder) {
    hidden.read(holder);
  }

  private AttributeType typeOf(ValueChange change) {
    return directory.schema().attr(change.attribute()).type();
  }

  private static boolean canName(AttributeType type) {
    return type.equals(Types.MEMBER_UID) || Catalog.followsNames(type);
  }

  /** A memberUid that a write has only kept may be older than the account that has it now. */
  private static Set<Object> namedBy(ValueChange change, AttributeType type, EventText text) {
    Set<Object> keys = new HashSet<>();
    if (type.equals(Types.MEMBER_UID)) {
      change.after().forEach(value -> keys.add(ValueList.normal(MEMBER_UID, value)));
      change.before().forEach(value -> keys.remove(ValueList.normal(MEMBER_UID, value)));
    } else {
      change.after().forEach(value -> keys.add(text.entryIn(type, value)));
    }
    return keys;
  }

  /** The events that the entry's own history would have for a {@code member} value. */
  List<Event> of(Entry entry) {
    List<Event> uses = new ArrayList<>(0);
    Consumer<@Nullable Event> take =
        use -> {
          if (use != null) {
            uses.add(asMembership(entry, use));
          }
        };
    take.accept(hidden.known(entry.id()));
    for (byte[] uid : entry.values(Types.UID.attr())) {
      take.accept(hidden.known(ValueList.normal(MEMBER_UID, uid)));
      byte[] key = Types.MEMBER_UID.normalize(uid);
      forEach(
          new Filter.Equal(MEMBER_UID, uid, key, null),
          group ->
              take.accept(
                  pastOfList(group)
                      .use(
                          group,
                          ValueList.normal(MEMBER_UID, uid),
                          group.version(MemberKind.MEMBER_UID, key))));
    }
    List<Filter> naming =
        directory.schema().types().stream()
            .filter(Catalog::followsNames)
            .map(type -> names(type.attr(), entry))
            .toList();
    forEach(new Filter.Or(naming), holder -> take.accept(useAsName(holder, entry)));
    return uses;
  }

  private @Nullable Event useAsName(Entry holder, Entry entry) {
    // Every entry has its own name as its distinguishedName.
    if (holder.id() == entry.id()) {
      return null;
    }
    HolderPast past = isList(holder) ? pastOfList(holder) : new HolderPast();
    return past.useInRecord(holder, entry.id());
  }

  private boolean isList(Entry holder) {
    return lists.containsKey(holder.id())
        || holder.state().attributes().stream()
                .filter(held -> Catalog.followsNames(holder.schema().attr(held.name()).type()))
                .mapToInt(held -> held.values().size())
                .sum()
            > 1;
  }

  private static Filter names(Attr attr, Entry entry) {
    byte[] name = entry.dnBytes();
    return new Filter.Equal(attr, name, attr.type().normalize(name), entry.dn());
  }

  private static Event asMembership(Entry entry, Event use) {
    return new Event(
        entry.id(),
        use.stamp(),
        use.author(),
        use.server(),
        Event.Kind.MEMBERSHIP,
        null,
        null,
        List.of());
  }

  private void forEach(Filter filter, Consumer<Entry> visitor) {
    // A list's history says who has named what. To match it again would resolve all its names.
    Access access = (holder, _) -> lists.containsKey(holder.id()) || filter.matches(holder);
    for (long top : List.of(EntryId.BASE, EntryId.CONFIG)) {
      Entry base = Objects.requireNonNull(directory.get(top));
      Cursor listing = directory.search(base, Scope.SUBTREE, filter, access);
      while (!listing.done()) {
        if (listing.next() instanceof Entry holder) {
          visitor.accept(holder);
        }
      }
    }
  }

  /** A list's history is read once for all its values, and again only for a newer one. */
  private HolderPast pastOfList(Entry holder) {
    return lists.computeIfAbsent(holder.id(), _ -> new HolderPast());
  }

  private final class HolderPast {
    /** By the normal form of a memberUid, or the ID of the entry that a value names. */
    private final Map<Object, Event> byOthers = new HashMap<>();

    private long newestVersion = -1;
    private long readUsn = -1;

    /** For a value in the holder's own record, which any write of it moves to a later USN. */
    synchronized @Nullable Event useInRecord(Entry holder, long named) {
      if (holder.row().usn() > readUsn) {
        history.catchUp();
        read(holder.id());
        readUsn = holder.row().usn();
      }
      return known(named);
    }

    /** For a memberUid. By the USN, any write of a busy group would have it all read again. */
    synchronized @Nullable Event use(Entry holder, Object key, long version) {
      if (version > newestVersion) {
        history.catchUp();
        read(holder.id());
      }
      return known(key);
    }

    synchronized @Nullable Event known(Object key) {
      return byOthers.get(key);
    }

    synchronized void read(long holder) {
      EventText text = new EventText(directory);
      var _ =
          history.forEach(
              new Query(holder, null, undone.sinceMillis(), Long.MAX_VALUE, ""),
              event -> note(event, text));
    }

    private void note(Event event, EventText text) {
      newestVersion = Math.max(newestVersion, event.stamp().version());
      // An undo only puts a value back. Whoever wrote that value has an event of their own.
      if (event.author().isServer()
          || UndoSpan.of(event.author().command()) != null
          || EntryPast.isUndone(event, undone)) {
        return;
      }
      for (ValueChange change : event.values()) {
        AttributeType type = typeOf(change);
        if (canName(type)) {
          for (Object key : namedBy(change, type, text)) {
            byOthers.merge(
                key, event, (one, other) -> one.stamp().beats(other.stamp()) ? one : other);
          }
        }
      }
    }
  }
}
