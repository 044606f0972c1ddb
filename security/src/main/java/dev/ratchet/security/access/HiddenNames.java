package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.DeletedName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The values that name an entry which a read rule hides from one caller. For that caller they do
 * not exist: no result or filter has them, and no write of theirs removes one.
 */
record HiddenNames(ReadAccess access, Directory directory) {
  /** The entry's own name and the schema's give nothing away. */
  static boolean canBeIn(Attr attr) {
    return attr.type().holdsNames()
        && !attr.type().equals(Types.ENTRY_DN)
        && !attr.type().equals(Types.SUBSCHEMA_SUBENTRY);
  }

  boolean hides(byte[] value) {
    return Dn.parseOrNull(UidValue.nameIn(MemberKind.UNIQUE_MEMBER, value)) instanceof Dn dn
        && hides(dn);
  }

  /** A name without an entry goes by the nearest one above it, so that it looks no different. */
  boolean hides(Dn given) {
    Dn dn = Objects.requireNonNullElse(DeletedName.lastName(given), given);
    if (!dn.isWithin(directory.base())
        || !access.rights().readRules().mayHide(dn, access.rights())) {
      return false;
    }
    Entry named = directory.get(dn);
    Entry nearest = named != null ? named : directory.get(directory.matched(dn));
    return nearest == null
        || !access.entry(nearest)
        || (named == null && access.rights().readRules().hideByDeletedScope(dn, access.rights()));
  }

  List<byte[]> shown(List<byte[]> values) {
    return values.stream().filter(value -> !hides(value)).toList();
  }

  /**
   * The mods, with each replace and each delete of a whole attribute narrowed to the values that
   * the caller sees. It names those one by one, so it cannot undo a concurrent edit of the others.
   */
  List<Mod> sparingHidden(List<Mod> given, Entry target) throws Refusal {
    List<Mod> mods = new ArrayList<>();
    for (Mod mod : given) {
      Attr attr = mod.attr();
      if (!canBeIn(attr)) {
        mods.add(mod);
        continue;
      }
      requireShown(mod);
      List<byte[]> held = endsAll(mod) ? ModifiedValues.after(target, attr, mods) : List.of();
      List<byte[]> shown = shown(held);
      if (shown.size() == held.size() || (attr.type().singleValued() && !mod.values().isEmpty())) {
        mods.add(mod);
      } else if (mod.kind() == Mod.Kind.DELETE && shown.isEmpty()) {
        throw ValueList.noSuchAttribute(attr);
      } else {
        addDifference(Mod.Kind.ADD, attr, mod.values(), shown, mods);
        addDifference(Mod.Kind.DELETE, attr, shown, mod.values(), mods);
      }
    }
    return mods;
  }

  static boolean endsAll(Mod mod) {
    return mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty();
  }

  void requireShown(Mod mod) throws Refusal {
    if (mod.values().stream().anyMatch(this::hides)) {
      throw mod.kind() == Mod.Kind.DELETE
          ? ValueList.noSuchValue(mod.attr())
          : Refusal.of(
              ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
              mod.attr() + " cannot name what is hidden from you");
    }
  }

  private static void addDifference(
      Mod.Kind kind, Attr attr, List<byte[]> values, List<byte[]> less, List<Mod> mods) {
    Set<ByteBuffer> others =
        less.stream().map(value -> ValueList.normal(attr, value)).collect(Collectors.toSet());
    List<byte[]> rest =
        values.stream().filter(value -> !others.contains(ValueList.normal(attr, value))).toList();
    if (!rest.isEmpty()) {
      mods.add(new Mod(kind, attr, rest));
    }
  }
}
