package dev.ratchet.reconcile.follow;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Active Directory shows no password. One that a sign-in has stored here stays until pwdLastSet
 * says that it has changed there, and the next sign-in then asks the old directory again.
 */
final class UnreadablePasswords {
  /** It counts an account's passwords, and is sent only if it is asked for by name. */
  static final String KEY_VERSION = "msDS-KeyVersionNumber";

  private static final Set<String> STORED_WITH_IT =
      Set.of(
          "userpassword", "sambantpassword", "pwdchangedtime", "pwdhistory", "ratchetpasswordtime");

  private UnreadablePasswords() {}

  /** The count is copied only where pwdLastSet tells nothing, as after a forced reset. */
  static boolean needsKeyVersion(com.unboundid.ldap.sdk.Entry old) {
    return old.hasAttributeValue("pwdLastSet", "0");
  }

  static List<Mod> withoutPassword(List<Mod> differences) {
    return differences.stream().filter(mod -> !STORED_WITH_IT.contains(mod.attr().key())).toList();
  }

  static List<Mod> spare(List<Mod> differences, CopiedEntry copy, Entry live) {
    Schema schema = live.schema();
    Attr lastSet = View.PASSWORD_LAST_SET.attr(schema);
    List<Attr> copied = copy.attributeNames();
    if (copied.stream().noneMatch(attr -> attr.view() == View.GUID)
        || copied.contains(Types.USER_PASSWORD.attr())) {
      return differences;
    }
    List<Mod> mods = new ArrayList<>(differences);
    if (differences.stream().noneMatch(mod -> mod.attr().equals(lastSet))) {
      if (!hasOtherKey(copy, live)) {
        mods.removeIf(mod -> mod.attr().type().equals(Types.PWD_RESET) && wasSetHere(live));
        return withoutPassword(mods);
      }
      // A password that goes without this counts as deleted here, and no sign-in would ask again.
      mods.add(new Mod(Mod.Kind.REPLACE, lastSet, copy.values(lastSet)));
    }
    // All go even where none shows, since another server may just have stored the old ones.
    Stream.concat(Stream.of(Types.USER_PASSWORD.attr()), ServiceKeys.ALL.stream().map(schema::attr))
        .filter(secret -> secret.type().known())
        .forEach(secret -> mods.add(new Mod(Mod.Kind.REPLACE, secret, List.of())));
    return mods;
  }

  /** An export has no count. Until one is here, only a reset in the cluster is trusted. */
  private static boolean hasOtherKey(CopiedEntry copy, Entry live) {
    Attr attr = live.schema().attr(KEY_VERSION);
    return copy.values(attr).stream()
        .anyMatch(count ->
            live.first(attr) instanceof byte[] held
                ? !Arrays.equals(held, count)
                : !wasSetHere(live));
  }

  private static boolean wasSetHere(Entry live) {
    return Account.passwordVersion(live) > live.version("pwdLastSet");
  }
}
