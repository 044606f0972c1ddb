package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.History;
import dev.ratchet.history.Query;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which changes are void: those in the span of this undo, those in the span of an earlier one
 * that is not void itself, and all that an undo has written.
 */
final class VoidChanges {
  private static final Comparator<Event> NEWEST_FIRST =
      Comparator.comparingLong((Event mark) -> mark.stamp().timeMillis())
          .thenComparing(Event::stamp)
          .reversed();

  private final List<UndoSpan> given;
  private final List<Event> marks;
  private final List<UndoSpan> inForce;

  private VoidChanges(List<UndoSpan> given, List<Event> marks) {
    this.given = given;
    this.marks = marks.stream().sorted(NEWEST_FIRST).toList();
    inForce = new ArrayList<>(given);
    for (Event mark : this.marks) {
      UndoSpan span = UndoSpan.of(mark);
      if (!covers(mark) && inForce.stream().noneMatch(other -> other.includes(span))) {
        inForce.add(span);
      }
    }
  }

  /** As the earlier undos have left them. */
  static VoidChanges read(History history) {
    List<Event> marks = new ArrayList<>();
    var _ =
        history.forEach(
            new Query(EntryId.CONFIG, null, 0, Long.MAX_VALUE, ""),
            event -> {
              if (event.kind() == Event.Kind.UNDO) {
                marks.add(event);
              }
            });
    return new VoidChanges(List.of(), marks);
  }

  VoidChanges after(UndoSpan undone) {
    return new VoidChanges(List.of(undone), marks);
  }

  /** For one entry. An undo under format 5 left no mark, and is known only by its writes. */
  VoidChanges knowing(List<Event> events) {
    Map<Author, Event> lastWrites = new HashMap<>(0);
    for (Event event : events) {
      if (UndoSpan.isOfUndo(event)) {
        lastWrites.merge(event.author(), event, BinaryOperator.minBy(NEWEST_FIRST));
      }
    }
    return lastWrites.isEmpty()
        ? this
        : new VoidChanges(
            given, Stream.concat(marks.stream(), lastWrites.values().stream()).toList());
  }

  boolean test(Event event) {
    return UndoSpan.isOfUndo(event) || covers(event);
  }

  /** Whether it lies in a span that counts. For a mark, that means that it does not count. */
  boolean covers(Event event) {
    for (UndoSpan span : inForce) {
      if (span.covers(event)) {
        return true;
      }
    }
    return false;
  }

  boolean wasEverVoid(Event event) {
    return marks.stream().anyMatch(mark -> UndoSpan.of(mark).covers(event));
  }

  List<UndoSpan> inForce() {
    return inForce;
  }

  /** The span, and those of the undos in it, to any depth. Only their changes can turn by it. */
  List<UndoSpan> reachedFrom(UndoSpan undone) {
    List<UndoSpan> spans = new ArrayList<>(List.of(undone));
    for (Event mark : marks) {
      UndoSpan span = UndoSpan.of(mark);
      if (spans.stream().anyMatch(other -> other.covers(mark))
          && spans.stream().noneMatch(other -> other.includes(span))) {
        spans.add(span);
      }
    }
    return spans;
  }

  /** The mark of the undo that made a write, if that undo still counts. */
  @Nullable Event markInForce(Event write) {
    return marks.stream()
        .filter(
            mark -> mark.author().command().subject().equals(write.author().command().subject()))
        .filter(mark -> mark.stamp().timeMillis() <= write.stamp().timeMillis())
        .findFirst()
        .filter(mark -> !covers(mark))
        .orElse(null);
  }
}
