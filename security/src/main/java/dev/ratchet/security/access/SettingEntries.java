package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.write.FirstUse;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Caller;
import java.util.List;

/**
 * The entries under cn=config that hold the settings which all servers share, one each. Only a
 * holder of the cluster secret writes them, since they decide what is recorded of an
 * administrator's work.
 */
public final class SettingEntries {
  private static final String PREFIX = "setting:";
  private static final Dn CONFIG = Dn.of("cn=config");
  private static final AttributeType NAME = Schema.standard().type("cn");
  private static final Attr VALUE = Schema.standard().attr("description");

  private SettingEntries() {}

  /** Empty if it is not set. An import can have brought any text. */
  public static String value(String key, Directory directory) {
    return directory.get(dn(key)) instanceof Entry entry
            && entry.first(VALUE) instanceof byte[] value
        ? new String(value, UTF_8)
        : "";
  }

  /**
   * An empty value unsets it. The entry stays, since a delete would beat another site's later
   * value.
   */
  public static ParsedWrite write(String key, String value, Directory directory) {
    List<byte[]> values = value.isEmpty() ? List.of() : List.of(value.getBytes(UTF_8));
    Mod replace = new Mod(Mod.Kind.REPLACE, VALUE, values);
    return directory.get(dn(key)) != null
        ? new ParsedWrite.Modify(dn(key), List.of(replace))
        : FirstUse.add(
            dn(key),
            List.of(
                Mod.replace(Types.OBJECT_CLASS, "applicationProcess"),
                Mod.replace(NAME, PREFIX + key),
                replace),
            directory);
  }

  public static void checkWriter(Caller caller, ParsedWrite update) throws Refusal {
    if (caller.id() != EntryId.NONE
        && (isWithinOne(update.dn())
            || (update instanceof ParsedWrite.Rename(_, Dn to, _) && isWithinOne(to)))) {
      throw Refusal.of(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          "only 'ratchet settings' changes the cluster's settings");
    }
  }

  private static Dn dn(String key) {
    return CONFIG.child(Rdn.of(NAME, PREFIX + key));
  }

  private static boolean isWithinOne(Dn dn) {
    return dn.isWithin(CONFIG)
        && (dn.parent().equals(CONFIG)
            ? NAME.normalize(dn.rdn().avas().getFirst().value()) instanceof byte[] name
                && new String(name, UTF_8).startsWith(PREFIX)
            : isWithinOne(dn.parent()));
  }
}
