package dev.ratchet.security.password;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import javax.security.auth.kerberos.KerberosKey;
import javax.security.auth.kerberos.KerberosPrincipal;
import org.apache.kerby.kerberos.kerb.keytab.Keytab;
import org.apache.kerby.kerberos.kerb.keytab.KeytabEntry;

/** Reads a keytab that is kept in an entry. The JDK reads only files. */
public final class ServiceKeytab {
  /** Those of RFC 3962 and RFC 8009. Older ones are weak, and let the server choose no key. */
  private static final Set<Integer> AES_TYPES = Set.of(17, 18, 19, 20);

  private ServiceKeytab() {}

  /** The AES keys of the principals ldap/HOST. */
  public static List<KerberosKey> keysIn(byte[] file) {
    return entries(file).stream()
        .filter(entry ->
            entry.getPrincipal().getName().matches("ldap/[^@]+@[^@/:]+")
                && AES_TYPES.contains(entry.getKey().getKeyType().getValue()))
        .map(entry ->
            new KerberosKey(
                new KerberosPrincipal(entry.getPrincipal().getName()),
                entry.getKey().getKeyData(),
                entry.getKey().getKeyType().getValue(),
                entry.getKvno()))
        .toList();
  }

  /** Empty if the file is malformed. */
  static List<KeytabEntry> entries(byte[] file) {
    try {
      Keytab keytab = Keytab.loadKeytab(new ByteArrayInputStream(file));
      return keytab.getPrincipals().stream()
          .flatMap(principal -> keytab.getKeytabEntries(principal).stream())
          .toList();
    } catch (IOException | RuntimeException malformed) {
      return List.of();
    }
  }
}
