package dev.ratchet.security.policy;

import dev.ratchet.directory.change.MemberKind;
import java.util.List;

/** The member attributes among {@link BoundValues#ATTRIBUTES}. */
public final class UnboundMembers {
  public static final List<MemberKind> KINDS = List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER);

  private UnboundMembers() {}
}
