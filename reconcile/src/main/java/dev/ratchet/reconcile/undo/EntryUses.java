package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Ids;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds where changes that are not void have named the entries that void ones added or undeleted:
 * in a value, by a uid that the entry has had, or as a parent. {@link #lastOf} is safe for any
 * thread.
 */
final class EntryUses {
  private static final Attr MEMBER_UID = Types.MEMBER_UID.attr();

  /**
   * A reason for an entry to stay.
   *
   * @param stamp that of the change which names it
   * @param cause that change's, or for an add that stays, the one for which that does
   */
  record Use(Stamp stamp, Author author, Stamp cause) {
    Use(Event event) {
      this(event.stamp(), event.author(), event.stamp());
    }
  }

  /** An entry's first void add or undelete, and what an add names. */
  private record Birth(Stamp stamp, long[] names, List<ByteBuffer> uids) {}

  private final Directory directory;
  private final History history;
  private final VoidChanges voids;
  private final Map<Long, Birth> births = new HashMap<>();
  private final Map<ByteBuffer, List<Long>> byUid = new HashMap<>();

  /** By uid, the entries that void changes have taken it from. */
  private final Map<ByteBuffer, List<Long>> formerHolders = new HashMap<>();

  /** The entries that have a void birth, as an end names them. */
  private final Map<UUID, Long> byUuid = new HashMap<>();

  private final Map<Long, Use> uses = new ConcurrentHashMap<>();
  private final Set<Long> reached = new HashSet<>();
  private long sinceMillis;

  EntryUses(Directory directory, History history, VoidChanges voids, long sinceMillis) {
    this.directory = directory;
    this.history = history;
    this.voids = voids;
    this.sinceMillis = sinceMillis;
  }

  /** For each void event, before {@link #search}. */
  void noteVoid(Event event) {
    long id = event.entry();
    List<byte[]> uids = valuesOf(event, Types.UID, ValueChange::after);
    if (event.kind() == Event.Kind.ADD) {
      births.put(id, new Birth(event.stamp(), namedBy(event).toArray(), uidsGivenBy(event)));
    } else if (event.kind() == Event.Kind.UNDELETE) {
      births.merge(
          id,
          new Birth(event.stamp(), new long[0], List.of()),
          (one, other) -> one.stamp.beats(other.stamp) ? other : one);
    }
    List<byte[]> lost = valuesOf(event, Types.UID, ValueChange::before);
    if (Life.isOf(event) && Subject.evenIfDeleted(directory, id) instanceof Entry entry) {
      if (event.kind() == Event.Kind.DELETE) {
        lost = entry.values(Types.UID.attr());
      } else {
        byUuid.put(entry.uuid(), id);
        uids = event.kind() == Event.Kind.ADD ? uids : entry.values(Types.UID.attr());
      }
    }
    if (births.containsKey(id)) {
      sinceMillis = Math.min(sinceMillis, event.stamp().timeMillis());
    }
    list(id, uids, byUid);
    list(id, lost, formerHolders);
  }

  private static void list(long id, List<byte[]> uids, Map<ByteBuffer, List<Long>> lists) {
    for (byte[] uid : uids) {
      lists.computeIfAbsent(ValueList.normal(MEMBER_UID, uid), _ -> new ArrayList<>(1)).add(id);
    }
  }

  boolean hasVoidBirth(long id) {
    return births.containsKey(id);
  }

  /** Gives, once each, the entries with a void birth that the event may keep. */
  void reachedFrom(Event event, LongConsumer visitor) {
    Deque<Long> next = new ArrayDeque<>(List.of(event.entry()));
    namedBy(event).forEach(next::add);
    withUids(uidsGivenBy(event)).forEach(next::add);
    while (next.poll() instanceof Long id) {
      if (births.get(id) instanceof Birth birth && reached.add(id)) {
        visitor.accept(id);
        namedBy(birth).forEach(next::add);
      }
    }
  }

  /**
   * One pass over the history, which can be made again later. Returns the entries that may stay.
   */
  Set<Long> search() {
    Set<Long> used = new HashSet<>();
    history.scan(
        sinceMillis,
        event -> {
          if (event.kind() == Event.Kind.MEMBERSHIP
              || event.author().isServer()
              || voids.test(event)) {
            return;
          }
          if (births.containsKey(event.entry())) {
            used.add(event.entry());
          }
          Stream.of(namedBy(event), withUids(uidsGivenBy(event)), keptUnlisted(event))
              .flatMapToLong(ids -> ids)
              .filter(id -> births.get(id) instanceof Birth birth && !isOlder(event, birth, id))
              .forEach(id -> {
                note(id, new Use(event));
                used.add(id);
              });
        });
    keepWhatAddsName(new ArrayDeque<>(used));
    used.addAll(uses.keySet());
    return used;
  }

  /** A replace of very many members does not say whom it kept, so each one that is left counts. */
  private LongStream keptUnlisted(Event event) {
    return event.values().stream()
        .filter(change -> change.form() == ValueChange.Form.RELISTED)
        .flatMap(change -> Stream.ofNullable(MemberKind.of(change.attribute())))
        .flatMapToLong(kind ->
            Subject.evenIfDeleted(directory, event.entry()) instanceof Entry group
                ? membersOf(group, kind)
                : LongStream.empty());
  }

  private LongStream membersOf(Entry group, MemberKind kind) {
    if (!kind.namesEntries()) {
      return withUids(
          group.namedMembers(kind).stream()
              .map(uid -> ValueList.normal(MEMBER_UID, uid))
              .filter(uid -> !standsForOlder(uid))
              .toList());
    }
    return births.keySet().stream()
        .mapToLong(Long::longValue)
        .filter(id ->
            Subject.evenIfDeleted(directory, id) instanceof Entry member
                && (group.hasMember(kind, member) || Ids.contains(member.groups(), group.id())));
  }

  /** A value may have waited for its entry. Clocks differ, so one that has its ID never has. */
  private static boolean isOlder(Event event, Birth birth, long id) {
    byte[] bound = BoundName.of(id).bytes();
    return birth.stamp.beats(event.stamp())
        && !(event.newName() instanceof Name name && name.parent() == id)
        && event.values().stream()
            .flatMap(change -> change.after().stream())
            .noneMatch(value -> Arrays.equals(value, bound));
  }

  private void keepWhatAddsName(Deque<Long> used) {
    Set<Long> kept = new HashSet<>();
    while (used.poll() instanceof Long id) {
      Birth birth = Objects.requireNonNull(births.get(id));
      if (kept.contains(id) || namedBy(birth).noneMatch(births::containsKey)) {
        continue;
      }
      Life life =
          new Life(new EventReader(history, id, directory, voids, 0).outline(), uses.get(id));
      if (life.isLive() && life.keptFor() instanceof Use use) {
        kept.add(id);
        for (long named : namedBy(birth).filter(births::containsKey).toArray()) {
          note(named, new Use(birth.stamp, use.author, use.cause));
          used.add(named);
        }
      }
    }
  }

  private void note(long id, Use use) {
    uses.merge(id, use, (one, other) -> other.stamp.beats(one.stamp) ? other : one);
  }

  @Nullable Use lastOf(long id) {
    return uses.get(id);
  }

  private LongStream namedBy(Birth birth) {
    return LongStream.concat(LongStream.of(birth.names), withUids(birth.uids));
  }

  private LongStream withUids(List<ByteBuffer> uids) {
    return uids.stream()
        .flatMap(uid -> byUid.getOrDefault(uid, List.of()).stream())
        .mapToLong(Long::longValue);
  }

  /** The entries in the values that it leaves, and its parent. */
  private LongStream namedBy(Event event) {
    LongStream parent =
        event.newName() instanceof Name name ? LongStream.of(name.parent()) : LongStream.empty();
    return LongStream.concat(
            parent, entriesIn(event, change -> Stream.of(change.after(), change.addedAgain())))
        .filter(id -> id != event.entry());
  }

  /** The entries in the values that it finds or leaves. */
  LongStream mentionedBy(Event event) {
    return entriesIn(event, change -> Stream.of(change.before(), change.after()));
  }

  private LongStream entriesIn(Event event, Function<ValueChange, Stream<List<byte[]>>> lists) {
    return event.values().stream()
        .flatMapToLong(change -> {
          Meanings meanings =
              new Meanings(directory.schema().attr(change.attribute()).type(), directory);
          if (meanings.type().equals(Types.MEMBER_END)) {
            return lists
                .apply(change)
                .flatMap(List::stream)
                .flatMap(end -> Stream.ofNullable(EndedMembers.parse(end, directory.published())))
                .flatMap(end -> Stream.ofNullable(byUuid.get(end.member())))
                .mapToLong(Long::longValue);
          }
          return meanings.hasStoredForms()
              ? lists.apply(change).flatMap(List::stream).flatMapToLong(meanings::entriesIn)
              : LongStream.empty();
        });
  }

  /** A memberUid that a replace has only kept may be that of an account which gets it back. */
  private boolean standsForOlder(ByteBuffer uid) {
    return !births.keySet().containsAll(formerHolders.getOrDefault(uid, List.of()));
  }

  private List<ByteBuffer> uidsGivenBy(Event event) {
    Set<ByteBuffer> uids = new HashSet<>(0);
    valuesOf(event, Types.MEMBER_UID, ValueChange::after)
        .forEach(uid -> uids.add(ValueList.normal(MEMBER_UID, uid)));
    valuesOf(event, Types.MEMBER_UID, ValueChange::before).stream()
        .map(uid -> ValueList.normal(MEMBER_UID, uid))
        .filter(this::standsForOlder)
        .forEach(uids::remove);
    valuesOf(event, Types.MEMBER_UID, ValueChange::addedAgain)
        .forEach(uid -> uids.add(ValueList.normal(MEMBER_UID, uid)));
    return List.copyOf(uids);
  }

  private static List<byte[]> valuesOf(
      Event event, AttributeType type, Function<ValueChange, List<byte[]>> list) {
    for (ValueChange change : event.values()) {
      if (change.attribute().equals(type.name())) {
        return list.apply(change);
      }
    }
    return List.of();
  }
}
