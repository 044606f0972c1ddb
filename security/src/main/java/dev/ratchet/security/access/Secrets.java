package dev.ratchet.security.access;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import java.util.Locale;
import java.util.Set;

/** The attributes that only administrators and password readers see, whatever a read rule says. */
final class Secrets {
  /** userPassword, and what other servers keep beside it and an import may bring. */
  private static final Set<String> KEYS =
      Set.of(
          """
          userpassword authpassword pwdhistory passwordhistory userpkcs12 sambantpassword \
          sambalmpassword sambapasswordhistory sambacleartextpassword ntpassword lmpassword \
          ipanthash unicodepwd krbprincipalkey krbpwdhistory krbmkey krb5key oathsecret \
          ipatokenotpkey radiustunnelpassword nissecretkey nsds5replicacredentials \
          supplementalcredentials dbcspwd ntpwdhistory lmpwdhistory unixuserpassword \
          mssfu30password ms-mcs-admpwd mslaps-password mslaps-encryptedpassword \
          msds-managedpassword msfve-recoverypassword trustauthincoming trustauthoutgoing \
          ipanttrustauthincoming ipanttrustauthoutgoing ipatokenradiussecret ipaprivatekey \
          ipasecretkey krbextradata nssymmetrickey ds-cfg-symmetric-key ds-pta-cached-password oathtokenpin olcrootpw \
          ds-auth-totp-shared-secret unhashed#user#password ratchetpasswordtime ratchetkerberosstash \
          ratchetsourcekey ratchetkeytab ratchetchangelogcut\
          """
              .split(" ", 0));

  /** What a RADIUS server and a KDC need. */
  private static final Set<String> SERVICE_KEYS =
      Set.of("sambantpassword", "ipanthash", "krbprincipalkey", "krbextradata");

  private Secrets() {}

  static boolean isServiceKey(AttributeType type) {
    return SERVICE_KEYS.contains(type.key());
  }

  /** It gives the password away to anyone who can guess at speed. Kerberos keys are encrypted. */
  static boolean isNtHash(AttributeType type) {
    return type.key().equals("sambantpassword") || type.key().equals("ipanthash");
  }

  /**
   * A KDC disables the principal that holds its master key, and cannot start without reading it.
   */
  static boolean isMasterPrincipal(Entry entry) {
    return entry.dn().rdn().normalized().startsWith("krbprincipalname=k/m@");
  }

  static boolean include(AttributeType type) {
    for (AttributeType next = type; next != null; next = next.supertype()) {
      if (KEYS.contains(next.key()) || (next.id() < 0 && hasListedAlias(next))) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasListedAlias(AttributeType type) {
    return type.names().stream()
        .skip(1)
        .map(name -> name.toLowerCase(Locale.ROOT))
        .anyMatch(KEYS::contains);
  }
}
