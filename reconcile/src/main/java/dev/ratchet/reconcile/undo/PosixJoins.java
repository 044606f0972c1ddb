package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.ValueList;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds where others have put an account in a group by memberUid. Such a value names no entry, so
 * only the group's history has it. Safe for any thread.
 */
final class PosixJoins {
  private static final Attr MEMBER_UID = Types.MEMBER_UID.attr();

  private final Directory directory;
  private final History history;
  private final Query undone;
  private final Map<Long, GroupPast> groups = new ConcurrentHashMap<>();

  PosixJoins(Directory directory, History history, Query undone) {
    this.directory = directory;
    this.history = history;
    this.undone = undone;
  }

  /** The events that the account's own history would have for a {@code member} value. */
  List<Event> of(Entry account) {
    List<Event> joins = new ArrayList<>(0);
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    for (byte[] uid : account.values(Types.UID.attr())) {
      byte[] key = Types.MEMBER_UID.normalize(uid);
      Cursor listing =
          directory.search(
              base, Scope.SUBTREE, new Filter.Equal(MEMBER_UID, uid, key, null), Access.ALL);
      while (!listing.done()) {
        if (listing.next() instanceof Entry group
            && groups.computeIfAbsent(group.id(), _ -> new GroupPast()).join(group, key)
                instanceof Event join) {
          joins.add(
              new Event(
                  account.id(),
                  join.stamp(),
                  join.author(),
                  join.server(),
                  Event.Kind.MEMBERSHIP,
                  null,
                  null,
                  List.of()));
        }
      }
    }
    return joins;
  }

  /** A group's history is read once for all its members, and again only for a newer value. */
  private final class GroupPast {
    private final Map<ByteBuffer, Event> byOthers = new HashMap<>();
    private long newestVersion = -1;

    synchronized @Nullable Event join(Entry group, byte[] key) {
      if (group.version(MemberKind.MEMBER_UID, key) > newestVersion) {
        history.catchUp();
        var _ =
            history.forEach(
                new Query(group.id(), null, undone.sinceMillis(), Long.MAX_VALUE, ""), this::note);
      }
      return byOthers.get(ByteBuffer.wrap(key));
    }

    private void note(Event event) {
      newestVersion = Math.max(newestVersion, event.stamp().version());
      if (!EntryPast.isUndone(event, undone)) {
        event.values().stream()
            .filter(change -> change.attribute().equals(MEMBER_UID.name()))
            .flatMap(change -> change.after().stream())
            .forEach(uid ->
                byOthers.merge(
                    ValueList.normal(MEMBER_UID, uid),
                    event,
                    (one, other) -> one.stamp().beats(other.stamp()) ? one : other));
      }
    }
  }
}
