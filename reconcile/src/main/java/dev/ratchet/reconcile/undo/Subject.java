package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Deletion;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.request.JointPart;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry with its past.
 *
 * @param entry as it would be undeleted, if there is a {@code tombstone}
 * @param fate what the undo is to do with it. One that stays may be deleted.
 */
record Subject(Entry entry, @Nullable Tombstone tombstone, EntryPast past, JointPart.Fate fate) {
  /** Null if the history lacks a change that the entry has, which the undo could then overwrite. */
  static @Nullable Subject read(
      Entry entry,
      @Nullable Tombstone tombstone,
      Directory directory,
      History history,
      UndoScope scope) {
    if (!stampsOf(entry.state(), tombstone)
        .allMatch(
            stamp -> EntryEvents.precedes(stamp, scope.sinceMillis) || history.holds(stamp))) {
      return null;
    }
    EntryEvents events =
        new EventReader(history, entry.id(), directory, scope.voids, scope.sinceMillis).read();
    EntryPast past = new EntryPast(entry, events, scope, directory);
    // Only for a birth that the scope knows has anyone looked for uses.
    boolean turns =
        scope.decidesLifeOf(entry.id())
            && (tombstone == null
                ? past.life.isToGo() && scope.uses.hasVoidBirth(entry.id())
                : past.life.isLive() && isDeletedByVoid(tombstone, events));
    JointPart.Fate fate =
        !turns
            ? JointPart.Fate.STAYS
            : tombstone == null ? JointPart.Fate.GOES : JointPart.Fate.RETURNS;
    return new Subject(entry, tombstone, past, fate);
  }

  /** As it is or would be undeleted. Null if the bin no longer has it. */
  static @Nullable Entry evenIfDeleted(Directory directory, long id) {
    return directory.get(id) instanceof Entry live
        ? live
        : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.undeletedAnywhere() : null;
  }

  /** A delete holds against an undelete that had not seen it, however late that is. */
  private static boolean isDeletedByVoid(Tombstone tombstone, EntryEvents events) {
    List<Event> deletes =
        events.all().stream().filter(it -> it.kind() == Event.Kind.DELETE).toList();
    return deletes.stream().anyMatch(events::isVoid)
        && tombstone.deletions().stream()
            .noneMatch(deletion ->
                deletes.stream()
                    .anyMatch(
                        event -> event.stamp().equals(deletion.stamp()) && !events.isVoid(event)));
  }

  private static Stream<Stamp> stampsOf(EntryState state, @Nullable Tombstone tombstone) {
    Stream<Stamp> ofValues =
        state.attributes().stream()
            .flatMap(attribute ->
                switch (attribute) {
                  case AttributeState.Whole whole -> Stream.of(whole.stamp());
                  case StampedValues set ->
                      Stream.concat(
                          Stream.ofNullable(set.replaced()),
                          set.elements().stream().map(StampedValues.Element::stamp));
                });
    return Stream.of(
            ofValues,
            Stream.of(state.nameStamp()),
            state.links().stream().map(MemberLink::stamp),
            Stream.ofNullable(tombstone)
                .flatMap(it -> it.deletions().stream())
                .map(Deletion::stamp))
        .flatMap(Function.identity())
        .distinct();
  }

  /** The name that it is to be given, or null for none. A conflict may have taken its own. */
  @Nullable Name newName() {
    Name former =
        past.formerName() == null && past.deservesItsName() ? entry.name() : past.formerName();
    return switch (fate) {
      case GOES -> null;
      case RETURNS -> former == null || entry.marked() ? entry.name() : former;
      case STAYS ->
          tombstone != null || (entry.name().equals(former) && !entry.conflicted()) ? null : former;
    };
  }

  /** Its values, in the form in which the history has them. */
  List<byte[]> stored(Attr attr) {
    return stored(entry, attr);
  }

  static List<byte[]> stored(Entry entry, Attr attr) {
    return attr.type().equals(Types.MEMBER_END) || Bars.mayRestOnCopy(attr)
        ? entry.values(attr)
        : underAnyName(entry, attr).flatMap(state -> state.values().stream()).toList();
  }

  long version(Attr attr) {
    return underAnyName(entry, attr).mapToLong(AttributeState::version).max().orElse(0);
  }

  /** A record keeps values under what was then their type's first name. */
  private static Stream<AttributeState> underAnyName(Entry entry, Attr attr) {
    return entry.state().attributes().stream()
        .filter(state -> entry.schema().attr(state.name()).equals(attr));
  }
}
