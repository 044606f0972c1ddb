package dev.ratchet.security;

import dev.ratchet.directory.Entry;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.schema.AttributeType;
import java.util.Set;

/**
 * What one caller may read. Ordinary attributes of ordinary entries need no look-up at all; the
 * caller's roles are consulted only for secrets, the configuration and limits.
 */
public final class ReadAccess {
  /** userPassword, and what other servers keep beside it and an import may bring. */
  private static final Set<String> SECRETS =
      Set.of(
          "userpassword",
          "authpassword",
          "pwdhistory",
          "passwordhistory",
          "userpkcs12",
          "sambantpassword",
          "sambalmpassword",
          "sambapasswordhistory",
          "sambacleartextpassword",
          "ntpassword",
          "lmpassword",
          "ipanthash",
          "unicodepwd",
          "krbprincipalkey",
          "krbpwdhistory",
          "krbmkey",
          "krb5key",
          "oathsecret",
          "ipatokenotpkey",
          "radiustunnelpassword",
          "nissecretkey",
          "nsds5replicacredentials");

  private final Caller caller;
  private final Configuration configuration;

  ReadAccess(Caller caller, Configuration configuration) {
    this.caller = caller;
    this.configuration = configuration;
  }

  public boolean entry(Entry entry) {
    if (caller.root()) {
      return true;
    }
    return !caller.isAnonymous()
        && !caller.mustChangePassword()
        && (entry.isWithin(EntryId.BASE) || configuration.grants(caller).has(Role.ADMINISTRATOR));
  }

  /** For an entry that passed {@link #entry}. It governs filters, compares and sorting too. */
  public boolean attribute(Entry entry, AttributeType type) {
    if (caller.root() || !secret(type)) {
      return true;
    }
    Grants grants = configuration.grants(caller);
    return grants.has(Role.ADMINISTRATOR)
        || (grants.has(Role.PASSWORD_READER)
            && grants.has(Role.PASSWORD_READER, entry.dn())
            && !configuration.privileged(entry));
  }

  /** Whether the server's size and time limits are lifted. */
  public boolean unlimited() {
    Grants grants = configuration.grants(caller);
    return grants.has(Role.ADMINISTRATOR) || grants.serviceAccount();
  }

  /** Whether only administrators and password readers see the attribute. */
  public static boolean secret(AttributeType type) {
    for (AttributeType next = type; next != null; next = next.supertype()) {
      if (SECRETS.contains(next.key())) {
        return true;
      }
    }
    return false;
  }
}
