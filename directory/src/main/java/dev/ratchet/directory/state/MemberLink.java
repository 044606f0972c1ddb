package dev.ratchet.directory.state;

import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.model.Stamp;

/**
 * A group's member value, kept in the member's own record. A group's size therefore never matters
 * to an edit, memberOf comes with the entry, and a deleted member takes its memberships with it.
 */
public record MemberLink(long group, MemberKind kind, boolean present, Stamp stamp) {
  /**
   * No member value is a link of this kind. From format 5 on, a removed one marks a break: the
   * entry has joined the group again, after a membership that was over at the link's version.
   */
  public static final MemberKind BREAK = MemberKind.MEMBER_UID;

  int order(MemberLink other) {
    return group != other.group ? Long.compare(group, other.group) : kind.compareTo(other.kind);
  }
}
