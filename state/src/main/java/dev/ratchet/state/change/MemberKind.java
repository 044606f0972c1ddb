package dev.ratchet.state.change;

import dev.ratchet.model.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attributes whose values are kept outside their entry, so that a group's size costs nothing.
 */
public enum MemberKind {
  MEMBER(1, "member"),
  UNIQUE_MEMBER(2, "uniqueMember"),
  MEMBER_UID(3, "memberUid");

  /** Those that {@link #namesEntries name entries}. */
  public static final List<MemberKind> OF_ENTRIES = List.of(MEMBER, UNIQUE_MEMBER);

  private static final MemberKind[] ALL = values();

  private final int code;
  private final String attribute;

  MemberKind(int code, String attribute) {
    this.code = code;
    this.attribute = attribute;
  }

  /** The kind for a canonical attribute description without options, or null for any other. */
  public static @Nullable MemberKind of(String attribute) {
    for (MemberKind kind : ALL) {
      if (kind.attribute.equals(attribute)) {
        return kind;
      }
    }
    return null;
  }

  public static MemberKind ofCode(int code) {
    if (code < 1 || code > ALL.length) {
      throw new MalformedException("unknown member attribute " + code);
    }
    return ALL[code - 1];
  }

  public int code() {
    return code;
  }

  public String attribute() {
    return attribute;
  }

  /** Whether the values are DNs. */
  public boolean namesEntries() {
    return this != MEMBER_UID;
  }
}
