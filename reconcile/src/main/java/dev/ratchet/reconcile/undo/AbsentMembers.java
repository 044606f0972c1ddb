package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A replace of members leaves those alone that are deleted, and the removal of a DN those that no
 * longer have it. If only a void change had put one out of reach, it would have been taken out.
 * Safe for any thread, once all void events are noted.
 */
final class AbsentMembers {
  /**
   * An add, a delete or an undelete of a member. A large group has very many.
   *
   * @param spanMillis for a void delete, when its span begins
   */
  private record Turn(long millis, boolean isDelete, boolean isVoid, long spanMillis) {}

  private final Directory directory;
  private final History history;
  private final VoidChanges voids;

  /** By group, the members that it has or may have had, and that may have a void delete. */
  private final Map<Long, Ids> deleted = new HashMap<>();

  /** The same for those with a void rename, or below one. */
  private final Map<Long, Ids> renamed = new HashMap<>();

  AbsentMembers(Directory directory, History history, VoidChanges voids) {
    this.directory = directory;
    this.history = history;
    this.voids = voids;
  }

  static boolean takesOut(ValueChange change) {
    return MemberKind.of(change.attribute()) instanceof MemberKind kind
        && kind.namesEntries()
        && (change.form() != Form.EDITED
            || !change.before().isEmpty()
            || !change.removedAgain().isEmpty());
  }

