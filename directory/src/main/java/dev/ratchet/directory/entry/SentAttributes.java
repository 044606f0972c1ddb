package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.View;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** How the attributes that a client is sent differ from those that an entry stores. */
public final class SentAttributes {
  private static final List<String> CLASSES_WITH_ALL_VIEWS = List.of("user", "group");

  private SentAttributes() {}

  /** The views that the entry shows unasked, if it stores these. Some may have no value. */
  public static Stream<Attr> views(Entry entry, List<Attr> stored) {
    return !stored.isEmpty() && CLASSES_WITH_ALL_VIEWS.stream().anyMatch(entry::hasClass)
        ? allViews(entry.schema())
        : stored.stream();
  }

  /** Active Directory's clients expect these among all attributes. Other clients expect none. */
  public static Stream<Attr> allViews(Schema schema) {
    return Stream.of(View.values())
        .filter(view -> view != View.TOKEN_GROUPS)
        .map(view -> view.attr(schema));
  }

  /** Whether an entry with that class shows {@link #allViews} once it stores one. */
  public static boolean bringsAllViews(byte[] objectClass) {
    return CLASSES_WITH_ALL_VIEWS.stream()
        .anyMatch(new String(objectClass, UTF_8)::equalsIgnoreCase);
  }

  /** Two servers may have stored one attribute with and without {@code ;binary}. */
  public static List<byte[]> inBothEncodings(Entry entry, Attr binary) {
    return Stream.of(binary.inOtherEncoding(), binary)
        .flatMap(attr -> entry.values(attr).stream())
        .map(ByteBuffer::wrap)
        .distinct()
        .map(ByteBuffer::array)
        .toList();
  }
}
