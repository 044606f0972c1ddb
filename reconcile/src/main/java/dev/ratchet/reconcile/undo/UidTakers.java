package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.reconcile.plan.Holders;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.write.request.ValueList;

/** Finds the accounts to which a memberUid would now give a group that it never gave them. */
record UidTakers(Directory directory, EntryEvents events, MovePlanner moves) {
  /** Whether an account that stays has first got the uid after the value was removed. */
  boolean hasPassedOn(byte[] uid, Stamp removal) {
    return Holders.of(directory, Types.UID, uid)
        .filter(moves::isLive)
        .anyMatch(holder -> tookAfter(holder, uid, removal));
  }

  private boolean tookAfter(long holder, byte[] uid, Stamp removal) {
    Attr attr = Types.UID.attr();
    for (Event event : events.since(holder).reversed()) {
      for (ValueChange change : event.values()) {
        if (!change.attribute().equals(attr.name())) {
          continue;
        }
        if (ValueList.indexOf(attr, change.before(), uid) >= 0) {
          return false;
        } else if (ValueList.indexOf(attr, change.after(), uid) >= 0) {
          // What the author gave an older entry goes with this undo.
          return event.stamp().timeMillis() > removal.timeMillis()
              && (event.kind() == Event.Kind.ADD || !EntryPast.isUndone(event, events.undone()));
        }
      }
    }
    return false;
  }
}