  /** Gives the groups, live or in the bin, of the entries whose DNs the event has ended. */
  void noteVoid(Event event, LongConsumer groups) {
    if (UndoSpan.isOfUndo(event)) {
      event.values().forEach(change -> noteRemovedTexts(event.entry(), change));
    }
    boolean isRename = event.kind() == Event.Kind.RENAME;
    if (isRename && directory.get(event.entry()) instanceof Entry top && top.hasChildren()) {
      Cursor all = directory.search(top, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
      while (!all.done()) {
        if (all.next() instanceof Entry member) {
          note(member, renamed, groups);
        }
      }
    } else if ((isRename || event.kind() == Event.Kind.DELETE)
        && Subject.evenIfDeleted(directory, event.entry()) instanceof Entry member) {
      note(member, isRename ? renamed : deleted, groups);
    }
  }

  /**
   * A removed link stays in its member's record, but a removed text no longer leads to its group.
   */
  private void noteRemovedTexts(long group, ValueChange change) {
    if (takesOut(change)) {
      Meanings meanings =
          new Meanings(directory.schema().attr(change.attribute()).type(), directory);
      change.before().stream()
          .filter(value -> !BoundName.isEntry(value))
          .flatMapToLong(meanings::entriesIn)
          .forEach(id -> deleted.computeIfAbsent(group, _ -> new Ids()).add(id));
    }
  }

  private void note(Entry member, Map<Long, Ids> byGroup, LongConsumer groups) {
    long id = member.id();
    Ids found = new Ids();
    member.state().links().forEach(link -> found.add(link.group()));
    if (directory.published().anyDanglingName()) {
      NameSpans texts =
          new NameSpans(directory.published().store())
              .add(member.name().normalizedRdn())
              .addFormer(id);
      MemberKind.OF_ENTRIES.forEach(kind -> texts.collect(kind, found, Integer.MAX_VALUE));
    }
    for (long group : found.sorted()) {
      if (directory.get(group) != null || Tombstone.of(directory, group) != null) {
        byGroup.computeIfAbsent(group, _ -> new Ids()).add(id);
        groups.accept(group);
      }
    }
  }

  /** Gives, for each word that {@link #takesOut} members, those that it may have missed. */
  Function<Word, List<byte[]>> of(long group) {
    return deleted.containsKey(group) || renamed.containsKey(group)
        ? new InGroup(group)::missedBy
        : _ -> List.of();
  }

  private final class InGroup {
    private final long group;
    private final Map<Long, List<Turn>> lives = new HashMap<>();
    private final PastNames names = new PastNames(directory, history, voids);
    private final Map<String, Set<Long>> byRdn = new HashMap<>();

    InGroup(long group) {
      this.group = group;
    }

    private LongStream membersIn(Map<Long, Ids> byGroup) {
      return byGroup.get(group) instanceof Ids ids
          ? LongStream.of(ids.toArray())
          : LongStream.empty();
    }

    private List<Turn> life(long id) {
      return lives.computeIfAbsent(id, AbsentMembers.this::lifeOf);
    }

    List<byte[]> missedBy(Word word) {
      ValueChange change = word.change();
      MemberKind kind = Objects.requireNonNull(MemberKind.of(change.attribute()));
      long millis = word.event().stamp().timeMillis();
      if (change.form() != Form.EDITED) {
        return hiddenFrom(word, kind);
      } else if (word.event().author().isServer()
          || word.isOfUndo()
          || voids.inForce().stream().allMatch(span -> millis < span.sinceMillis())) {
        return List.of();
      }
      return Stream.concat(change.before().stream(), change.removedAgain().stream())
          .flatMap(value -> meantBy(value, kind, millis))
          .toList();
    }

    private List<byte[]> hiddenFrom(Word replace, MemberKind kind) {
      Set<Long> hidden =
          membersIn(deleted)
              .filter(id -> isHidden(life(id), replace))
              .boxed()
              .collect(Collectors.toSet());
      List<byte[]> values = new ArrayList<>();
      hidden.forEach(id -> values.add(BoundName.of(id).bytes()));
      if (!hidden.isEmpty() && kind == MemberKind.UNIQUE_MEMBER) {
        NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
        for (byte[] text : Members.textsEvenIfDeleted(directory.published(), group, kind)) {
          if (UidValue.of(kind, text) instanceof UidValue parts
              && hidden.contains(resolver.idOf(parts.name()))) {
            values.add(text);
          }
        }
      }
      return values;
    }

    /** The other values that the same DN and UID would have stood for. */
    private Stream<byte[]> meantBy(byte[] removed, MemberKind kind, long millis) {
      if (byRdn.isEmpty()) {
        LongStream.concat(membersIn(deleted), membersIn(renamed))
            .forEach(id ->
                names
                    .rdnsOf(id)
                    .forEach(rdn -> byRdn.computeIfAbsent(rdn, _ -> new HashSet<>(1)).add(id)));
      }
      byte[] name = UidValue.nameIn(kind, removed);
      List<String> dn = names.asWritten(name, millis);
      return dn.stream()
          .limit(1)
          .flatMap(rdn -> byRdn.getOrDefault(rdn, Set.of()).stream())
          .filter(id -> dn.equals(names.withoutVoidChanges(id, millis)))
          .filter(id -> !wouldBeDeleted(life(id), millis))
          .map(id -> BoundName.of(id).bytes())
          .filter(meant -> !Arrays.equals(meant, name))
          .map(meant ->
              UidValue.of(kind, removed) instanceof UidValue parts ? parts.withUid(meant) : meant);
    }
  }

  private static boolean wouldBeDeleted(List<Turn> life, long millis) {
    boolean isDeleted = false;
    for (Turn turn : life) {
      isDeleted = (turn.isVoid || turn.millis > millis) ? isDeleted : turn.isDelete;
    }
    return isDeleted;
  }

  private List<Turn> lifeOf(long id) {
    EntryEvents events = new EventReader(history, id, directory, voids, 0).outline();
    return events.all().stream()
        .filter(Life::isOf)
        .map(event ->
            new Turn(
                event.stamp().timeMillis(),
                event.kind() == Event.Kind.DELETE,
                events.isVoid(event),
                voids.inForce().stream()
                    .filter(span -> span.covers(event))
                    .mapToLong(UndoSpan::sinceMillis)
                    .reduce(Long.MAX_VALUE, Math::min)))
        .toList();
  }

  /**
   * Clocks differ, so a replace may be dated before a delete that it has seen. One that lists all
   * that it found shows by itself whether it did.
   */
  private static boolean isHidden(List<Turn> life, Word replace) {
    long millis = replace.event().stamp().timeMillis();
    boolean isHidden = false;
    for (Turn turn : life) {
      if (turn.millis <= millis) {
        isHidden = turn.isDelete;
      } else if (turn.isDelete && replace.change().form() == Form.REPLACED) {
        isHidden |= turn.spanMillis <= millis;
      }
    }
    return isHidden && !wouldBeDeleted(life, millis);
  }
}
