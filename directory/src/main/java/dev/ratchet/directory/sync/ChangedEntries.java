package dev.ratchet.directory.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.recycle.Tombstones;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.upkeep.Purges;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a copy of a search's result lacks, a little at a time and for one thread. The copy
 * has all that this server's journal held before a position. Entries may be named that did not
 * change.
 */
public final class ChangedEntries {
  /** Beyond this many, sending the whole result again takes less memory. */
  private static final int MAX_ENTRIES = 1_000_000;

  private static final int BYTES_EACH = 96;

  /**
   * The result that is copied.
   *
   * @param visible whether the copy's owner may see an entry
   * @param matching whether such an entry belongs to the result, if it is in scope
   */
  public record Content(
      long base,
      Scope scope,
      Predicate<Entry> visible,
      Predicate<Entry> matching,
      Dependencies dependencies) {
    boolean reaches(Entry entry) {
      return scope.includes(base, entry.place()) && visible.test(entry);
    }

    public boolean includes(Entry entry) {
      return reaches(entry) && matching.test(entry);
    }
  }

  private record Present(int depth, long usn) {}

  private final Directory directory;
  private final Content content;
  private final Baseline baseline;
  private final Map<Long, Present> present = new HashMap<>();

  /** With the depth at which each lies or lay. */
  private final Map<UUID, Integer> gone = new LinkedHashMap<>();

  private final Map<Long, Integer> depthsOfParents = new HashMap<>();

  /** The entries whose descendants may have new names too. */
  private final ArrayDeque<Long> moved = new ArrayDeque<>();

  private @Nullable Cursor cursor;
  private boolean belowMoved;
  private long @Nullable [] tombstones;
  private int tombstonesLeft;
  private boolean unknown;

  /**
   * A URL keeps the last name of a deleted entry, which the copy may never have had, and it follows
   * an entry that wins or loses a conflict. Nothing says which URLs named those, so all {@link
   * #dynamicGroups} are listed.
   */
  private boolean urlsInDoubt;

  private @Nullable Cursor dynamicGroups;
  private long[] others = {};
  private int othersLeft;

  public ChangedEntries(Directory directory, Content content, Baseline baseline) {
    this.directory = directory;
    this.content = content;
    this.baseline = baseline;
    byte[] usn = Long.toString(directory.clientUsn(baseline.sinceUsn())).getBytes(UTF_8);
    Filter changed =
        new Filter.Range(Types.USN_CHANGED.attr(), true, Types.USN_CHANGED.normalize(usn));
    Entry base = base();
    cursor =
        directory.published().renamedUsn() < baseline.sinceUsn()
            ? directory.search(base, Scope.SUBTREE, changed, Access.ALL)
            : directory.search(
                base,
                Scope.SUBTREE,
                new Filter.Or(List.of(changed, DynamicGroup.any(directory.schema()))),
                (entry, _) -> changed.matches(entry) || urlMovedSince(entry));
    unknown = content.dependencies.onChildren() && !baseline.displaced().isEmpty();
    urlsInDoubt = !baseline.displaced().isEmpty();
    checkRules();
    for (UUID uuid : baseline.displaced()) {
      if (directory.get(uuid) instanceof Entry entry) {
        note(entry, true);
        moved.add(entry.id());
      } else {
        gone.put(uuid, 0);
      }
    }
  }

  private Entry base() {
    return Objects.requireNonNull(directory.get(EntryId.BASE));
  }

  /** Before the first step: these entries show something else now, with no change to them. */
  public void include(long[] ids) {
    others = ids;
    othersLeft = ids.length;
  }

  /** Does a little work, and returns whether any is left. */
  public boolean step() {
    unknown |= present.size() + gone.size() > MAX_ENTRIES;
    if (unknown) {
      return false;
    } else if (othersLeft > 0) {
      if (directory.get(others[--othersLeft]) instanceof Entry entry) {
        list(entry, false);
      }
    } else if (cursor instanceof Cursor open && !open.done()) {
      if (open.next() instanceof Entry entry) {
        note(entry, belowMoved);
        if (!belowMoved && baseline.renamed(entry) && entry.hasChildren()) {
          moved.add(entry.id());
        }
      }
    } else if (!moved.isEmpty()) {
      belowMoved = true;
      cursor =
          directory.get(moved.remove()) instanceof Entry top
              ? directory.search(top, Scope.CHILDREN, Filter.Constant.TRUE, Access.ALL)
              : null;
    } else if (tombstones == null) {
      cursor = null;
      tombstones = Tombstones.since(directory.published(), baseline.sinceUsn());
      tombstonesLeft = tombstones.length;
    } else if (tombstonesLeft > 0) {
      noteIfDeleted(tombstones[--tombstonesLeft]);
    } else if (urlsInDoubt) {
      urlsInDoubt = false;
      dynamicGroups =
          directory.search(base(), Scope.SUBTREE, DynamicGroup.any(directory.schema()), Access.ALL);
    } else if (dynamicGroups instanceof Cursor groups && !groups.done()) {
      if (groups.next() instanceof Entry group && group.hasUrls()) {
        list(group, false);
      }
    } else {
      unknown |= Purges.lastUsn(directory.published().store().database()) >= baseline.sinceUsn();
      return false;
    }
    return true;
  }

