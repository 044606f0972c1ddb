package dev.ratchet.directory.published;

import dev.ratchet.state.change.MemberKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A ring of the latest edits of member texts, so that a long read need repeat only a part. */
public final class RecentTexts {
  private static final int CAPACITY = 1 << 14;

  private record Item(long usn, TextChanges.Edited edit) {}

  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final RecentEntries dated = new RecentEntries(CAPACITY);

  /** The ring holds all that came after this USN. */
  private long floorUsn;

  /** For the writer, before the batch is written. */
  void add(long usn, TextChanges changes) {
    if (changes.dated().length > 0) {
      dated.addAll(usn, 0, changes.dated());
    }
    if (changes.unlisted() || !changes.edits().isEmpty()) {
      addEdits(usn, changes);
    }
  }

  private synchronized void addEdits(long usn, TextChanges changes) {
    if (changes.unlisted() || changes.edits().size() > CAPACITY) {
      items.clear();
      floorUsn = usn;
      return;
    }
    for (TextChanges.Edited edit : changes.edits()) {
      if (items.size() == CAPACITY) {
        floorUsn = items.removeFirst().usn;
      }
      items.add(new Item(usn, edit));
    }
  }

  /** The keys of a group's texts that were edited after a USN, or null if any may have been. */
  public synchronized @Nullable List<byte[]> editedSince(long usn, long group, MemberKind kind) {
    if (usn < floorUsn) {
      return null;
    }
    List<byte[]> keys = new ArrayList<>(0);
    for (Item item : items.reversed()) {
      if (item.usn <= usn) {
        break;
      } else if (item.edit.group() == group && item.edit.kind() == kind) {
        keys.add(item.edit.key());
      }
    }
    return keys;
  }

  /** False only if no rename or delete after that USN concerned the group's members. */
  public boolean mayBeDatedSince(long usn, long group) {
    return !(dated.since(usn, (_, id) -> id == group) instanceof long[] ids) || ids.length > 0;
  }
}
