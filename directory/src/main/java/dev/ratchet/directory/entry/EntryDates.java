package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.SyncFloor;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import java.util.function.ToLongFunction;

/**
 * When an {@link Entry} counts as changed on this server.
 *
 * @param floor as it was when the entry was read
 */
record EntryDates(Entry entry, PublishedState published, SyncFloor floor) {
  long usnChanged() {
    long moved = movedWithUnit(Row::usn, floor.groupsUsn(), floor.orphansUsn());
    return Math.max(
        floor.usnChanged(entry.row(), refers(), lost()), moved == 0 ? 0 : floor.clientUsn(moved));
  }

  long arrivedSeconds() {
    long moved = movedWithUnit(Row::arrivedSeconds, floor.groupsSeconds(), floor.orphansSeconds());
    return Math.max(
        floor.arrivedSeconds(entry.row(), refers(), lost()),
        moved == 0 ? 0 : Math.max(moved, floor.seededSeconds()));
  }

  /**
   * A batch that moves too many entries to date each raises the groups' floor. So such a move is no
   * later than that floor, or than the last change of the renamed or displaced entry above this
   * one, or than the orphans' floor if an orphan is above it. 0 for none.
   */
  private long movedWithUnit(ToLongFunction<Row> date, long ofGroups, long ofOrphans) {
    long own = entry.row().usn();
    long latest = 0;
    for (Place at = entry.place().parent();
        own < floor.groupsUsn() && at.id() >= EntryId.FIRST_IMPORTED;
        at = at.parent()) {
      if (published.store().row(at.id()) instanceof Row above
          && above.usn() > own
          && (floor.displacedUsn() > own
              || at.conflicted()
              || FormerNames.wasEverRenamed(above.state()))) {
        latest = Math.max(latest, date.applyAsLong(above));
      }
      if (at.parent().id() == EntryId.LOST_AND_FOUND && floor.orphansUsn() > own) {
        latest = Math.max(latest, ofOrphans);
      }
    }
    return Math.min(latest, ofGroups);
  }

  private boolean lost() {
    return entry.id() == EntryId.LOST_AND_FOUND || entry.orphaned();
  }

  /** Whether a change to another entry can change its values. */
  private boolean refers() {
    return entry.row().isGroup() || entry.stored().anyNamesEntries();
  }

  /**
   * SSSD keeps a group's members until this differs. A late change, a member's rename or a second
   * edit within a second leaves the time of the last write alone, so a group shows when its last
   * change arrived, with a fraction that tells apart those of one second.
   */
  byte[] modifyTimestamp() {
    return entry.row().isGroup() && usnChanged() > 0
        ? DerivedAttributes.time(shownArrival(), usnChanged() % DerivedAttributes.MICROS_A_SECOND)
        : entry.lastWriteTime();
  }

  /**
   * A staged portion is dated ahead, and a client that took that as its mark would miss changes.
   */
  long shownArrival() {
    long now = Math.max(published.nowSeconds(), entry.row().modifiedSeconds());
    return Math.min(arrivedSeconds(), now);
  }
}
