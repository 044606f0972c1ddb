package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.PasswordLineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Traces each of an account's passwords back to the write that set it. */
final class PasswordOrigins {
  /** An edit may have a version of its own, so only this much of its stamp is its change's. */
  private record Origin(RunId run, long usn) {
    Origin(Stamp stamp) {
      this(stamp.origin(), stamp.originUsn());
    }
  }

  private record Step(Event event, PasswordLineage lineage) {}

  private enum Setter {
    AUTHOR,
    OTHER,
    UNKNOWN
  }

  private final EntryEvents events;
  private final long sinceMillis;
  private final Map<Origin, Step> steps = new HashMap<>();
  private final Map<Origin, Event> adds = new HashMap<>();

  /** No password from before {@code sinceMillis} is the author's. */
  PasswordOrigins(EntryEvents events, long sinceMillis) {
    this.events = events;
    this.sinceMillis = sinceMillis;
    for (Event event : events.all()) {
      if (event.kind() == Event.Kind.ADD) {
        adds.put(new Origin(event.stamp()), event);
      }
      for (ValueChange change : event.values()) {
        if (change.attribute().equals(Types.USER_PASSWORD.name()) && !change.before().isEmpty()) {
          steps.put(
              new Origin(event.stamp()),
              new Step(event, PasswordLineage.decode(change.before().getFirst())));
        }
      }
    }
  }

  /**
   * Those that the author did not set. Null if a write on the way has left no {@link
   * PasswordLineage}.
   */
  @Nullable List<byte[]> ofOthers(Entry account) {
    if (!(account.state().attribute(Types.USER_PASSWORD.name())
        instanceof AttributeState.Whole held)) {
      return null;
    }
    List<byte[]> others = new ArrayList<>();
    for (int position = 0; position < held.values().size(); position++) {
      Setter setter = setterOf(held.stamp(), position);
      if (setter == Setter.UNKNOWN) {
        return null;
      } else if (setter == Setter.OTHER) {
        others.add(held.values().get(position));
      }
    }
    return others;
  }

  private Setter setterOf(Stamp last, int lastPosition) {
    Stamp stamp = last;
    int position = lastPosition;
    while (!EntryEvents.precedes(stamp, sinceMillis)
        && steps.get(new Origin(stamp)) instanceof Step(Event event, PasswordLineage lineage)) {
      int before = lineage.positions().get(position);
      if (before == PasswordLineage.NEW && !event.author().isServer()) {
        return setterOf(event);
      }
      if (!(lineage.found() instanceof Stamp found)) {
        return Setter.UNKNOWN;
      }
      // A server sets no password. It only puts a stronger hash in the place of one.
      position = before == PasswordLineage.NEW ? position : before;
      stamp = found;
    }
    if (EntryEvents.precedes(stamp, sinceMillis)) {
      return Setter.OTHER;
    }
    return adds.get(new Origin(stamp)) instanceof Event add ? setterOf(add) : Setter.UNKNOWN;
  }

  private Setter setterOf(Event event) {
    return events.isVoid(event) ? Setter.AUTHOR : Setter.OTHER;
  }
}
