package dev.ratchet.state;

import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import org.jspecify.annotations.Nullable;

/**
 * A group's member value, kept in the member's own record. A group's size therefore never matters
 * to an edit, memberOf comes with the entry, and a deleted member takes its memberships with it.
 *
 * @param began when the add was made, or the earlier one that it only repeats
 * @param beneath set in a repeat of format 6
 */
public record MemberLink(
    long group,
    MemberKind kind,
    boolean present,
    Stamp stamp,
    long began,
    @Nullable Beneath beneath) {
  /**
   * The last edit that was no such repeat, which the repeat may not have seen.
   *
   * @param began 0 for a removal
   */
  public record Beneath(Stamp stamp, long began) {
    private static final Beneath NOTHING = new Beneath(EntryState.IMPORTED, 0);
  }

  /**
   * No member value is a link of this kind. From format 5 on, a removed one marks a break: the
   * entry has joined the group again, after a membership that was over at the link's version.
   */
  public static final MemberKind BREAK = MemberKind.MEMBER_UID;

  public MemberLink(long group, MemberKind kind, boolean present, Stamp stamp) {
    this(group, kind, present, stamp, madeAt(stamp), null);
  }

  /** {@code stamp} is the edit's own. */
  public static MemberLink of(long group, Edit.Member edit, Stamp stamp) {
    long began = edit.began() instanceof Long earlier ? earlier : madeAt(stamp);
    return new MemberLink(
        group,
        edit.kind(),
        edit.present(),
        stamp,
        began,
        edit.keepsLast() ? Beneath.NOTHING : null);
  }

  private static long madeAt(Stamp stamp) {
    return Math.min(stamp.version(), stamp.timeMillis());
  }

  /** If not, {@link #began} follows from the stamp, and is not stored. */
  public boolean isRepeat() {
    return began != madeAt(stamp) || beneath != null;
  }

  /** When the latest membership began that it stands for. */
  public long lastBegan() {
    return beneath == null ? began : Math.max(began, beneath.began);
  }

  /** The higher stamp wins. */
  MemberLink merge(MemberLink other) {
    return stamp.beats(other.stamp) ? over(other) : other.over(this);
  }

  private MemberLink over(MemberLink lower) {
    if (beneath == null) {
      return this;
    }
    Beneath last =
        lower.beneath != null
            ? lower.beneath
            : new Beneath(lower.stamp, lower.present ? lower.began : 0);
    return last.stamp.beats(beneath.stamp)
        ? new MemberLink(group, kind, present, stamp, began, last)
        : this;
  }

  int order(MemberLink other) {
    return group != other.group ? Long.compare(group, other.group) : kind.compareTo(other.kind);
  }
}
