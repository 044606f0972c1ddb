package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A uniqueMember with the optional UID of RFC 4517, as in {@code DN#'01'B}. A link has no room for
 * the UID, so the value is always kept as text: the stored form of its DN, and then the UID. Where
 * that form is an entry's ID, the entry's RDN comes first, since texts are found by their first
 * RDN.
 *
 * @param name the DN, or its stored form without that RDN
 * @param uid from the {@code #} on
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record UidValue(byte[] name, String uid) {
  private static final Pattern UID = Pattern.compile("#'[01]*'[Bb]$");
  private static final Pattern OF_ENTRY = Pattern.compile(",(" + EntryId.RDN_TYPE + "[0-9]+)$");

  /** For a value as it is given, stored or normalized. Null unless it has a UID. */
  public static @Nullable UidValue of(MemberKind kind, byte[] value) {
    if (kind != MemberKind.UNIQUE_MEMBER || value.length < 2 || value[value.length - 2] != '\'') {
      return null;
    }
    String text = new String(value, UTF_8);
    Matcher uid = UID.matcher(text);
    if (!uid.find()) {
      return null;
    }
    String name = text.substring(0, uid.start());
    Matcher entry = OF_ENTRY.matcher(name);
    return new UidValue((entry.find() ? entry.group(1) : name).getBytes(UTF_8), uid.group());
  }

  /** The value without its UID, if it has one. */
  public static byte[] nameIn(MemberKind kind, byte[] value) {
    return of(kind, value) instanceof UidValue parts ? parts.name : value;
  }

  /** The entry that a given or normalized value with a UID names. Null for any other value. */
  public static @Nullable Entry holder(MemberKind kind, byte[] value, EntryFinder lookup) {
    return of(kind, value) instanceof UidValue parts && Dn.parseOrNull(parts.name) instanceof Dn dn
        ? lookup.named(dn)
        : null;
  }

  /** The form in which to store a given value. */
  public byte[] bind(EntryFinder lookup) {
    if (Dn.parseOrNull(name) instanceof Dn dn && lookup.entry(dn) instanceof Entry named) {
      byte[] rdn = (named.name().rdn() + ",").getBytes(UTF_8);
      return withUid(Keys.join(rdn, BoundName.of(named.id()).bytes()));
    }
    return withUid(new NameResolver(lookup).bind(name));
  }

  public byte[] withUid(byte[] dn) {
    return Keys.join(dn, uid.getBytes(UTF_8));
  }

  /** It is another value than its DN alone, and than that DN with another UID. */
  Binding binding(Binding ofName) {
    List<String> below = new ArrayList<>(ofName.target().below());
    below.add(uid.toLowerCase(Locale.ROOT));
    return new Binding(
        new Binding.Target(ofName.target().id(), below), ofName.moves(), ofName.stamp());
  }
}
