package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.history.EventText;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the stored values of one attribute mean. */
record Meanings(AttributeType type, Directory directory, EventText text) {
  Meanings(AttributeType type, Directory directory) {
    this(type, directory, new EventText(directory));
  }

  /** Equal for all that are one value, however they are spelled or stored. Names go by entry. */
  Object of(byte[] stored) {
    if (!hasStoredForms()) {
      return directory.schema().identity(type, stored);
    } else if (isUrl()) {
      return List.of(entriesIn(stored).boxed().toList(), asShown(stored));
    }
    long entry = text.entryIn(type, stored);
    return entry == EntryId.NONE
        ? asShown(stored)
        : List.of(entry, EntryValue.partsOf(type.attr(), stored).uid());
  }

  /** Equal for all that a write takes for one value. */
  ByteBuffer asShown(byte[] stored) {
    return directory.schema().identity(type, text.shown(type, stored));
  }

  /** The entries, live or deleted, that it stands for. */
  LongStream entriesIn(byte[] stored) {
    return isUrl()
        ? new BoundUrls(new EntryFinder(directory.published())).entriesIn(stored)
        : LongStream.of(text.entryIn(type, stored)).filter(id -> id != EntryId.NONE);
  }

  /** The stored form of each DN in it, for an attribute that {@link #hasStoredForms}. */
  List<byte[]> namesIn(byte[] stored) {
    return isUrl()
        ? new BoundUrls(new EntryFinder(directory.published())).formsIn(stored)
        : List.of(
            MemberKind.of(type.name()) instanceof MemberKind kind
                ? UidValue.nameIn(kind, stored)
                : stored);
  }

  /** Whether one spelling may be stored in several forms. */
  boolean hasStoredForms() {
    return type.holdsNames() || isUrl();
  }

  boolean isUrl() {
    return type.equals(BoundUrls.ATTR.type());
  }

  boolean isPartOf(Name name, byte[] stored) {
    return NamedValues.isPartOf(Rdn.of(name.rdn()), type, stored);
  }

  /** The name's values of this attribute. */
  List<byte[]> valuesOf(@Nullable Name name) {
    return name == null
        ? List.of()
        : Rdn.of(name.rdn()).avas().stream()
            .filter(ava -> directory.schema().type(ava.type().name()).equals(type))
            .map(Rdn.Ava::value)
            .toList();
  }

  boolean areMembers() {
    return MemberKind.of(type.name()) != null;
  }
}