  /** Whether the changes cannot be listed, so that only the whole result will do. */
  public boolean unknown() {
    return unknown;
  }

  public Baseline baseline() {
    return baseline;
  }

  /**
   * The entries that the copy must not have, in lists of one depth each, the deepest first. It may
   * never have had some of them.
   */
  public List<List<UUID>> gone(int maxInAList) {
    Map<Integer, List<UUID>> levels = new TreeMap<>(Comparator.reverseOrder());
    gone.forEach((uuid, depth) -> levels.computeIfAbsent(depth, _ -> new ArrayList<>()).add(uuid));
    return levels.values().stream()
        .flatMap(level -> level.stream().gather(Gatherers.windowFixed(maxInAList)))
        .toList();
  }

  /** The entries that the copy must read again, parents first. */
  public long[] present() {
    return present.entrySet().stream()
        .sorted(
            Map.Entry.comparingByValue(
                Comparator.comparingInt(Present::depth).thenComparingLong(Present::usn)))
        .mapToLong(Map.Entry::getKey)
        .toArray();
  }

  public long heldBytes() {
    return (long) BYTES_EACH
            * (present.size() + gone.size() + moved.size() + depthsOfParents.size())
        + (tombstones == null ? 0 : (long) Long.BYTES * tombstones.length)
        + (long) Long.BYTES * others.length
        + (cursor == null ? 0 : cursor.heldBytes())
        + (dynamicGroups == null ? 0 : dynamicGroups.heldBytes());
  }

  /** Rules are groups too. */
  private void checkRules() {
    Entry config = Objects.requireNonNull(directory.get(EntryId.CONFIG));
    Cursor rules = directory.search(config, Scope.CHILDREN, Filter.Constant.TRUE, Access.ALL);
    while (!rules.done()) {
      if (rules.next() instanceof Entry rule
          && (rule.usnChanged() >= directory.clientUsn(baseline.sinceUsn()) || movedSince(rule))) {
        unknown |= content.dependencies.reachFar(rule, directory);
      }
    }
  }

  private void note(Entry entry, boolean mayHaveMoved) {
    unknown |= content.dependencies.reachFar(entry, directory);
    noteParent(entry.parentId(), baseline.renamed(entry));
    list(entry, mayHaveMoved);
  }

  /** Nothing says which parent an entry had before it moved. */
  private void noteParent(long parent, boolean childMoved) {
    if (content.dependencies.onChildren()) {
      unknown |= childMoved;
      if (directory.get(parent) instanceof Entry entry) {
        list(entry, false);
      }
    }
  }

  private void list(Entry entry, boolean mayHaveMoved) {
    if (content.includes(entry)) {
      present.put(entry.id(), new Present(entry.dn().size(), entry.usnChanged()));
    } else if (mayHaveMoved || content.reaches(entry) || movedSince(entry)) {
      gone.put(entry.uuid(), entry.dn().size());
    }
  }

  private void noteIfDeleted(long id) {
    CachedStore store = directory.published().store();
    if (store.row(id) != null) {
      return;
    }
    EntryState state = StateCodec.decode(store.database().get(Family.ENTRIES, Keys.number(id)));
    if (state.live() || state.usn() < baseline.sinceUsn()) {
      return;
    }
    // A delete of format 1 keeps no entryUUID.
    unknown |= !state.whole() || (content.dependencies.onGroups() && state.isGroup());
    if (state.name() instanceof Name name) {
      urlsInDoubt |= FormerNames.wasEverRenamed(state);
      noteParent(name.parent(), FormerNames.wasEverRenamed(state));
    }
    if (Tombstone.of(directory, id) instanceof Tombstone kept
        && directory.get(kept.uuid()) == null
        && !(kept.undeleted() instanceof Entry was && !content.reaches(was) && !movedSince(was))) {
      gone.put(kept.uuid(), depthsOfParents.computeIfAbsent(kept.name().parent(), this::depth) + 1);
    }
  }

  /** Deleted entries may have been moved below each other. */
  private int depth(long id) {
    Set<Long> deleted = new HashSet<>();
    long at = id;
    while (Tombstone.of(directory, at) instanceof Tombstone kept && deleted.add(at)) {
      at = kept.name().parent();
    }
    return deleted.size()
        + (directory.getEvenIfHidden(at) instanceof Entry live ? live.dn().size() : 0);
  }

  /** A rename changes the URLs that name its entry, and does not date their groups. */
  private boolean urlMovedSince(Entry group) {
    return group.hasUrls()
        && BoundUrls.namesIn(group).stream()
            .anyMatch(dn ->
                directory.get(directory.matched(dn)) instanceof Entry named && movedSince(named));
  }

  /** An entry that is out of reach, and has not moved, is none of the copy's business. */
  private boolean movedSince(Entry entry) {
    for (Entry at = entry; at != null; at = directory.get(at.parentId())) {
      if (baseline.renamed(at) || at.orphaned()) {
        return true;
      }
    }
    return false;
  }
}
