package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recent modifications of one entry. Laying them over a stored entry is safe whichever of them
 * it already holds, because stamps decide. Used on the replica's thread only.
 */
final class PendingEntry {
  /** The winning recent edit of one member value. */
  record Member(long usn, Stamp stamp, MemberValue value) {}

  private record Modification(long usn, Stamp stamp, Op op) {}

  private final List<Modification> modifications = new ArrayList<>(1);
  private Map<ReadKey, Member> members = Map.of();
  private long lastUsn;
  private long lastMemberUsn;

  /** Keeps each write to a hot entry from folding all those in flight before it. */
  private @Nullable Entry folded;

  private int foldedCount;

  /** The stored record that {@link #folded} began as. */
  private byte[] foldedOver = {};

  void add(long usn, Stamp stamp, Op.Modify op) {
    lastUsn = usn;
    boolean otherEdits = false;
    for (Edit edit : op.edits()) {
      MemberValue value = MemberValue.of(edit);
      if (value == null) {
        otherEdits |= !(edit instanceof Edit.SeenMoves);
      } else {
        addMember(new Member(usn, edit.stampIn(stamp), value));
      }
    }
    if (otherEdits) {
      modifications.add(new Modification(usn, stamp, op));
    }
  }

  private void addMember(Member member) {
    if (lastMemberUsn == 0) {
      members = new LinkedHashMap<>();
    }
    lastMemberUsn = member.usn;
    members.merge(
        member.value.key(), member, (old, next) -> next.stamp.beats(old.stamp) ? next : old);
  }

  /** A copy with the other's modifications after these. */
  PendingEntry then(PendingEntry later) {
    PendingEntry both = new PendingEntry();
    for (PendingEntry part : List.of(this, later)) {
      both.modifications.addAll(part.modifications);
      part.members.values().forEach(both::addMember);
    }
    both.lastUsn = later.lastUsn;
    both.lastMemberUsn = Math.max(lastMemberUsn, later.lastMemberUsn);
    return both;
  }

  long lastUsn() {
    return lastUsn;
  }

  long lastMemberUsn() {
    return lastMemberUsn;
  }

  Map<ReadKey, Member> members() {
    return members;
  }

  /**
   * The entry with every modification. It must have been read after its last rename, and once
   * {@code basisUsn} was applied.
   */
  Entry over(Entry stored, long basisUsn) {
    if (modifications.isEmpty()) {
      return stored;
    }
    Entry entry = folded;
    // The record also gets changes that are never listed here, such as large ones and mounts.
    if (entry == null
        || !Arrays.equals(foldedOver, stored.row().bytes())
        || !entry.dn().equals(stored.dn())) {
      entry = stored;
      foldedOver = stored.row().bytes();
      foldedCount = 0;
    }
    for (; foldedCount < modifications.size(); foldedCount++) {
      Modification next = modifications.get(foldedCount);
      if (next.usn > basisUsn) {
        entry = Objects.requireNonNull(entry.after(next.op, next.stamp));
      }
    }
    folded = entry;
    // An entry remembers the names in its values, and those may have changed.
    return stored.with(entry.row());
  }

  /** Forgets what every stored entry in use already holds, and returns true if nothing is left. */
  boolean trim(long throughUsn) {
    if (lastUsn <= throughUsn) {
      return true;
    }
    int count = 0;
    while (count < modifications.size() && modifications.get(count).usn <= throughUsn) {
      count++;
    }
    modifications.subList(0, count).clear();
    foldedCount -= count;
    if (foldedCount < 0) {
      folded = null;
    }
    if (!members.isEmpty()) {
      members.values().removeIf(member -> member.usn <= throughUsn);
    }
    return false;
  }
}
