package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import dev.ratchet.write.Claim;
import dev.ratchet.write.PosixNumber;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the entries and the changes that one undo bears on. It leaves all others as they are. */
final class UndoScope {
  private static final int EVENTS_A_REPORT = 4096;

  final VoidChanges voids;
  final EntryUses uses;
  final AbsentMembers absent;
  final TakenNames names;

  /** What it has found that no entry's line can say. */
  final Set<String> problems = new LinkedHashSet<>();

  /** The earliest time that it bears on. */
  final long sinceMillis;

  private final Directory directory;
  private final Set<AttributeType> unique;
  private final Set<AttributeType> attributes;
  private final List<UndoSpan> spans;
  private final Ids entries = new Ids();
  private final Ids bearingOnOthers = new Ids();

  /** The entries that it may delete or undelete. */
  private final Set<Long> lives = new HashSet<>();

  /** The entries that have lost their names to void changes. */
  final Set<Long> losers;

  /** The groups of those that it may undelete or rename. */
  private final Set<Long> groups = new HashSet<>();

  /** The spans of the earlier undos that count, and the entries that those bore on. */
  private final List<UndoSpan> others;

  private final long[] ofOthers;
  private final History history;
  private boolean changesMarks;
  private boolean knowsUses;

  /** {@code attributes} gets those that the changes wrote, and those that may stand in the way. */
  UndoScope(
      UndoSpan undone,
      History history,
      Directory directory,
      Set<AttributeType> unique,
      Set<AttributeType> attributes,
      Consumer<String> progress) {
    this.directory = directory;
    this.history = history;
    this.unique = unique;
    this.attributes = attributes;
    VoidChanges earlier = VoidChanges.read(history);
    voids = earlier.after(undone);
    spans = voids.reachedFrom(undone);
    sinceMillis = spans.stream().mapToLong(UndoSpan::sinceMillis).min().orElseThrow();
    uses = new EntryUses(directory, history, voids, sinceMillis);
    names = new TakenNames(directory);
    absent = new AbsentMembers(directory, history, voids);
    others = voids.inForce().stream().filter(span -> !spans.contains(span)).toList();
    Ids earlierEntries = new Ids();
    forEachOfOthers(event -> {
      uses.noteVoid(event);
      names.noteValues(event);
      absent.noteVoid(event, _ -> {});
      earlierEntries.add(event.entry());
    });
    ofOthers = earlierEntries.sorted();
    for (UndoSpan span : spans) {
      var _ =
          history.forEach(
              span.query(),
              event -> {
                boolean isNew = event.kind() == Event.Kind.UNDO || !UndoSpan.isOfUndo(event);
                changesMarks |= isNew && undone.covers(event) && !earlier.covers(event);
                take(event, !others.isEmpty());
                if (entries.size() % EVENTS_A_REPORT == 0) {
                  progress.accept("Found %,d changes".formatted(entries.size()));
                }
              });
    }
    losers = names.losers();
    losers.forEach(entries::add);
    losers.forEach(bearingOnOthers::add);
    followLives();
    lives.forEach(this::findUsesFor);
    if (bearingOnOthers.size() > 0) {
      attributes.addAll(unique);
      Stream.of(PosixNumber.values()).forEach(number -> attributes.add(number.type()));
    }
    // A later gap may hide a change that decides, or the mark of another undo.
    history
        .page(new Query(EntryId.CONFIG, null, sinceMillis, Long.MAX_VALUE, ""))
        .gaps()
        .forEach(gap -> problems.add(gap.sentence()));
  }

  private void forEachOfOthers(Consumer<Event> visitor) {
    others.forEach(span -> history.forEach(span.query(), visitor));
  }

  /** Takes in the earlier void changes that name an entry whose life it decides. */
  void followLives() {
    if (!lives.isEmpty()) {
      forEachOfOthers(this::takeIfConcerned);
    }
  }

  /** An entry with a void birth stays or goes by what others have done with it. */
  private void findUsesFor(long entry) {
    if (!knowsUses && uses.hasVoidBirth(entry)) {
      knowsUses = true;
      var _ = uses.search();
    }
  }

  /**
   * Takes in all that earlier undos may have had to leave in an entry. False if that is nothing
   * new.
   */
  boolean takeUp(long entry) {
    if (!Ids.contains(ofOthers, entry) || !lives.add(entry)) {
      return false;
    }
    entries.add(entry);
    bearingOnOthers.add(entry);
    findUsesFor(entry);
    return true;
  }

  private void take(Event event, boolean followsUses) {
    if (event.kind() == Event.Kind.UNDO) {
      return;
    } else if (UndoSpan.isOfUndo(event) && voids.markInForce(event) instanceof Event mark) {
      problems.add(
          "An undo can be taken back only whole. This one still counts: the undo "
              + EntryEdits.byWhom(mark.author(), mark.stamp(), new EventText(directory))
              + ".");
    }
    note(event);
    if (voids.test(event)) {
      uses.noteVoid(event);
      names.noteValues(event);
      names.noteClaim(event);
    }
    if (Life.isOf(event)) {
      lives.add(event.entry());
    }
    if (followsUses) {
      // It may have been the only reason for an earlier undo to keep an entry.
      uses.reachedFrom(
          event,
          id -> {
            entries.add(id);
            bearingOnOthers.add(id);
            lives.add(id);
          });
    }
  }

  private void takeIfConcerned(Event event) {
    if (event.kind() != Event.Kind.UNDO && concerns(event, true)) {
      note(event);
    }
  }

  private void note(Event event) {
    entries.add(event.entry());
    absent.noteVoid(
        event,
        group -> {
          if (groups.add(group)) {
            entries.add(group);
          }
        });
    event
        .values()
        .forEach(each -> attributes.add(directory.schema().attr(each.attribute()).type()));
    if (event.kind() != Event.Kind.MODIFY
        || event.values().stream().anyMatch(this::bearsOnOthers)) {
      bearingOnOthers.add(event.entry());
    }
  }

  private boolean bearsOnOthers(ValueChange change) {
    AttributeType type = directory.schema().attr(change.attribute()).type();
    return Claim.mayRestOn(type, unique)
        || (type.equals(Types.OBJECT_CLASS)
            && Stream.of(PosixNumber.values())
                .anyMatch(number ->
                    number.appliesTo(change.before(), directory.schema())
                        || number.appliesTo(change.after(), directory.schema())));
  }

  /** An earlier undo could not write an entry that was deleted, nor a value that names one. */
  boolean concerns(Event event, boolean isVoid) {
    return spans.stream().anyMatch(span -> span.covers(event))
        || (groups.contains(event.entry())
            && event.stamp().timeMillis() >= sinceMillis
            && event.values().stream().anyMatch(AbsentMembers::takesOut))
        || (isVoid
            && !lives.isEmpty()
            && (lives.contains(event.entry())
                || uses.mentionedBy(event).anyMatch(lives::contains)));
  }

  boolean isGroupOfAbsent(long entry) {
    return groups.contains(entry);
  }

  boolean decidesLifeOf(long entry) {
    return lives.contains(entry);
  }

  /** False if earlier undos have made all of its changes void already. */
  boolean changesMarks() {
    return changesMarks;
  }

  long[] entries() {
    return entries.sorted();
  }

  /** Those whose names, numbers, unique values or existence may change. */
  long[] bearingOnOthers() {
    return bearingOnOthers.sorted();
  }
}
