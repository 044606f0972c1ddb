package dev.ratchet.directory.entry;

import dev.ratchet.model.Stamp;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A member value that is kept under its group's key, as it counts now.
 *
 * @param value as it is stored, and as the edit that would add it
 * @param referent null if it has been removed, or its entry is deleted. With a UID it is not the
 *     same value as a link to its entry, and so has no ID here.
 * @param member the entry that it makes a member, or {@link EntryId#NONE}
 */
public record MemberText(
    Edit.MemberName value, Stamp stamp, @Nullable Referent referent, long member) {
  /** A stored text as it counts unless something has ended it. */
  public static MemberText of(Edit.MemberName value, Stamp stamp, NameResolver resolver) {
    if (!value.kind().namesEntries()) {
      return new MemberText(value, stamp, Referent.literal(value.value()), EntryId.NONE);
    }
    UidValue parts = UidValue.of(value.kind(), value.value());
    // Plain text with a UID may have been written after its name had changed hands.
    Referent name =
        parts == null
            ? resolver.resolve(value.value())
            : resolver.resolve(parts.name(), stamp::version);
    if (name == null) {
      return ended(value, stamp);
    }
    return new MemberText(
        value,
        stamp,
        parts == null
            ? name
            : new Referent(value.value(), parts.withUid(name.shown()), EntryId.NONE),
        name.id());
  }

  static MemberText ended(Edit.MemberName value, Stamp stamp) {
    return new MemberText(value, stamp, null, EntryId.NONE);
  }

  /** Null for plain text. */
  static @Nullable Binding binding(MemberKind kind, NamedMember text, NameResolver resolver) {
    Binding name = resolver.binding(UidValue.nameIn(kind, text.value()), text.stamp());
    return name != null && UidValue.of(kind, text.value()) instanceof UidValue parts
        ? parts.binding(name)
        : name;
  }

  boolean present() {
    return referent != null;
  }

  /** The entry whose name it is shown as, or {@link EntryId#NONE}. */
  long holder() {
    return referent == null ? EntryId.NONE : referent.id();
  }

  /** The normal form of what is {@link #shown}. */
  byte[] shownKey() {
    return Arrays.equals(shown(), value.value())
        ? value.key()
        : DerivedAttributes.attr(value.kind()).type().normalize(shown());
  }

  public byte[] shown() {
    return referent == null ? value.value() : referent.shown();
  }
}
