package dev.ratchet.reconcile.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.change.MemberKind;
import java.util.UUID;

/**
 * A copy's value that names an entry, whatever that is called by now.
 *
 * @param uid what follows the name in a uniqueMember with a UID; empty for any other value
 */
public record EntryValue(UUID entry, String uid) {
  /** Reads what {@link #toString} wrote. */
  public static EntryValue parse(String text) {
    int end = text.contains("#") ? text.indexOf('#') : text.length();
    return new EntryValue(UUID.fromString(text.substring(0, end)), text.substring(end));
  }

  /** Takes a value of that attribute apart. The UID is empty if it has none. */
  public static UidValue partsOf(Attr attr, byte[] value) {
    return MemberKind.of(attr.name()) instanceof MemberKind kind
            && UidValue.of(kind, value) instanceof UidValue parts
        ? parts
        : new UidValue(value, "");
  }

  /** The value as a client would write it, given its entry. */
  public byte[] written(Entry named) {
    return uid.isEmpty() ? named.dnBytes() : (named.dn() + uid).getBytes(UTF_8);
  }

  @Override
  public String toString() {
    return entry + uid;
  }
}
