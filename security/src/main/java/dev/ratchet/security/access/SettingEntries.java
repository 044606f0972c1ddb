package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.write.FirstUse;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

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

  /** A change that unsets it, for a disk that no server is using. Empty if it is not set. */
  public static Optional<Change> unsetting(
      String key, Directory directory, RunId origin, long usn, long timeMillis) {
    if (value(key, directory).isEmpty()) {
      return Optional.empty();
    }
    Entry entry = Objects.requireNonNull(directory.get(dn(key)));
    long version = Objects.requireNonNull(entry.state().attribute(VALUE.name())).version() + 1;
    Op unset = new Op.Modify(entry.id(), List.of(new Edit.Replace(VALUE.name(), List.of())));
    return Optional.of(
        new Change(
            new Stamp(version, timeMillis, origin, usn), 0, false, Payload.encode(List.of(unset))));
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
