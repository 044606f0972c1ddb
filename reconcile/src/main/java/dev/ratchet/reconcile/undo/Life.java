package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import org.jspecify.annotations.Nullable;

/** Whether an entry would exist without the void changes. */
final class Life {
  private boolean isLive = true;
  private EntryUses.@Nullable Use keptFor;

  /**
   * The first void add or undelete that has found the entry deleted, and that nothing relies on.
   */
  private @Nullable Event birth;

  private boolean isDoubtful;

  /** {@code named} is the last use that another entry's history has. */
  Life(EntryEvents events, EntryUses.@Nullable Use named) {
    boolean isFirst = true;
    for (Event event : events.all()) {
      boolean isBirth = isOf(event) && event.kind() != Event.Kind.DELETE;
      if (isFirst && isOf(event)) {
        isFirst = false;
        isLive = !isBirth;
      }
      if (events.isVoid(event)) {
        birth = isBirth && !isLive && birth == null ? event : birth;
      } else if (isOf(event) || isUse(event)) {
        keep(new EntryUses.Use(event));
        isLive = isOf(event) ? isBirth : isLive;
      }
    }
    if (birth != null && named != null && (isAdded() || named.stamp().beats(birth.stamp()))) {
      keep(named);
    }
    isDoubtful = birth != null && events.mayLackChangesAfter(birth);
  }

  static boolean isOf(Event event) {
    return event.kind() == Event.Kind.ADD
        || event.kind() == Event.Kind.DELETE
        || event.kind() == Event.Kind.UNDELETE;
  }

  /** To take an entry out of a group is no use of it. */
  static boolean isUse(Event event) {
    return !event.author().isServer()
        && (event.kind() != Event.Kind.MEMBERSHIP
            || event.values().stream().anyMatch(change -> !change.after().isEmpty()));
  }

  private void keep(EntryUses.Use use) {
    if (birth != null) {
      birth = null;
      isLive = true;
      keptFor = use;
    }
  }

  boolean isLive() {
    return isLive;
  }

  /** Whether only a void add or undelete has made it live. */
  boolean isToGo() {
    return birth != null;
  }

  /** Whether it is to go since its add is void. */
  boolean isAdded() {
    return birth != null && birth.kind() == Event.Kind.ADD;
  }

  /** Whether it is to go, unless a change that the history lacks has used it. */
  boolean isDoubtful() {
    return isDoubtful;
  }

  /** The use for which a void add or undelete counts. */
  EntryUses.@Nullable Use keptFor() {
    return keptFor;
  }
}
