package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Spells a request's values as the entry does, where only the schema knows them to be equal. */
final class HeldSpellings {
  private HeldSpellings() {}

  static Mod of(Mod mod, Supplier<List<byte[]>> before, List<byte[]> held, Schema schema) {
    Attr attr = mod.attr();
    boolean isClass = attr.equals(Types.OBJECT_CLASS.attr());
    boolean deletesDefinition =
        mod.kind() == Mod.Kind.DELETE
            && (attr.equals(Types.ATTRIBUTE_TYPES.attr())
                || attr.equals(Types.OBJECT_CLASSES.attr()));
    if (!isClass && !deletesDefinition) {
      return held.isEmpty() ? mod : withHeldInvisibles(mod, held);
    }
    // A class that this request has deleted and adds again keeps its spelling too.
    List<byte[]> known = Stream.concat(held.stream(), before.get().stream()).toList();
    List<byte[]> values = new ArrayList<>();
    Set<ByteBuffer> seen = new HashSet<>();
    for (byte[] given : mod.values()) {
      for (byte[] value :
          isClass
              ? classNames(given, mod.kind() == Mod.Kind.DELETE ? held : known, schema)
              : definition(attr, given, held, schema)) {
        if (seen.add(ValueList.normal(attr, value))) {
          values.add(value);
        }
      }
    }
    return new Mod(mod.kind(), attr, values);
  }

  /**
   * A value that differs from a held one only by invisible characters is that one. An entry may
   * hold two such values, and then each stands for itself.
   */
  private static Mod withHeldInvisibles(Mod mod, List<byte[]> held) {
    AttributeType type = mod.attr().type();
    if (!type.rule().dropsInvisibles()
        || (mod.kind() != Mod.Kind.ADD && mod.kind() != Mod.Kind.DELETE)
        || !(anyInvisibles(type, held) || anyInvisibles(type, mod.values()))) {
      return mod;
    }
    Set<ByteBuffer> exact = new HashSet<>();
    Map<ByteBuffer, byte[]> alike = new HashMap<>();
    for (byte[] value : held) {
      exact.add(ByteBuffer.wrap(type.normalize(value)));
      alike.putIfAbsent(ByteBuffer.wrap(type.prepare(value)), value);
    }
    List<byte[]> values =
        mod.values().stream()
            .map(given ->
                exact.contains(ByteBuffer.wrap(type.normalize(given)))
                    ? given
                    : alike.getOrDefault(ByteBuffer.wrap(type.prepare(given)), given))
            .toList();
    return new Mod(mod.kind(), mod.attr(), values);
  }

  private static boolean anyInvisibles(AttributeType type, List<byte[]> values) {
    return values.stream().anyMatch(type.rule()::hasInvisibles);
  }

  /** A class has an OID and aliases, and a record tells its names apart but for their case. */
  private static List<byte[]> classNames(byte[] given, List<byte[]> held, Schema schema) {
    String name = text(given);
    ObjectClass named = schema.objectClass(name);
    if (named == null) {
      return List.of(given);
    }
    List<byte[]> same =
        held.stream()
            .filter(value -> Objects.equals(named, schema.objectClass(text(value))))
            .toList();
    if (Schema.standard().objectClass(name) != null
        && same.stream().allMatch(value -> text(value).equalsIgnoreCase(name))) {
      return List.of(given);
    }
    return !same.isEmpty()
        ? same
        : List.of(name.equalsIgnoreCase(named.name()) ? given : named.name().getBytes(UTF_8));
  }

  /** A definition goes by its OID, as it is published (RFC 4512, section 4.2). */
  private static List<byte[]> definition(
      Attr attr, byte[] given, List<byte[]> held, Schema schema) {
    if (ValueList.indexOf(attr, held, given) < 0) {
      String oid = Definitions.oid(text(given));
      for (byte[] value : held) {
        if (schema.inForce(text(value)) instanceof String inForce
            && Definitions.oid(inForce).equalsIgnoreCase(oid)) {
          return List.of(value);
        }
      }
    }
    return List.of(given);
  }

  private static String text(byte[] value) {
    return new String(value, UTF_8);
  }
}
