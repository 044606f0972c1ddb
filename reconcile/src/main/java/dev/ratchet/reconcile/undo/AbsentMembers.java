package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * A replace of members leaves those alone that are deleted. If only a void change had deleted one,
 * the replace would have taken it out. Safe for any thread, once all deletes are noted.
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

  /** By group, the entries with a void delete that it has or may have had as members. */
  private final Map<Long, Ids> byGroup = new HashMap<>();

  AbsentMembers(Directory directory, History history, VoidChanges voids) {
    this.directory = directory;
    this.history = history;
    this.voids = voids;
  }

  static boolean isReplace(ValueChange change) {
    return change.form() != Form.EDITED
        && MemberKind.of(change.attribute()) instanceof MemberKind kind
        && kind.namesEntries();
  }

  /** Returns the entry's groups that are live or in the bin. */
  long[] noteVoidDelete(long id) {
    if (!(Subject.evenIfDeleted(directory, id) instanceof Entry member)) {
      return new long[0];
    }
    Ids found = new Ids();
    member.state().links().forEach(link -> found.add(link.group()));
    if (directory.published().anyDanglingName()) {
      NameSpans texts =
          new NameSpans(directory.published().store())
              .add(member.name().normalizedRdn())
              .addFormer(id);
      MemberKind.OF_ENTRIES.forEach(kind -> texts.collect(kind, found, Integer.MAX_VALUE));
    }
    long[] groups =
        LongStream.of(found.sorted())
            .distinct()
            .filter(it -> directory.get(it) != null || Tombstone.of(directory, it) != null)
            .toArray();
    for (long group : groups) {
      byGroup.computeIfAbsent(group, _ -> new Ids()).add(id);
    }
    return groups;
  }

  /** Gives, for each replace of the group's members, those whom a void delete may have hidden. */
  Function<Word, List<byte[]>> of(long group) {
    Map<Long, List<Turn>> lives = new HashMap<>();
    long[] members = byGroup.get(group) instanceof Ids ids ? ids.toArray() : new long[0];
    return replace ->
        LongStream.of(members)
            .filter(id -> isHidden(lives.computeIfAbsent(id, this::lifeOf), replace))
            .mapToObj(id -> BoundName.of(id).bytes())
            .toList();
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
    boolean wouldBeDeleted = false;
    boolean isHidden = false;
    for (Turn turn : life) {
      if (turn.millis <= millis) {
        wouldBeDeleted = turn.isVoid ? wouldBeDeleted : turn.isDelete;
        isHidden = turn.isDelete;
      } else if (turn.isDelete && replace.change().form() == Form.REPLACED) {
        isHidden |= turn.spanMillis <= millis;
      }
    }
    return isHidden && !wouldBeDeleted;
  }
}
