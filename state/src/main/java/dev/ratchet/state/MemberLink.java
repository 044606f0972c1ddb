package dev.ratchet.state;

import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;

/**
 * A group's member value, kept in the member's own record. A group's size therefore never matters
 * to an edit, memberOf comes with the entry, and a deleted member takes its memberships with it.
 *
 * @param began when the add was made, or the earlier one that it only repeats
 */
public record MemberLink(long group, MemberKind kind, boolean present, Stamp stamp, long began) {
  /**
   * No member value is a link of this kind. From format 5 on, a removed one marks a break: the
   * entry has joined the group again, after a membership that was over at the link's version.
   */
  public static final MemberKind BREAK = MemberKind.MEMBER_UID;

  public MemberLink(long group, MemberKind kind, boolean present, Stamp stamp) {
    this(group, kind, present, stamp, madeAt(stamp));
  }

  /** {@code stamp} is the edit's own. */
  public static MemberLink of(long group, Edit.Member edit, Stamp stamp) {
    long began = edit.began() instanceof Long earlier ? earlier : madeAt(stamp);
    return new MemberLink(group, edit.kind(), edit.present(), stamp, began);
  }

  private static long madeAt(Stamp stamp) {
    return Math.min(stamp.version(), stamp.timeMillis());
  }

  /** If not, {@link #began} follows from the stamp, and is not stored. */
  public boolean isRepeat() {
    return began != madeAt(stamp);
  }

  int order(MemberLink other) {
    return group != other.group ? Long.compare(group, other.group) : kind.compareTo(other.kind);
  }
}
