package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.reconcile.plan.Holders;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.write.request.ValueList;
import java.util.function.LongPredicate;

/** Finds the accounts to which a memberUid would now give a group that it never gave them. */
record UidTakers(UndoRun run, LongPredicate isLive) {
  /** Whether an account that stays has first got the uid after the value was removed. */
  boolean hasPassedOn(byte[] uid, Stamp removal) {
    return Holders.of(run.directory(), Types.UID, uid)
        .filter(isLive)
        .anyMatch(holder -> tookAfter(holder, uid, removal));
  }

  private boolean tookAfter(long holder, byte[] uid, Stamp removal) {
    Attr attr = Types.UID.attr();
    EntryEvents events =
        new EventReader(run.history(), holder, run.directory(), run.scope().voids, 0)
            .outline(attr.name());
    Boolean wouldHave = null;
    for (Event event : events.all()) {
      for (ValueChange change : event.values()) {
        boolean found = ValueList.indexOf(attr, change.before(), uid) >= 0;
        boolean left = ValueList.indexOf(attr, change.after(), uid) >= 0;
        if (!change.attribute().equals(attr.name()) || !(found || left)) {
          continue;
        }
        boolean had = wouldHave == null ? found : wouldHave;
        // What a void change gave an older entry goes with this undo.
        wouldHave = (event.kind() == Event.Kind.ADD || !events.isVoid(event)) ? left : had;
        if (event.stamp().timeMillis() >= removal.timeMillis() && (had || wouldHave)) {
          return !had;
        }
      }
    }
    return false;
  }
}
