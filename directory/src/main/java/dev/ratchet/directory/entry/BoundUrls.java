package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the names in a memberURL follow their entries, as DN values do. No rename edits a URL.
 * Format 5 stores the client's text, and after it each name with its {@link BoundName}. Plain text
 * follows the renames since it was written, but none from before format 5.
 */
public record BoundUrls(EntryFinder lookup) {
  public static final Attr ATTR = Schema.standard().attr("memberURL");

  /** Of a URL that a client may write. A longer one is too costly to parse at every read. */
  public static final int MAX_BYTES = 256 << 10;

  static final String MARK = " ratchet-names=";
  private static final Pattern PAIRS = Pattern.compile("[0-9a-f,]+");
  private static final HexFormat HEX = HexFormat.of();

  /** A stored value: the URL as it was written, and the stored form of each name in it. */
  private record Parts(String url, Map<String, byte[]> forms) {
    static Parts of(byte[] stored) {
      String text = new String(stored, UTF_8);
      int at = text.lastIndexOf(MARK);
      String pairs = at < 0 ? "" : text.substring(at + MARK.length());
      String[] fields = pairs.split(",", -1);
      if (!PAIRS.matcher(pairs).matches()
          || fields.length % 2 != 0
          || Arrays.stream(fields).anyMatch(field -> field.length() % 2 != 0)) {
        return new Parts(text, Map.of());
      }
      Map<String, byte[]> forms = new HashMap<>();
      for (int i = 0; i < fields.length; i += 2) {
        forms.put(new String(HEX.parseHex(fields[i]), UTF_8), HEX.parseHex(fields[i + 1]));
      }
      return new Parts(text.substring(0, at), forms);
    }

    byte[] form(Dn name) {
      return forms.getOrDefault(name.toString(), name.toString().getBytes(UTF_8));
    }
  }

  /** Whether a client's text would be taken for a stored form. */
  public static boolean isImitatedBy(byte[] value) {
    return !Parts.of(value).forms.isEmpty();
  }

  /** The form in which format 5 stores a URL. */
  public byte[] bind(byte[] value) {
    if (value.length > MAX_BYTES) {
      return value;
    }
    NameResolver resolver = new NameResolver(lookup);
    Set<String> pairs = new LinkedHashSet<>();
    String url =
        UrlNames.replace(
            new String(value, UTF_8),
            resolver.schema(),
            dn -> {
              byte[] name = dn.toString().getBytes(UTF_8);
              pairs.add(HEX.formatHex(name) + "," + HEX.formatHex(resolver.bind(name)));
              return dn;
            });
    return pairs.isEmpty() ? value : (url + MARK + String.join(",", pairs)).getBytes(UTF_8);
  }

  static String asWritten(byte[] stored) {
    return Parts.of(stored).url;
  }

  /** A stored value's URL with the bound form in place of each name. Null for plain text. */
  static @Nullable String withBoundNames(byte[] stored, Schema schema) {
    Parts parts = Parts.of(stored);
    return parts.forms.isEmpty() || parts.url.length() > MAX_BYTES
        ? null
        : UrlNames.replace(
            parts.url,
            schema,
            dn -> Objects.requireNonNullElse(Dn.parseOrNull(parts.form(dn)), dn));
  }

  /** A stored value with the present names. {@code written} is the version of its write. */
  public byte[] shown(byte[] stored, LongSupplier written) {
    Parts parts = Parts.of(stored);
    long first =
        parts.forms.isEmpty() ? new FormerNames(lookup.published().store()).firstRename() : 0;
    if (first == Long.MAX_VALUE || parts.url.length() > MAX_BYTES) {
      return stored;
    }
    NameResolver resolver = new NameResolver(lookup);
    LongSupplier since = () -> Math.max(written.getAsLong(), first - 1);
    String url =
        UrlNames.replace(
            parts.url,
            resolver.schema(),
            dn -> Objects.requireNonNullElse(resolver.nameOrSuccessor(parts.form(dn), since), dn));
    return parts.forms.isEmpty() && url.equals(parts.url) ? stored : url.getBytes(UTF_8);
  }

  /** The stored form of each name in a stored value. */
  public List<byte[]> formsIn(byte[] stored) {
    Parts parts = Parts.of(stored);
    Set<Dn> names = new LinkedHashSet<>();
    addNames(parts.url.getBytes(UTF_8), lookup.published().catalog().schema(), names);
    return names.stream().map(parts::form).toList();
  }

  /** The entries, live or deleted, that they stand for. */
  public LongStream entriesIn(byte[] stored) {
    return formsIn(stored).stream()
        .mapToLong(new NameResolver(lookup)::idOf)
        .filter(id -> id != EntryId.NONE);
  }

  /**
   * An entry's stored values with what they show as, apart from those that {@link UrlRemovals} has
   * ended. One in the entry's name stays as it is.
   */
  public List<Referent> of(Entry entry, List<byte[]> stored) {
    return lookup.namesFor(
        entry.id(),
        () ->
            UrlRemovals.standing(entry, stored).stream()
                .map(value ->
                    NamedValues.isPartOf(entry.dn().rdn(), ATTR.type(), value)
                        ? Referent.literal(value)
                        : new Referent(
                            value,
                            shown(value, () -> NamedValues.versionOf(entry, ATTR, value)),
                            EntryId.NONE))
                .toList());
  }

  /** Null if no URL is left. */
  @Nullable Attribute attribute(Entry entry, Attribute stored) {
    Set<ByteBuffer> seen = new HashSet<>();
    List<byte[]> urls =
        of(entry, stored.values()).stream()
            .map(Referent::shown)
            .filter(value -> seen.add(ByteBuffer.wrap(value)))
            .toList();
    return urls.isEmpty() ? null : Attribute.of(ATTR, urls);
  }

  /** The names in an entry's URLs, as they are now. */
  public static Set<Dn> namesIn(Entry entry) {
    Set<Dn> names = new HashSet<>();
    entry.values(ATTR).forEach(url -> addNames(url, entry.schema(), names));
    return names;
  }

  private static void addNames(byte[] url, Schema schema, Set<Dn> names) {
    if (url.length <= MAX_BYTES) {
      var _ =
          UrlNames.replace(
              new String(url, UTF_8),
              schema,
              dn -> {
                names.add(dn);
                return dn;
              });
    }
  }
}
