package dev.ratchet.directory.entry;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attribute of an entry whose values name other entries, such as {@code manager}.
 *
 * @param referents of the stored values, apart from those whose entries are deleted
 * @param shown null if that leaves none
 */
public record NamedValues(List<Referent> referents, @Nullable Attribute shown) {
  static final NamedValues NONE = new NamedValues(List.of(), null);

  /** {@code own} is the RDN of the entry that has the attribute. */
  static NamedValues of(Attribute stored, Rdn own, NameResolver resolver) {
    Attr attr = stored.attr();
    List<byte[]> values = stored.values();
    List<Referent> referents = new ArrayList<>(values.size());
    List<byte[]> shown = new ArrayList<>(values.size());
    Set<ByteBuffer> seen = new HashSet<>();
    for (byte[] value : values) {
      Referent referent =
          isPartOf(own, attr.type(), value) ? Referent.literal(value) : resolver.resolve(value);
      if (referent != null) {
        referents.add(referent);
        if (values.size() == 1
            || seen.add(ByteBuffer.wrap(attr.type().normalize(referent.shown())))) {
          shown.add(referent.shown());
        }
      }
    }
    return new NamedValues(referents, shown.isEmpty() ? null : Attribute.of(attr, shown));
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
