package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Schema;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Removals;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored URL has the client's text and the bound names. So it gets another form if it is written
 * again after a rename, an add or a delete of an entry that it names, and no server knows them all.
 * A delete therefore also removes two keys, which are never added. They end every earlier form that
 * has the same bound names, or the same text.
 */
public final class UrlRemovals {
  /** No client can write a value that begins so: see {@link BoundUrls#isImitatedBy}. */
  private static final String PREFIX = BoundUrls.MARK + ",";

  private static final byte[] PREFIX_BYTES = PREFIX.getBytes(UTF_8);

  private UrlRemovals() {}

  /** Null for plain text. */
  public static byte @Nullable [] keyOfNames(byte[] stored, Schema schema) {
    return BoundUrls.withBoundNames(stored, schema) instanceof String url
        ? key("names " + url)
        : null;
  }

  public static Stream<byte[]> keysOf(byte[] stored, Schema schema) {
    return Stream.concat(
        Stream.of(key("text " + BoundUrls.asWritten(stored))),
        Stream.ofNullable(keyOfNames(stored, schema)));
  }

  private static byte[] key(String text) {
    long hash = Removals.hash(text.getBytes(UTF_8));
    return (PREFIX + HexFormat.of().toHexDigits(hash)).getBytes(UTF_8);
  }

  private static boolean isKey(byte[] value) {
    return Arrays.mismatch(value, PREFIX_BYTES) == PREFIX_BYTES.length;
  }

  /** Those of an entry's stored URLs that no such removal has ended. */
  public static List<byte[]> standing(Entry entry, List<byte[]> stored) {
    Set<ByteBuffer> ended = new HashSet<>();
    overruled(entry).forEach(url -> ended.add(ByteBuffer.wrap(url.value())));
    return stored.stream().filter(url -> !ended.contains(ByteBuffer.wrap(url))).toList();
  }

  /** The stored URLs that such a removal has ended, be it condensed or not. */
  static List<Element> overruled(Entry entry) {
    if (!(entry.state().attribute(BoundUrls.ATTR.name()) instanceof StampedValues set)) {
      return List.of();
    }
    Map<ByteBuffer, Long> removed = new HashMap<>();
    for (Element element : set.elements()) {
      if (!element.present() && isKey(element.value())) {
        removed.put(ByteBuffer.wrap(element.value()), element.stamp().placeVersion());
      }
    }
    long latest = removed.values().stream().reduce(set.condensed().highestVersion(), Math::max);
    ToLongFunction<byte[]> removal =
        key ->
            Math.max(
                removed.getOrDefault(ByteBuffer.wrap(key), 0L),
                set.condensed().versionOf(set.hash(key)));
    return set.elements().stream()
        .filter(url -> url.present() && url.stamp().placeVersion() < latest)
        .filter(url -> !NamedValues.isPartOf(entry.dn().rdn(), BoundUrls.ATTR.type(), url.value()))
        .filter(url ->
            keysOf(url.value(), entry.schema())
                .anyMatch(key -> url.stamp().placeVersion() < removal.applyAsLong(key)))
        .toList();
  }
}
