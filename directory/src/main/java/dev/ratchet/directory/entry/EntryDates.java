package dev.ratchet.directory.entry;

import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.SyncFloor;

/**
 * When an {@link Entry} counts as changed on this server.
 *
 * @param floor as it was when the entry was read
 */
record EntryDates(Entry entry, PublishedState published, SyncFloor floor) {
  long usnChanged() {
    return floor.usnChanged(entry.row(), refers(), lost());
  }

  long arrivedSeconds() {
    return floor.arrivedSeconds(entry.row(), refers(), lost());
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
