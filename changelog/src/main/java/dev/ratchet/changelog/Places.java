package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.sync.DisplacedNames;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.model.RunId;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a consumer's copy has each entry, while one cut is made. The directory may be far ahead of
 * both ends of that cut.
 */
final class Places {
  private static final Standing CONTAINER = new Standing(EntryId.BASE, "cn=LostAndFound", false);
  private static final Dn CONFIG = Dn.of("cn=config");
  private static final Standing UNKNOWN = new Standing(EntryId.NONE, "", false);

  private final Directory directory;
  private final History history;
  private final Frontier before;
  private final Frontier after;
  private final Settling settling;
  private final Map<Long, Set<Standing>> unsettled = new HashMap<>();
  private final Map<Long, EntryState> states = new HashMap<>();
  private final Map<Long, List<Event>> pasts = new HashMap<>();
  private final Map<Long, Standing> initial = new HashMap<>();
  private final Map<Long, Standing> changed = new LinkedHashMap<>();
  private final Map<Long, Optional<Dn>> initialNames = new HashMap<>();
  private Map<Long, Optional<Dn>> names = new HashMap<>();

  Places(Directory directory, History history, Frontier before, Frontier after, Settling settling) {
    this.directory = directory;
    this.history = history;
    this.before = before;
    this.after = after;
    this.settling = settling;
  }

  /** Of an entry that is live or deleted. It is empty once that is purged. */
  EntryState state(long id) {
    return states.computeIfAbsent(
        id,
        _ -> {
          CachedStore store = directory.published().store();
          Row row =
              id == EntryId.LOST_AND_FOUND
                  ? directory.published().tree().container()
                  : store.row(id);
          return row != null
              ? row.state()
              : StateCodec.decode(store.database().get(Family.ENTRIES, Keys.number(id)));
        });
  }

  UUID uuid(long id) {
    if (state(id).uuid() instanceof UUID uuid) {
      return uuid;
    }
    throw new Unlistable("a deleted entry was purged before its changes had numbers");
  }

  Standing of(long id) {
    return changed.get(id) instanceof Standing now ? now : initial(id);
  }

  Standing initial(long id) {
    return initial.computeIfAbsent(
        id, _ -> before.exceptions().get(id) instanceof Standing kept ? kept : at(id, before));
  }

  void put(long id, Standing next) {
    Standing last = of(id);
    if (last.parent() != next.parent() || !last.rdn().equals(next.rdn())) {
      names = new HashMap<>();
    }
    changed.put(id, next);
  }

  /** Those that have been {@link #put}. */
  Set<Long> changed() {
    return changed.keySet();
  }

  /** Whether the copy has it. It has nothing outside the base. */
  boolean has(long id) {
    return of(id).live() && dn(id) != null;
  }

  /** Null outside the base. */
  @Nullable Dn dn(long id) {
    return inBase(dnInValues(id));
  }

  @Nullable Dn initialDn(long id) {
    return inBase(dn(id, this::initial, initialNames));
  }

  private @Nullable Dn inBase(@Nullable Dn dn) {
    return dn != null && dn.isWithin(directory.base()) ? dn : null;
  }

  /** Values also name the entries below cn=config. */
  @Nullable Dn dnInValues(long id) {
    return dn(id, this::of, names);
  }

  /**
   * Up to that many of the DNs by which a copy's values may name the entry. A full read comes after
   * its number, from a server that may have had any of the unsettled renames and lacked the others.
   */
  List<Dn> possibleDns(long id, int most) {
    return possibleDns(id, most, new HashSet<>());
  }

  private List<Dn> possibleDns(long id, int most, Set<Long> below) {
    if (isTop(id)) {
      return Stream.ofNullable(dnInValues(id)).toList();
    } else if (!below.add(id)) {
      return List.of(RecycleBin.lostAndFound(directory));
    }
    Map<Long, List<Dn>> parents = new HashMap<>();
    List<Dn> dns =
        possible(id).stream()
            .flatMap(at ->
                parents
                    .computeIfAbsent(at.parent(), parent -> possibleDns(parent, most, below))
                    .stream()
                    .map(parent -> parent.child(Rdn.of(at.rdn()))))
            .limit(most)
            .toList();
    below.remove(id);
    return dns;
  }

  /** For a place that only a conflict gives, and no event tells. */
  void mayHaveStood(long id, Standing at) {
    unsettled(id).add(at);
  }

  /** Where a full read may have found it. */
  List<Standing> possible(long id) {
    return Stream.concat(Stream.of(of(id), initial(id)), unsettled(id).stream())
        .map(at -> at.living(true))
        .distinct()
        .toList();
  }

  private Set<Standing> unsettled(long id) {
    return unsettled.computeIfAbsent(
        id,
        _ -> {
          EntryState state = state(id);
          if (!FormerNames.wasEverRenamed(state)
              || (settling.covers(state.nameStamp()) && settling.covers(state.givenStamp()))) {
            return new LinkedHashSet<>();
          }
          return past(id).stream()
              .filter(event -> after.covers(event.stamp()) && !settling.covers(event.stamp()))
              .flatMap(
                  event -> Stream.of(event.oldName(), event.newName()).flatMap(Stream::ofNullable))
              .map(name -> Standing.of(name, true))
              .collect(Collectors.toCollection(LinkedHashSet::new));
        });
  }

  private static boolean isTop(long id) {
    return id == EntryId.BASE || id == EntryId.CONFIG || id == EntryId.NONE;
  }

