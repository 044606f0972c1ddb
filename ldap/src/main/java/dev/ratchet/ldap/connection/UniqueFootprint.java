package dev.ratchet.ldap.connection;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.Updates;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.SignInNames;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unique values that an update gives or frees. Updates of different entries keep their order if
 * they have one in common. Values are compared whatever their attributes.
 *
 * @param given null if they may be any
 * @param freed likewise
 */
record UniqueFootprint(@Nullable Set<ByteBuffer> given, @Nullable Set<ByteBuffer> freed) {
  static final UniqueFootprint NONE = new UniqueFootprint(Set.of(), Set.of());
  static final UniqueFootprint ANY = new UniqueFootprint(null, null);

  /** Whether a write of that attribute may give or free one. A class makes a number unique. */
  static boolean bearsOn(AttributeType type, Set<AttributeType> unique) {
    return unique.contains(type)
        || SignInNames.dependOn(type, unique)
        || type.equals(Types.UID_NUMBER)
        || type.equals(Types.GID_NUMBER)
        || type.equals(Types.OBJECT_CLASS);
  }

  /**
   * Reads the update's entry.
   *
   * @param settled false if an earlier update may yet change which values that name holds
   */
  static UniqueFootprint of(
      LdapRequest request, Directory directory, Set<AttributeType> unique, boolean settled) {
    Schema schema = directory.schema();
    ParsedWrite write;
    try {
      write = Updates.read(request, schema);
    } catch (LDAPException | BerException refusedLater) {
      return NONE;
    }
    boolean adds = write instanceof ParsedWrite.Add;
    Entry entry = adds ? null : directory.get(write.dn());
    Map<AttributeType, List<byte[]>> written = written(write, schema);
    Map<AttributeType, List<byte[]>> held = new HashMap<>();
    if (entry != null) {
      entry.attributes().forEach(each -> values(held, each.attr().type()).addAll(each.values()));
    }
    if (!(write instanceof ParsedWrite.Modify)
        || written.keySet().stream().anyMatch(type -> SignInNames.dependOn(type, unique))) {
      for (AttributeType view : unique.stream().filter(SignInNames::isOne).toList()) {
        // An edit of a class or of a stored name can bring out those that the entry hid.
        List<byte[]> own = SignInNames.anyFrom(held, view, directory.base());
        values(held, view).addAll(own);
        values(written, view).addAll(own);
        values(written, view).addAll(SignInNames.anyFrom(written, view, directory.base()));
      }
    }
    List<byte[]> classes = new ArrayList<>(values(held, Types.OBJECT_CLASS));
    classes.addAll(written.getOrDefault(Types.OBJECT_CLASS, List.of()));
    Set<AttributeType> types = new HashSet<>(unique);
    for (PosixNumber number : PosixNumber.values()) {
      if (!(adds || settled) || number.appliesTo(classes, schema)) {
        types.add(number.type());
        if (written.containsKey(Types.OBJECT_CLASS)) {
          values(written, number.type()).addAll(values(held, number.type()));
        }
      }
    }
    Set<ByteBuffer> given = prepared(written, types);
    if (write instanceof ParsedWrite.Modify) {
      types.retainAll(written.keySet());
    }
    boolean known = adds || (settled && !request.has(RequestControl.TREE_DELETE));
    return new UniqueFootprint(given, known ? prepared(held, types) : null);
  }

  boolean overlaps(UniqueFootprint other) {
    return meet(given, other.given) || meet(given, other.freed) || meet(freed, other.given);
  }

  private static boolean meet(@Nullable Set<ByteBuffer> some, @Nullable Set<ByteBuffer> others) {
    if ((some != null && some.isEmpty()) || (others != null && others.isEmpty())) {
      return false;
    }
    return some == null || others == null || !Collections.disjoint(some, others);
  }

  /** Each type that the write edits, with the values that it gives. */
  private static Map<AttributeType, List<byte[]>> written(ParsedWrite write, Schema schema) {
    Map<AttributeType, List<byte[]>> written = new HashMap<>();
    for (Mod mod : write.mods()) {
      values(written, mod.attr().type())
          .addAll(mod.kind() == Mod.Kind.DELETE ? List.of() : mod.values());
    }
    if (write instanceof ParsedWrite.Rename rename) {
      for (var ava : rename.newDn().rdn().avas()) {
        values(written, schema.type(ava.type().name())).add(ava.value());
      }
    }
    return written;
  }

  private static List<byte[]> values(Map<AttributeType, List<byte[]>> all, AttributeType type) {
    return all.computeIfAbsent(type, _ -> new ArrayList<>());
  }

  private static Set<ByteBuffer> prepared(
      Map<AttributeType, List<byte[]>> all, Set<AttributeType> types) {
    Set<ByteBuffer> prepared = new HashSet<>();
    for (AttributeType type : types) {
      all.getOrDefault(type, List.of())
          .forEach(value -> prepared.add(ByteBuffer.wrap(type.prepare(value))));
    }
    return prepared;
  }
}
