package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one entry would stand without the void changes, as far as one undo bears on it. */
final class EntryPast {
  static final String IDLE_LIMIT = "ratchetMaxIdle";

  final EntryEvents events;
  final Life life;

  /** By attribute, for those that the undo bears on. */
  private final Map<String, List<Word>> words = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, AttributePast> attributes = new HashMap<>();
  private final Set<Long> versions = new HashSet<>(0);
  private final Entry entry;
  private final boolean isLoser;
  private final Directory directory;
  private final Lapses lapses;
  private final Set<Event> concerned = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Function<Word, List<byte[]>> absent;
  private @Nullable Name name;

  /** Whether a void change has had the last word on the name, and whether the undo bears on any. */
  private boolean isNameDue;

  private boolean isNameConcerned;
  private @Nullable Event renamedBy;
  private final Set<Stamp> voidReturns = new HashSet<>(0);

  EntryPast(Entry entry, EntryEvents events, UndoScope scope, Directory directory) {
    this.events = events;
    this.directory = directory;
    lapses = new Lapses(directory);
    absent = scope.absent.of(entry.id());
    this.entry = entry;
    isLoser = scope.losers.contains(entry.id());
    life = new Life(events, scope.uses.lastOf(entry.id()));
    for (Event event : events.all()) {
      if (event.kind() != Event.Kind.MEMBERSHIP && scope.concerns(event, events.isVoid(event))) {
        concerned.add(event);
        attributesOf(event, directory.schema())
            .forEach(attribute -> words.putIfAbsent(attribute, new ArrayList<>(2)));
      }
    }
    for (Event event : events.all()) {
      if (event.kind() != Event.Kind.MEMBERSHIP) {
        take(event, concerned.contains(event), scope.sinceMillis);
      }
    }
  }

  /**
   * A rename may have been the only reason to keep a value that it found, and an end may have taken
   * a member out.
   */
  static Stream<String> attributesOf(Event event, Schema schema) {
    return Stream.concat(
        Stream.concat(
            event.values().stream().map(ValueChange::attribute),
            Stream.ofNullable(Lapses.endsOf(event))
                .flatMap(_ -> MemberKind.OF_ENTRIES.stream().map(MemberKind::attribute))),
        Stream.ofNullable(event.newName())
            .flatMap(given -> Rdn.of(given.rdn()).avas().stream())
            .map(ava -> schema.type(ava.type().name()).name()));
  }

  private void take(Event event, boolean isConcerned, long sinceMillis) {
    boolean isVoid = events.isVoid(event);
    Name givenUp = !isVoid && isNameDue && deletesOldName(event) ? name : null;
    followName(event, isVoid && event.kind() != Event.Kind.ADD, isConcerned);
    if (event.kind() == Event.Kind.UNDELETE && isVoid && isConcerned) {
      voidReturns.add(event.stamp());
    }
    boolean bearsOnAll = event.kind() == Event.Kind.UNDELETE || event.kind() == Event.Kind.RENAME;
    if (event.stamp().timeMillis() >= sinceMillis) {
      lapses.take(event, isVoid);
    }
    words.forEach((attribute, all) -> {
      // Spent ends are cleared away without an event, so the earlier ones say nothing.
      if (attribute.equals(Types.MEMBER_END.name()) && event.stamp().timeMillis() < sinceMillis) {
        return;
      }
      ValueChange change =
          event.values().stream()
              .filter(it -> it.attribute().equals(attribute))
              .findAny()
              .orElse(null);
      if (change != null && Lapses.isNotice(event) && MemberKind.of(attribute) != null) {
        lapses.words(event, change).forEach(all::add);
      } else if (change != null) {
        all.add(word(event, change, isVoid, isConcerned, givenUp));
      } else if (bearsOnAll && !isVoid) {
        ValueChange none =
            new ValueChange(attribute, Form.EDITED, List.of(), List.of(), ValueChange.Detail.NONE);
        all.add(new Word(event, none, false, false, givenUp));
      }
    });
  }

  /**
   * The first change of an idle limit only writes down the start that the limit had already. And
   * the server drops the start of a limit that was long off, which no later run may restore.
   */
  private static Word word(
      Event event,
      ValueChange change,
      boolean isVoid,
      boolean isConcerned,
      @Nullable Name givenUp) {
    boolean isServers =
        change.attribute().equals(Types.IDLE_SINCE.name())
            && event.values().stream().anyMatch(other -> other.attribute().equals(IDLE_LIMIT))
            && (UndoSpan.isOfUndo(event) ? change.after() : change.before()).isEmpty();
    return new Word(event, change, isVoid && !isServers, isConcerned && !isServers, givenUp);
  }

  private void followName(Event event, boolean isVoid, boolean isConcerned) {
    if (event.newName() == null) {
      // An undelete may have given it another name, and then does not say so.
      name = event.kind() == Event.Kind.UNDELETE && !isNameDue ? null : name;
      return;
    }
    if (isVoid) {
      name = name == null ? event.oldName() : name;
    } else {
      renamedBy =
          isNameDue && isNameConcerned && !Objects.equals(event.oldName(), name)
              ? event
              : renamedBy;
      name = event.newName();
    }
    isNameDue = isVoid;
    isNameConcerned |= isConcerned && event.kind() != Event.Kind.ADD;
  }

  private boolean deletesOldName(Event event) {
    return event.oldName() instanceof Name old
        && event.values().stream()
            .anyMatch(change -> {
              Predicate<byte[]> naming = value -> meanings(change.attribute()).isPartOf(old, value);
              return change.before().stream().anyMatch(naming)
                  && change.after().stream().noneMatch(naming);
            });
  }

  private Meanings meanings(String attribute) {
    return new Meanings(directory.schema().attr(attribute).type(), directory);
  }

  boolean isConcerned(Event event) {
    return concerned.contains(event);
  }

  boolean isConcerned() {
    return !concerned.isEmpty();
  }

  Map<String, List<Word>> words() {
    return words;
  }

  /** Null unless the undo bears on it. */
  @Nullable AttributePast attribute(String attribute) {
    return words.get(attribute) instanceof List<Word> all && !all.isEmpty()
        ? attributes.computeIfAbsent(
            attribute,
            _ ->
                AttributePast.of(
                    all,
                    meanings(attribute),
                    new AttributePast.Surroundings(
                        () -> Subject.stored(entry, directory.schema().attr(attribute)),
                        absent,
                        events.mayLackChangesAfter(all.getFirst().event()))))
        : null;
  }

  /** Whether a stored version is above that of the last void change there, and is no event's. */
  boolean isUnexplained(long version, long voidVersion) {
    if (version > voidVersion && versions.isEmpty()) {
      events.all().forEach(event -> versions.add(event.stamp().version()));
    }
    return version > voidVersion && !versions.contains(version);
  }

  /** The name that it is to have. Null unless a void change has had the last word on that. */
  @Nullable Name formerName() {
    return isNameDue && isNameConcerned ? name : null;
  }

  /**
   * Whether only a void change can have cost it its present name: a rival's claim, or an undelete
   * that made up for a void delete.
   */
  boolean deservesItsName() {
    return isLoser || (voidReturns.contains(entry.state().nameStamp()) && life.keptFor() == null);
  }

  /** The last rename by which someone wrote over a void one. */
  @Nullable Event renamedBy() {
    return renamedBy;
  }
}
