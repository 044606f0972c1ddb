package dev.ratchet.state.change;

import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stamped write to part of an entry. Attributes go by canonical description: the schema's first
 * name, then any options. A change holds net effects, at most one for each attribute or value.
 */
public sealed interface Edit {
  /** Removes every value with a lower stamp, and gives these. An empty list removes them all. */
  record Replace(String attribute, List<byte[]> values) implements Edit {
    public Replace {
      if (perValue(attribute) || MemberKind.of(attribute) != null) {
        throw new MalformedException(attribute + " is a set, and is edited by value");
      }
    }
  }

  /**
   * Adds or removes one value. Values are told apart by their bytes (objectClass: ignoring ASCII
   * case), so a removal gives the stored spelling. Format 1 has it only for {@link #perValue} sets.
   *
   * @param version set if it is not the change's, which needs format 5
   */
  record Value(
      String attribute, byte[] value, boolean present, @Nullable Long version, @Nullable Step step)
      implements Edit {
    public Value(String attribute, byte[] value, boolean present, @Nullable Long version) {
      this(attribute, value, present, version, null);
    }

    public Value(String attribute, byte[] value, boolean present) {
      this(attribute, value, present, null);
    }
  }

  /**
   * A value that a rename adds for the sake of its name. It goes when another name wins.
   *
   * @param keepsLast whether the value's last other edit then counts again, which needs format 6
   */
  record NamingValue(String attribute, byte[] value, boolean keepsLast) implements Edit {
    public NamingValue(String attribute, byte[] value) {
      this(attribute, value, false);
    }

    public NamingValue {
      if (perValue(attribute)) {
        throw new MalformedException(attribute + " is a set, and has only plain values");
      }
    }
  }

  /** Repeats earlier removals in short form, which then replaces their values and stamps. */
  record Condense(String attribute, Removals removals) implements Edit {}

  /**
   * A {@link Replace} as of an earlier version, with the values that were live by then. It makes
   * the removals before that version needless.
   *
   * @param version with a step, 0 stands for the change's
   */
  record Restate(String attribute, long version, List<byte[]> values, @Nullable Step step)
      implements Edit {
    public Restate(String attribute, long version, List<byte[]> values) {
      this(attribute, version, values, null);
    }
  }

  /**
   * A member value that refers to an entry, and so follows its renames and its deletion.
   *
   * @param version set where it takes over from a {@link MemberName}, whose version it keeps
   * @param began set if it only repeats an add, which needs format 5: when that one was made
   * @param keepsLast whether such a repeat keeps the beginning of an add that it has not seen,
   *     which needs format 6
   */
  record Member(
      MemberKind kind,
      long target,
      boolean present,
      @Nullable Long version,
      @Nullable Long began,
      boolean keepsLast,
      @Nullable Step step)
      implements Edit {
    public Member(
        MemberKind kind,
        long target,
        boolean present,
        @Nullable Long version,
        @Nullable Long began) {
      this(kind, target, present, version, began, false, null);
    }

    public Member(MemberKind kind, long target, boolean present, @Nullable Long version) {
      this(kind, target, present, version, null);
    }

    public Member(MemberKind kind, long target, boolean present) {
      this(kind, target, present, null);
    }
  }

  /**
   * A memberUid value, or a member value that named no entry when it was written.
   *
   * @param key the normalized value
   * @param version set if it is not the change's, which needs format 5
   * @param began when the membership began, or 0. Only a DN says so, and only from format 6 on.
   */
  record MemberName(
      MemberKind kind,
      byte[] key,
      byte[] value,
      boolean present,
      @Nullable Long version,
      long began,
      @Nullable Step step)
      implements Edit {
    public MemberName(
        MemberKind kind, byte[] key, byte[] value, boolean present, @Nullable Long version) {
      this(kind, key, value, present, version, 0, null);
    }

    public MemberName(MemberKind kind, byte[] key, byte[] value, boolean present) {
      this(kind, key, value, present, null);
    }

    public MemberName since(long millis) {
      return new MemberName(kind, key, value, present, version, millis, step);
    }
  }

  /**
   * Goes with removals of values that have other spellings, and says under which rule: see {@code
   * Spellings}. The hashes are condensed with the change's own version.
   */
  record RemovedSpellings(String attribute, List<Long> hashes) implements Edit {}

  /**
   * Changes no value. It says that the change's run has seen the renames, deletes and undeletes of
   * these versions, and so what its values meant, from this change on.
   */
  record SeenMoves(List<Long> versions) implements Edit {}

  /** Set in a conditional write that could not take its date, which needs format 6. */
  default @Nullable Step step() {
    return null;
  }

  /** The same edit of a value or of a whole attribute, in that place. */
  default Edit at(Step place) {
    return switch (this) {
      case Replace it -> new Restate(it.attribute, 0, it.values, place);
      case Restate it -> new Restate(it.attribute, it.version, it.values, place);
      case Value it -> new Value(it.attribute, it.value, it.present, null, place);
      case Member it ->
          new Member(it.kind, it.target, it.present, null, it.began, it.keepsLast, place);
      case MemberName it ->
          new MemberName(it.kind, it.key, it.value, it.present, null, it.began, place);
      default -> throw new MalformedException("such an edit has no place of its own");
    };
  }

  /** The stamp that this edit has in a change with the given one. */
  default Stamp stampIn(Stamp change) {
    Long earlier =
        switch (this) {
          case Restate it -> it.step != null && it.version == 0 ? null : Long.valueOf(it.version);
          case Member member -> member.version();
          case MemberName name -> name.version();
          case Value value -> value.version();

          default -> null;
        };
    Stamp own =
        earlier == null
            ? change
            : new Stamp(earlier, change.timeMillis(), change.origin(), change.originUsn());
    return step() instanceof Step place ? own.at(place) : own;
  }

  /** The five sets, whose {@code replace} stamps only the values that it adds or removes. */
  static boolean perValue(String attribute) {
    return switch (attribute) {
      case "objectClass", "sshPublicKey", "attributeTypes", "objectClasses", "ratchetIndex" -> true;
      default -> false;
    };
  }
}
