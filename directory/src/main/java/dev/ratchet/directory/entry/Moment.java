package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.StoreHistory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import org.jspecify.annotations.Nullable;

/**
 * What some work has read beyond one entry's record, to tell afterwards whether it was all of one
 * state of the store. Whatever changes a group's members or their names writes the group's record
 * too, or counts for every entry. So the members' own records need not be listed.
 */
final class Moment {
  private final StoreHistory history;
  private final long subject;
  private final long usn;
  private @Nullable Ids others;
  private boolean beyondRecord;
  private boolean missedName;

  /**
   * @param subject the entry that the work is about, or {@link EntryId#NONE}
   * @param usn the applied one, before any of it was read
   */
  Moment(PublishedState published, long subject, long usn) {
    history = published.history();
    this.subject = subject;
    this.usn = usn;
  }

  long usn() {
    return usn;
  }

  /** Notes that an entry was looked up, live or not. */
  void read(long id) {
    if (id != subject) {
      beyondRecord = true;
      others = (others == null ? new Ids() : others).add(id);
    }
  }

  void readBeyondRecord() {
    beyondRecord = true;
  }

  void missedName() {
    beyondRecord = true;
    missedName = true;
  }

  boolean holds() {
    if (!beyondRecord) {
      return true;
    }
    for (int i = 0; others != null && i < others.size(); i++) {
      if (history.mayHaveChanged(others.get(i), usn)) {
        return false;
      }
    }
    return !history.anyMayShowOtherwiseSince(usn)
        && !(missedName && history.nameTakenSince(usn))
        && (subject == EntryId.NONE || !history.mayHaveChanged(subject, usn));
  }
}
