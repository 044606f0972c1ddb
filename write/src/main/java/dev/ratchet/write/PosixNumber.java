package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The numbers that are unique among the entries of a class, and are given where none is set. */
public enum PosixNumber {
  UID("uidNumber", "posixAccount"),
  GID("gidNumber", "posixGroup");

  static final List<PosixNumber> ALL = List.of(values());

  private final String attribute;
  private final String className;

  PosixNumber(String attribute, String className) {
    this.attribute = attribute;
    this.className = className;
  }

  static @Nullable PosixNumber of(String attribute) {
    return UID.attribute.equals(attribute) ? UID : GID.attribute.equals(attribute) ? GID : null;
  }

  static boolean namesGroupClass(List<Edit> edits) {
    List<byte[]> classes = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value value && value.attribute().equals(Types.OBJECT_CLASS.name())) {
        classes.add(value.value());
      }
    }
    return GID.appliesTo(classes, Schema.standard());
  }

  public AttributeType type() {
    return this == UID ? Types.UID_NUMBER : Types.GID_NUMBER;
  }

  public boolean appliesTo(List<byte[]> objectClasses, Schema schema) {
    ObjectClass wanted = Objects.requireNonNull(schema.objectClass(className));
    for (byte[] name : objectClasses) {
      ObjectClass given = schema.objectClass(new String(name, UTF_8));
      if (given != null && given.isSubclassOf(wanted)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the modification may leave one of these types for the server to fill in. */
  public static boolean mayBeAssigned(Mod mod, Set<AttributeType> types, Schema schema) {
    return mod.kind() != Mod.Kind.DELETE
        && mod.attr().type().equals(Types.OBJECT_CLASS)
        && ALL.stream()
            .anyMatch(each -> types.contains(each.type()) && each.appliesTo(mod.values(), schema));
  }

  /** The refusal of a number that another entry has. */
  public String taken(String value) {
    return type() + " " + value + " is taken";
  }

  /** The applied entries of the class that have the number. */
  public List<UUID> holders(Directory directory, byte[] value) {
    List<UUID> all = new ArrayList<>(1);
    var _ = holder(directory, value, entry -> !all.add(entry.uuid()));
    return all;
  }

  /** An applied entry of the class that has the number, and {@code counts}. */
  @Nullable Entry holder(Directory directory, byte[] value, Predicate<Entry> counts) {
    if (directory.holding(type(), value, 1).length == 0) {
      return null;
    }
    var filter =
        com.unboundid.ldap.sdk.Filter.and(
            com.unboundid.ldap.sdk.Filter.equals(attribute, value),
            com.unboundid.ldap.sdk.Filter.equals("objectClass", className));
    Cursor cursor =
        directory.search(
            Objects.requireNonNull(directory.get(EntryId.BASE)),
            Scope.SUBTREE,
            Filter.compile(filter, directory.schema()),
            Access.ALL);
    while (!cursor.done()) {
      Entry entry = cursor.next();
      if (entry != null && counts.test(entry)) {
        return entry;
      }
    }
    return null;
  }
}