  private @Nullable Dn dn(
      long id, LongFunction<Standing> standings, Map<Long, Optional<Dn>> known) {
    if (isTop(id)) {
      return id == EntryId.BASE ? directory.base() : id == EntryId.CONFIG ? CONFIG : null;
    } else if (!known.containsKey(id)) {
      // Two moves can make a cycle, which this cuts.
      known.put(id, Optional.of(RecycleBin.lostAndFound(directory)));
      Standing at = standings.apply(id);
      known.put(
          id,
          Optional.ofNullable(dn(at.parent(), standings, known))
              .map(parent -> parent.child(Rdn.of(at.rdn()))));
    }
    return Objects.requireNonNull(known.get(id)).orElse(null);
  }

  /** Whether it has children, or has had. */
  boolean isContainer(long id) {
    return directory.children(id, 1).length > 0
        || new FormerNames(directory.published().store()).hadChildren(id);
  }

  boolean isAtOrBelow(long id, Set<Long> tops) {
    Set<Long> seen = new HashSet<>();
    long at = id;
    while (at != EntryId.NONE && !tops.contains(at) && seen.add(at)) {
      at = of(at).parent();
    }
    return tops.contains(at);
  }

  /** Whether a change that follows this cut has added, renamed, deleted or undeleted it. */
  boolean movesLater(long id) {
    EntryState state = state(id);
    return isNamedAfter(state, after)
        || state.deletions().stream().anyMatch(each -> !after.covers(each.stamp()))
        || (hasReturned(state)
            && past(id).stream().anyMatch(event -> !after.covers(event.stamp())));
  }

  /** The entries that conflicts keep from their written names, and the orphans' container. */
  Set<Long> displaced() {
    Set<Long> ids = new LinkedHashSet<>();
    Arrays.stream(DisplacedNames.idsIn(directory)).forEach(ids::add);
    return ids;
  }

  /** Those of these entries that the next cut could not place by itself, as a step. */
  Frontier exceptionsAmong(Collection<Long> ids, Map<RunId, Long> heads) {
    Map<Long, Standing> exceptions = new HashMap<>();
    Set<Long> ended = new HashSet<>();
    for (long id : ids) {
      Standing plain = at(id, after);
      // Once more deletes have come, the order of its events is all that tells whether it lived.
      boolean isPlain =
          (of(id).equals(plain) || !(of(id).live() || plain.live()))
              && !(hasReturned(state(id)) && seemedLive(id, after) != plain.live());
      if (isPlain) {
        if (before.exceptions().containsKey(id)) {
          ended.add(id);
        }
      } else if (!of(id).equals(before.exceptions().get(id))) {
        exceptions.put(id, of(id));
      }
    }
    return new Frontier(heads, exceptions, ended);
  }

  /** Where the changes up to there put it, if no conflict displaces it. */
  private Standing at(long id, Frontier point) {
    EntryState state = state(id);
    if (id == EntryId.LOST_AND_FOUND || !(state.name() instanceof Name written)) {
      return id == EntryId.LOST_AND_FOUND ? CONTAINER : UNKNOWN;
    }
    boolean born =
        !(state.attribute(Types.OBJECT_SID.name()) instanceof AttributeState.Whole sid)
            || point.covers(sid.stamp());
    boolean kept =
        hasReturned(state)
            ? wasLive(id, point)
            : state.deletions().stream().noneMatch(each -> point.covers(each.stamp()));
    boolean renamedLater = isNamedAfter(state, point) && FormerNames.wasEverRenamed(state);
    return Standing.of(renamedLater ? nameAt(id, point).orElse(written) : written, born && kept);
  }

  /** An undelete claims a name anew, and a rename that it had not seen still says which. */
  private static boolean isNamedAfter(EntryState state, Frontier point) {
    return !point.covers(state.nameStamp()) || !point.covers(state.givenStamp());
  }

  private static boolean hasReturned(EntryState state) {
    return state.deletions().stream().anyMatch(Deletion::cancelled);
  }

  private boolean wasLive(long id, Frontier point) {
    return lives(id).stream().allMatch(event -> point.covers(event.stamp()))
        ? state(id).live()
        : seemedLive(id, point);
  }

  /** By the order of its events, which is wrong if an undelete has not seen an earlier delete. */
  private boolean seemedLive(long id, Frontier point) {
    List<Event> all = lives(id);
    List<Event> covered = all.stream().filter(event -> point.covers(event.stamp())).toList();
    if (!covered.isEmpty()) {
      return covered.getLast().kind() == Event.Kind.UNDELETE;
    }
    return all.isEmpty() ? state(id).live() : all.getFirst().kind() == Event.Kind.DELETE;
  }

  private List<Event> lives(long id) {
    return past(id).stream()
        .filter(event -> event.kind() == Event.Kind.DELETE || event.kind() == Event.Kind.UNDELETE)
        .toList();
  }

  private Optional<Name> nameAt(long id, Frontier point) {
    return past(id).reversed().stream()
        .filter(event -> point.covers(event.stamp()))
        .flatMap(event -> Stream.ofNullable(event.newName()))
        .findFirst()
        .or(() ->
            past(id).stream()
                .flatMap(event ->
                    Stream.ofNullable(
                        event.kind() == Event.Kind.ADD ? event.newName() : event.oldName()))
                .findFirst());
  }

  /** The events that name it or end it, by their stamps. It has all that its state shows. */
  private List<Event> past(long id) {
    return pasts.computeIfAbsent(
        id,
        _ -> {
          history.catchUp();
          List<Event> events = new ArrayList<>();
          var _ =
              history.forEach(
                  new Query(id, null, 0, Long.MAX_VALUE, ""),
                  event -> {
                    if (event.kind() != Event.Kind.MODIFY
                        && event.kind() != Event.Kind.MEMBERSHIP) {
                      events.add(event.with(List.of()));
                    }
                  });
          events.sort(Comparator.comparing(Event::stamp));
          return events;
        });
  }
}
