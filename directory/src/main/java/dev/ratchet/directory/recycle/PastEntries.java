package dev.ratchet.directory.recycle;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.FormerNames.Former;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the entries that a record of the past speaks of. */
public record PastEntries(Directory directory) {
  /** No entry has this ID. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Null once it is purged. */
  public @Nullable Entry liveOrDeleted(long id) {
    return directory.getEvenIfHidden(id) instanceof Entry live
        ? live
        : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.asItWas() : null;
  }

  /**
   * The entry where it lay at a time, whatever has become of its parents. Around a move there are
   * several such places. They are good only for asking which scopes cover it.
   */
  public List<Entry> asOf(Entry entry, long millis) {
    EntryFinder finder = new EntryFinder(directory.published());
    return placesAt(entry.id(), millis, new HashSet<>()).stream()
        .map(place -> new Entry(finder, entry.row(), place))
        .toList();
  }

  private List<Place> placesAt(long id, long millis, Set<Long> below) {
    Entry now = liveOrDeleted(id);
    if (id < EntryId.FIRST_IMPORTED && now != null) {
      return List.of(now.place());
    }
    List<Former> later =
        new FormerNames(directory.published().store())
            .of(id).stream().filter(former -> former.version() >= millis).toList();
    long next = later.stream().mapToLong(Former::version).min().orElse(0);
    List<Name> names =
        later.isEmpty()
            ? Stream.ofNullable(now).map(Entry::name).toList()
            : later.stream().filter(former -> former.version() == next).map(Former::name).toList();
    // Two moves can make a cycle.
    if (names.isEmpty() || !below.add(id)) {
      return List.of(named(UNKNOWN, RecycleBin.lostAndFound(directory)).place());
    }
    List<Place> places = new ArrayList<>();
    for (Name name : names) {
      Row row = emptyRow(id, name.parent(), Rdn.of(name.rdn()));
      placesAt(name.parent(), millis, below).forEach(above -> places.add(Tree.assumed(above, row)));
    }
    below.remove(id);
    return places;
  }

  /**
   * Tests its groups to any depth, and those that an undelete could still give it back.
   *
   * @param seen the groups that need no test, to which it adds those that it meets
   */
  public boolean anyGroupOnceBack(Entry member, Predicate<Entry> test, Set<Long> seen) {
    return Dependence.ofGroups(() -> {
      Deque<Entry> pending = new ArrayDeque<>(List.of(member));
      while (!pending.isEmpty()) {
        for (long id : pending.remove().groupsOnce()) {
          if (seen.add(id) && liveOrReturnable(id) instanceof Entry group) {
            if (test.test(group)) {
              return true;
            }
            pending.add(group);
          }
        }
      }
      return false;
    });
  }

  private @Nullable Entry liveOrReturnable(long id) {
    if (directory.getEvenIfHidden(id) instanceof Entry live) {
      return live;
    }
    return Tombstone.of(directory, id) instanceof Tombstone kept
            && new RecycleBin(directory).isRecent(kept.deletions().getFirst().stamp().timeMillis())
        ? kept.asItWas()
        : null;
  }

  /**
   * The entry as if it had that name, which lies within the base. It may lack its values, so it is
   * good only for asking which scopes cover it.
   */
  public Entry named(long id, Dn name) {
    if (directory.get(name) instanceof Entry live && (id == UNKNOWN || live.id() == id)) {
      return live;
    }
    Entry parent = named(UNKNOWN, name.parent());
    Row row =
        name.equals(RecycleBin.lostAndFound(directory))
            ? directory.published().tree().container()
            : emptyRow(id, parent.id(), Place.unmarkedRdn(name.rdn()));
    return new Entry(
        new EntryFinder(directory.published()), row, Tree.assumed(parent.place(), row));
  }

  private static Row emptyRow(long id, long parent, Rdn rdn) {
    EntryState state = new EntryState();
    state.create(new UUID(0, id), 0);
    state.rename(new Name(parent, rdn.toString(), rdn.normalized()), EntryState.IMPORTED);
    return Objects.requireNonNull(Row.live(id, StateCodec.encode(state)));
  }
}
