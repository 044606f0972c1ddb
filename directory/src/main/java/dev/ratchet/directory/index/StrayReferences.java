package dev.ratchet.directory.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.Ber;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that are bound to entries though their attribute holds no DNs. They come about
 * when one server binds them while another takes the definition away. The attribute's own index, if
 * it has one, lacks the names that they show. So every entry with a bound value of an attribute
 * that is not built in is listed under that attribute's name, whatever the schema says.
 */
public final class StrayReferences {
  private static final byte[] MARK = EntryId.RDN_TYPE.getBytes(UTF_8);

  private StrayReferences() {}

  /** Whether a bound value of this type would be a stray one. */
  public static boolean possibleIn(AttributeType type) {
    return isListed(type) && !Catalog.followsNames(type);
  }

  static boolean isListed(AttributeType type) {
    return type.id() < 0;
  }

  /** Whether the attribute whose BER begins at {@code at} has a value that looks bound. */
  public static boolean anyBound(byte[] ber, int at) {
    return Ber.anyValue(ber, at, StrayReferences::looksBound);
  }

  /** It reads only the value's end, and may be wrong in saying yes. */
  public static boolean looksBound(byte[] bytes, int offset, int length) {
    int end = offset + length;
    while (end > offset && (bytes[end - 1] == '.' || Character.isDigit(bytes[end - 1]))) {
      end--;
    }
    return end - offset >= MARK.length
        && Arrays.equals(bytes, end - MARK.length, end, MARK, 0, MARK.length);
  }

  /** The term for an attribute as it is stored, with any options. */
  static byte[] term(String description) {
    String name = description.split(";", 2)[0].toLowerCase(Locale.ROOT);
    return Keys.term(Keys.BOUND_INDEX, name.getBytes(UTF_8));
  }

  /** The terms that list entries which may have stray values of this type. */
  public static List<byte[]> terms(CachedStore store, AttributeType type) {
    return possibleIn(type)
        ? Stream.concat(type.names().stream(), Stream.of(type.oid()))
            .map(StrayReferences::term)
            .filter(term -> store.termHead(term).length > 0)
            .toList()
        : List.of();
  }

  /** The same for all types, including those that have no definition. */
  public static List<byte[]> terms(CachedStore store, Schema schema) {
    List<byte[]> terms = new ArrayList<>();
    for (byte[] term = firstTerm(store, Keys.index(Keys.BOUND_INDEX));
        term != null;
        term = firstTerm(store, Keys.after(term))) {
      if (possibleIn(schema.type(attributeOf(term)))) {
        terms.add(term);
      }
    }
    return terms;
  }

  public static String attributeOf(byte[] term) {
    int start = Keys.INDEX_NUMBER_BYTES;
    return new String(term, start, term.length - start - 1, UTF_8);
  }

  private static byte @Nullable [] firstTerm(CachedStore store, byte[] from) {
    List<byte[]> first = new ArrayList<>(1);
    store
        .database()
        .scan(Family.INDEX, from, Keys.index(Keys.BOUND_INDEX + 1), at -> !first.add(at.key()));
    return first.isEmpty() ? null : Keys.termOf(first.getFirst());
  }
}
