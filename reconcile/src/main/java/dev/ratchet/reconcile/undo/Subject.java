package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.model.Stamp;
import dev.ratchet.reconcile.api.Plans;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.PosixNumber;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry with its past.
 *
 * @param entry as it would be undeleted, if there is a {@code tombstone}
 */
record Subject(Entry entry, @Nullable Tombstone tombstone, EntryPast past) {
  /** Null if the history lacks a change that the entry has, which the undo could then overwrite. */
  static @Nullable Subject read(
      Entry entry,
      @Nullable Tombstone tombstone,
      Directory directory,
      History history,
      Query undone,
      EntryUses uses) {
    if (!stampsOf(entry.state())
        .allMatch(stamp -> EntryEvents.precedes(stamp, undone) || history.holds(stamp))) {
      return null;
    }
    Schema schema = directory.schema();
    EntryEvents recorded = new EntryEvents(history, undone, schema);
    List<Event> events = recorded.since(entry.id());
    events.addAll(recorded.before(entry.id(), events));
    EventText text = new EventText(directory);
    Function<String, Meanings> meaning =
        attribute -> new Meanings(schema.attr(attribute).type(), schema, text);
    EntryPast past = new EntryPast(events, undone, meaning);
    if (past.wouldBeDeleted() && past.usedBy() == null && events.addAll(uses.of(entry))) {
      past = new EntryPast(events, undone, meaning);
    }
    return new Subject(entry, tombstone, past);
  }

  private static Stream<Stamp> stampsOf(EntryState state) {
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
            ofValues, Stream.of(state.nameStamp()), state.links().stream().map(MemberLink::stamp))
        .flatMap(Function.identity())
        .distinct();
  }

  /** Null if it stays where it is. */
  MovePlanner.@Nullable Move move(AuthorFilter author) {
    Name former = past.formerName();
    if (tombstone != null) {
      // Another server may have taken someone else's delete at the same time.
      boolean returns =
          past.wouldBeLive()
              && tombstone.deletions().stream()
                  .allMatch(deletion ->
                      deletion.author() == author.account() || past.wroteAs(deletion.author()));
      return returns
          ? new MovePlanner.Move(
              entry.id(), null, Objects.requireNonNullElse(former, tombstone.name()), false)
          : null;
    } else if (past.wouldBeDeleted()) {
      return past.usedBy() == null
          ? new MovePlanner.Move(entry.id(), entry.name(), null, false)
          : null;
    }
    return former == null || former.equals(entry.name())
        ? null
        : new MovePlanner.Move(entry.id(), entry.name(), former, false);
  }

  /** Null unless it has such a unique number, both now and without the author. */
  Plans.@Nullable Claim claim(PosixNumber number, Directory directory) {
    if (past.wouldBeDeleted()
        || !(entry.first(number.type().attr()) instanceof byte[] held)
        || !number.appliesTo(entry.values(Types.OBJECT_CLASS.attr()), directory.schema())) {
      return null;
    }
    byte[] wanted = formerNumber(number) instanceof byte[] former ? former : held;
    return tombstone == null && Arrays.equals(held, wanted)
        ? null
        : new Plans.Claim(
            number,
            new String(held, UTF_8),
            List.of(),
            new String(wanted, UTF_8),
            number.holders(directory, wanted).stream().map(UUID::toString).toList());
  }

  byte @Nullable [] formerNumber(PosixNumber number) {
    return toMake(number.type(), true).stream().findFirst().orElse(null);
  }

  /** See {@link AttributePast#toMake}. */
  List<byte[]> toMake(AttributeType type, boolean present) {
    return past.attributes().get(type.name()) instanceof AttributePast values
        ? values.toMake(present)
        : List.of();
  }

  /** Its values, in the form in which the history has them. */
  List<byte[]> stored(Attr attr) {
    return attr.type().equals(Types.MEMBER_END) || Bars.mayRestOnCopy(attr)
        ? entry.values(attr)
        : underAnyName(attr).flatMap(state -> state.values().stream()).toList();
  }

  long version(Attr attr) {
    return underAnyName(attr).mapToLong(AttributeState::version).max().orElse(0);
  }

  /** A record keeps values under what was then their type's first name. */
  private Stream<AttributeState> underAnyName(Attr attr) {
    return entry.state().attributes().stream()
        .filter(state -> entry.schema().attr(state.name()).equals(attr));
  }
}
