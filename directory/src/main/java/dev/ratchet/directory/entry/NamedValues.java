package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.EntryId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attribute of an entry whose values name other entries, such as {@code manager}.
 *
 * @param referents of the stored values, apart from those whose entries are deleted, which only a
 *     {@link DeletedName} outlasts
 * @param shown null if that leaves none
 */
public record NamedValues(List<Referent> referents, @Nullable Attribute shown) {
  static final NamedValues NONE = new NamedValues(List.of(), null);

  static NamedValues of(Attribute stored, Entry entry, NameResolver resolver) {
    Rdn own = entry.dn().rdn();
    Attr attr = stored.attr();
    List<byte[]> values = stored.values();
    if (entry.row().flawed()) {
      values = OverruledValues.without(values, entry.state().attribute(attr.name()), resolver);
    }
    List<Referent> referents = new ArrayList<>(values.size());
    List<byte[]> shown = new ArrayList<>(values.size());
    Set<ByteBuffer> seen = new HashSet<>();
    for (byte[] value : values) {
      Referent referent =
          isPartOf(own, attr.type(), value) || !mayName(attr.type(), value)
              ? Referent.literal(value)
              : resolver.resolve(value, () -> written(entry, attr, value));
      if (referent == null && DeletedName.isKeptIn(attr.type())) {
        Dn mark = DeletedName.shown(resolver.nameOfDeleted(value));
        referent = new Referent(value, mark.toString().getBytes(UTF_8), EntryId.NONE);
      }
      if (referent != null) {
        referents.add(referent);
        if (values.size() == 1
            || seen.add(resolver.schema().identity(attr.type(), referent.shown()))) {
          shown.add(referent.shown());
        }
      }
    }
    return new NamedValues(referents, shown.isEmpty() ? null : Attribute.of(attr, shown));
  }

  /**
   * A built-in attribute's plain text is older than every record of a name. One that is defined
   * later may have been given text at any time before that.
   */
  private static long written(Entry entry, Attr attr, byte[] value) {
    return Schema.standard().type(attr.type().name()).known() ? 0 : versionOf(entry, attr, value);
  }

  /** That of the write which stored one of the entry's values. */
  public static long versionOf(Entry entry, Attr attr, byte[] value) {
    if (entry.state().attribute(attr.name()) instanceof StampedValues set) {
      for (StampedValues.Element element : set.elements()) {
        if (Arrays.equals(element.value(), value)) {
          return element.stamp().version();
        }
      }
    }
    return entry.version(attr.name());
  }

  /** A value that was bound stays so, whatever becomes of its attribute's definition. */
  static boolean mayName(AttributeType type, byte[] stored) {
    return Catalog.followsNames(type) || (type.id() < 0 && BoundName.isImitatedBy(stored));
  }

  /** A value that is a part of its own entry's name stays as it is. */
  public static boolean isPartOf(Rdn own, AttributeType type, byte[] value) {
    for (Rdn.Ava ava : own.avas()) {
      if (type.names().stream().anyMatch(ava.type().name()::equalsIgnoreCase)
          && ShownValues.same(type, ava.value(), value)) {
        return true;
      }
    }
    return false;
  }
}
