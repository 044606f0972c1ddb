package dev.ratchet.directory.change;

import dev.ratchet.model.Invariant;
import java.util.List;

/**
 * A stamped write to part of an entry. Attributes go by canonical description: the schema's first
 * name, then any options. A change holds net effects, at most one for each attribute or value.
 */
public sealed interface Edit {
  /** The whole value list of an attribute that is stamped as one. An empty list removes it. */
  record Replace(String attribute, List<byte[]> values) implements Edit {
    public Replace {
      Invariant.check(
          !perValue(attribute) && MemberKind.of(attribute) == null, "a set is edited by value");
    }
  }

  /**
   * One value of an attribute for which {@link Edit#perValue} holds. Values are told apart by their
   * bytes (objectClass: ignoring ASCII case), so a removal gives the stored spelling.
   */
  record Value(String attribute, byte[] value, boolean present) implements Edit {
    public Value {
      Invariant.check(perValue(attribute), "only a set is edited by value");
    }
  }

  /** A member value that refers to an entry, and so follows its renames and its deletion. */
  record Member(MemberKind kind, long target, boolean present) implements Edit {}

  /**
   * A memberUid value, or a member value that named no entry when it was written.
   *
   * @param key the normalized value
   */
  record MemberName(MemberKind kind, byte[] key, byte[] value, boolean present) implements Edit {}

  /** Whether an attribute that is no {@link MemberKind} is written with {@link Value}. */
  static boolean perValue(String attribute) {
    return switch (attribute) {
      case "objectClass", "sshPublicKey", "attributeTypes", "objectClasses", "ratchetIndex" -> true;
      default -> false;
    };
  }
}
