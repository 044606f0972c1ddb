package dev.ratchet.directory.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.Row;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Database;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The index keys of an entry's state, or of a fragment of it. */
public final class Postings {
  private static final byte[] TOP = Types.OBJECT_CLASS.normalize("top".getBytes(UTF_8));

  private static final Pattern BOUND_BELOW =
      Pattern.compile(",(" + EntryId.RDN_TYPE + "[0-9]+)[.0-9]*(?:#'[01]*'b)?$");

  private Postings() {}

  /** The keys that the state has while its entry is live. */
  public static void of(
      Catalog catalog,
      long id,
      EntryState state,
      Consumer<byte[]> keys,
      @Nullable Consumer<IndexedValue> grams) {

    ofStructure(id, state, keys);
    for (AttributeState attribute : state.indexedAttributes()) {
      AttributeType type = catalog.schema().attr(attribute.name()).type();
      ofAttribute(catalog.indexes(type), type, id, attribute, keys, grams);
    }
  }

  /** The keys of the attribute whose BER begins at {@code at}. */
  public static void ofEncoded(
      Catalog catalog,
      long id,
      byte[] ber,
      int at,
      Consumer<byte[]> keys,
      Consumer<IndexedValue> grams) {
    Attr attr = catalog.attr(ber, at);
    AttributeType type = attr.type();
    if (StrayReferences.isListed(type) && StrayReferences.anyBound(ber, at)) {
      keys.accept(Keys.posting(StrayReferences.term(Ber.name(ber, at)), id));
    }
    List<Index> indexes = catalog.indexes(type);
    if (indexes.isEmpty()) {
      return;
    }
    Ber.anyValue(
        ber,
        at,
        (_, offset, length) -> {
          ofValue(indexes, type, id, type.prepare(ber, offset, length), keys, grams);
          return false;
        });
    if (attr.hasOptions() || Ber.count(ber, at) > 1) {
      ofSeveral(indexes, id, keys);
    }
  }

  private static void ofSeveral(List<Index> indexes, long id, Consumer<byte[]> keys) {
    for (Index index : indexes) {
      if (index.listsSeveral()) {
        keys.accept(Keys.posting(index.number(), Database.NONE, id));
      }
    }
  }

  private static byte[] ofUuid(UUID uuid, long id) {
    return Keys.posting(Keys.uuidTerm(uuid), id);
  }

  /** The keys for the entryUUID, the name, the conflict mark and the memberships. */
  public static void ofStructure(long id, EntryState state, Consumer<byte[]> keys) {
    UUID uuid = state.uuid();
    if (uuid != null) {
      keys.accept(ofUuid(uuid, id));
    }
    if (state.name() instanceof Name name) {
      LookAlikes.keys(id, name, keys);
    }
    if (state.carriesMark()) {
      keys.accept(Keys.posting(Keys.MARKED_INDEX, Database.NONE, id));
    }
    for (MemberLink link : state.links()) {
      if (link.present()) {
        keys.accept(ofLink(id, link));
      }
    }
  }

  public static byte[] ofLink(long member, MemberLink link) {
    return Keys.posting(Keys.membersTerm(link.group(), link.kind()), member);
  }

  /** Whether values of this type can have keys. */
  public static boolean mayHaveKeys(Catalog catalog, AttributeType type) {
    return StrayReferences.isListed(type) || !catalog.indexes(type).isEmpty();
  }

  public static void ofAttribute(
      List<Index> indexes,
      AttributeType type,
      long id,
      AttributeState attribute,
      Consumer<byte[]> keys,
      @Nullable Consumer<IndexedValue> grams) {
    if (StrayReferences.isListed(type)
        && Lists.any(
            attribute.values(), value -> StrayReferences.looksBound(value, 0, value.length))) {
      keys.accept(Keys.posting(StrayReferences.term(attribute.name()), id));
    }
    if (indexes.isEmpty()) {
      return;
    }
    List<byte[]> values = attribute.values();
    for (byte[] value : values) {
      ofValue(indexes, type, id, type.prepare(value), keys, grams);
    }
    boolean mayJoinOthers = attribute instanceof StampedValues || attribute.name().contains(";");
    if (values.size() > (mayJoinOthers ? 0 : 1)) {
      ofSeveral(indexes, id, keys);
    }
  }

  private static void ofValue(
      List<Index> indexes,
      AttributeType type,
      long id,
      byte[] normalized,
      Consumer<byte[]> keys,
      @Nullable Consumer<IndexedValue> grams) {
    for (Index index : indexes) {
      if (!index.grams() && !index.listsSeveral() && covers(type, normalized)) {
        keys.accept(Keys.posting(index.number(), normalized, id));
        if (type.holdsNames() && entryAbove(normalized) instanceof byte[] above) {
          keys.accept(Keys.posting(index.number(), above, id));
        }
        if (type.holdsNames() && Catalog.followsNames(type)) {
          UpperRdns.keys(index, normalized, id, keys);
        }
      } else if (index.grams() && grams != null) {
        grams.accept(new IndexedValue(index.number(), normalized, id));
      }
    }
  }

  /**
   * For a value that named no entry and is bound below one, the value that is bound to that entry.
   * It is indexed as that too, so that the entry's rename finds it.
   */
  public static byte @Nullable [] entryAbove(byte[] normalized) {
    Matcher last = BOUND_BELOW.matcher(new String(normalized, ISO_8859_1));
    return last.find() ? last.group(1).getBytes(ISO_8859_1) : null;
  }

  /** The keys that only the base has. A layer lists the times of its own rows. */
  public static void ofTimes(long id, EntryState state, Consumer<byte[]> keys) {
    ofTimes(id, state.live(), state.usn(), state.arrivedSeconds(), keys);
  }

  /** Those that a stored record may have, from when it was last folded. */
  public static void ofTimes(long id, Row first, Consumer<byte[]> keys) {
    if (first.tidy()) {
      ofTimes(id, first.live(), first.usn(), first.arrivedSeconds(), keys);
    }
  }

  private static void ofTimes(
      long id, boolean live, long usn, long arrivedSeconds, Consumer<byte[]> keys) {
    int index = live ? Keys.ARRIVAL_INDEX : Keys.TOMBSTONE_INDEX;
    keys.accept(Keys.posting(index, Keys.number(arrivedSeconds), id));
    if (live && usn > 0) {
      keys.accept(Keys.posting(Keys.USN_INDEX, Keys.number(usn), id));
    }
  }

  /** Every entry is of the class top, so a key for it would select nothing. */
  public static boolean covers(AttributeType type, byte[] normalized) {
    return !(type.equals(Types.OBJECT_CLASS) && Arrays.equals(normalized, TOP));
  }
}
