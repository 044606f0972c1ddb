package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Name;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The rules that tie an entry's RDN to its attributes. */
public final class RdnRules {
  /** Moves on two servers can add up to more, so deeper names can still be read and imported. */
  public static final int MAX_LEVELS = 128;

  private static final int MAX_SPELLINGS = 256;

  private RdnRules() {}

  public static void checkLevels(Dn dn) throws Refusal {
    if (dn.size() > MAX_LEVELS) {
      throw Refusal.of(
          ResultCode.INVALID_DN_SYNTAX, "a name may have at most " + MAX_LEVELS + " levels");
    }
  }

  /** One mod for each value of the RDN. Values that are added must be fit to name an entry. */
  public static List<Mod> values(Mod.Kind kind, Rdn rdn, Schema schema) throws LDAPException {
    List<Mod> mods = new ArrayList<>(1);
    for (Rdn.Ava ava : rdn.avas()) {
      AttributeType type = schema.type(ava.type().name());
      if (kind == Mod.Kind.ADD) {
        check(type, ava.value());
      }
      mods.add(new Mod(kind, type.attr(), List.of(ava.value())));
    }
    return mods;
  }

  /**
   * The RDN under every name and OID of the site's own attributes. A name's normal form knows only
   * the built-in ones, and so tells these apart.
   */
  public static List<Rdn> spellings(Rdn rdn, Schema schema) throws Refusal {
    if (rdn.avas().stream().allMatch(ava -> ava.type().known())) {
      return List.of(rdn);
    }
    List<String> texts = List.of("");
    for (String part : rdn.toString().split("\\+", -1)) {
      int equals = part.indexOf('=');
      AttributeType type = schema.type(part.substring(0, equals));
      Set<String> names = new LinkedHashSet<>(List.of(part.substring(0, equals)));
      if (type.known() && type.id() < 0) {
        names.addAll(type.names());
        names.add(type.oid());
      }
      texts =
          texts.stream()
              .flatMap(
                  text -> names.stream().map(name -> text + "+" + name + part.substring(equals)))
              .toList();
      if (texts.size() > MAX_SPELLINGS) {
        throw Refusal.of(
            ResultCode.NAMING_VIOLATION, "an RDN has too many of the site's own attributes");
      }
    }
    return texts.stream().map(text -> Rdn.of(text.substring(1))).toList();
  }

  /** What a DN at or below {@code from} becomes when that entry is renamed. */
  public static Dn moved(Dn dn, Dn from, Dn to) {
    return dn.size() == from.size() ? to : moved(dn.parent(), from, to).child(dn.rdn());
  }

  public static Name of(long parent, Rdn rdn) {
    return new Name(parent, rdn.toString(), rdn.normalized());
  }

  private static void check(AttributeType type, byte[] value) throws Refusal {
    if (!type.known() || !type.syntax().accepts(value)) {
      throw Refusal.of(
          ResultCode.INVALID_DN_SYNTAX, "invalid DN: bad naming attribute '" + type + "'");
    }
    // Anyone who sees an entry sees its name, so a password cannot be part of one.
    if (type.operational()
        || !type.userModifiable()
        || type.equality() == null
        || type.equals(Types.USER_PASSWORD)) {
      throw Refusal.of(ResultCode.NAMING_VIOLATION, "'" + type + "' cannot name an entry");
    }
  }
}
