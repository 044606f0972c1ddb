package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldif.LDIFAddChangeRecord;
import com.unboundid.ldif.LDIFChangeRecord;
import com.unboundid.ldif.LDIFModifyChangeRecord;
import com.unboundid.ldif.LDIFModifyDNChangeRecord;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An update whose names and values are well formed. The static methods refuse any other. */
public sealed interface ParsedWrite {
  Dn dn();

  /** Empty unless it is an add or a modify. */
  default List<Mod> mods() {
    return List.of();
  }

  /** The IDs of the entries that it undeletes. */
  default List<Long> returning() {
    return this instanceof Undelete undelete ? List.of(undelete.id()) : List.of();
  }

  default boolean deletes() {
    return this instanceof Delete;
  }

  /**
   * The mods include the naming values, whether or not the client gave them.
   *
   * @param original null unless it adds a copy of an entry, which no LDAP request can
   */
  record Add(Dn dn, List<Mod> mods, @Nullable Original original) implements ParsedWrite {
    public Add(Dn dn, List<Mod> mods) {
      this(dn, mods, null);
    }
  }

  /**
   * The entry of which an add is a copy.
   *
   * @param id the key that it had in this cluster, or {@link EntryId#NONE}
   * @param isRecent it is too young to have been purged, so a server without it has yet to get it
   */
  record Original(UUID uuid, long id, boolean isRecent) {}

  record Modify(Dn dn, List<Mod> mods) implements ParsedWrite {}

  record Delete(Dn dn) implements ParsedWrite {}

  record Rename(Dn dn, Dn newDn, boolean deleteOldRdn) implements ParsedWrite {}

  /**
   * No LDAP request asks for it.
   *
   * @param id tells apart the tombstones of one name
   * @param numbers a uidNumber or gidNumber, or no value, to have instead of the tombstone's
   * @param mayMove whether {@code dn} may differ from the name that the entry was deleted under
   */
  record Undelete(Dn dn, long id, Map<Attr, List<byte[]>> numbers, boolean mayMove)
      implements ParsedWrite {
    public Undelete(Dn dn, long id) {
      this(dn, id, Map.of(), false);
    }
  }

  /**
   * One change of several entries, of which only the result is checked. No LDAP request asks for
   * it.
   */
  record Joint(List<JointPart> parts) implements ParsedWrite {
    @Override
    public Dn dn() {
      return parts.getFirst().dn();
    }

    @Override
    public List<Long> returning() {
      return parts.stream()
          .filter(part -> part.fate() == JointPart.Fate.RETURNS)
          .map(JointPart::id)
          .toList();
    }

    @Override
    public boolean deletes() {
      return parts.stream().anyMatch(part -> part.fate() == JointPart.Fate.GOES);
    }
  }

  /** A joint write of only uidNumber or gidNumber. */
  record Renumber(Attr attr, List<Move> moves) implements ParsedWrite {
    /** An entry's new number. It goes by the key, and the name is for people. */
    public record Move(long id, Dn dn, byte[] to) {}

    @Override
    public Dn dn() {
      return moves.getFirst().dn();
    }

    public Joint asJoint() {
      return new Joint(
          moves.stream()
              .map(move ->
                  JointPart.editing(
                      move.id, move.dn, List.of(new Mod(Mod.Kind.REPLACE, attr, List.of(move.to)))))
              .toList());
    }
  }

  static Add add(String name, List<Attribute> attributes, Schema schema) throws LDAPException {
    Dn dn = target(name, ResultCode.ENTRY_ALREADY_EXISTS);
    return new Add(dn, values(attributes, dn.rdn(), schema));
  }

  static Modify modify(String name, List<Modification> modifications, Schema schema)
      throws LDAPException {
    Dn dn = target(name, ResultCode.UNWILLING_TO_PERFORM);
    List<Mod> mods = new ArrayList<>(modifications.size());
    for (Modification modification : modifications) {
      mods.add(Mod.parse(modification, schema));
    }
    return new Modify(dn, mods);
  }

  static Delete delete(String name) throws LDAPException {
    return new Delete(target(name, ResultCode.UNWILLING_TO_PERFORM));
  }

  static Rename rename(
      String name, String newRdn, boolean deleteOldRdn, @Nullable String newSuperior)
      throws LDAPException {
    Dn dn = target(name, ResultCode.UNWILLING_TO_PERFORM);
    Dn parent = newSuperior == null ? dn.parent() : Dn.parse(newSuperior);
    return new Rename(dn, parent.child(Rdn.parse(newRdn)), deleteOldRdn);
  }

  static ParsedWrite of(LDIFChangeRecord change, Schema schema) throws LDAPException {
    String name = change.getDN();
    return switch (change) {
      case LDIFAddChangeRecord add -> add(name, List.of(add.getAttributes()), schema);
      case LDIFModifyChangeRecord modify ->
          modify(name, List.of(modify.getModifications()), schema);
      case LDIFModifyDNChangeRecord move ->
          rename(name, move.getNewRDN(), move.deleteOldRDN(), move.getNewSuperiorDN());
      default -> delete(name);
    };
  }

  private static Dn target(String name, ResultCode ifRoot) throws LDAPException {
    Dn dn = Dn.parse(name);
    if (dn.isRoot()) {
      throw Refusal.of(ifRoot, "the root DSE cannot be written");
    }
    return dn;
  }

  private static List<Mod> values(List<Attribute> attributes, Rdn rdn, Schema schema)
      throws LDAPException {
    if (attributes.isEmpty()) {
      throw Refusal.of(ResultCode.PROTOCOL_ERROR, "no attributes provided");
    }
    Map<Attr, Mod> mods = new LinkedHashMap<>();
    for (var given : attributes) {
      Attr attr = schema.attr(given.getName());
      Mod mod = Mod.checked(Mod.Kind.ADD, attr, Arrays.asList(given.getValueByteArrays()), schema);
      if (mods.put(attr, mod) != null) {
        throw Refusal.of(
            ResultCode.ATTRIBUTE_OR_VALUE_EXISTS,
            "attribute '" + attr + "' provided more than once");
      }
    }
    for (Mod naming : RdnRules.values(Mod.Kind.ADD, rdn, schema)) {
      Mod given = mods.get(naming.attr());
      byte[] value = naming.values().getFirst();
      if (given == null) {
        mods.put(naming.attr(), naming);
      } else if (ValueList.indexOf(naming.attr(), given.values(), value) < 0) {
        if (naming.attr().type().singleValued()) {
          throw Refusal.of(
              ResultCode.NAMING_VIOLATION,
              "the value of naming attribute '" + naming.attr() + "' conflicts with the entry's");
        }
        List<byte[]> values = new ArrayList<>(given.values());
        values.add(value);
        mods.put(naming.attr(), new Mod(Mod.Kind.ADD, naming.attr(), values));
      }
    }
    return new ArrayList<>(mods.values());
  }
}
