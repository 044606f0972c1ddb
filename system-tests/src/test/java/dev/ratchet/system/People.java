package dev.ratchet.system;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** LDIF for users right under {@link Cluster#BASE}. */
final class People {
  private People() {}

  static String dn(String uid) {
    return "uid=" + uid + "," + Cluster.BASE;
  }

  /** A POSIX user who leaves the uidNumber to the server. */
  static String add(String uid) {
    return """
    dn: %s
    objectClass: inetOrgPerson
    objectClass: posixAccount
    uid: %2$s
    cn: %2$s
    sn: %2$s
    gidNumber: 100
    homeDirectory: /home/%2$s

    """
        .formatted(dn(uid), uid);
  }

  static String add(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> add(prefix + i)).collect(Collectors.joining());
  }

  static String replace(String uid, String attribute, String value) {
    return "dn: %s\nchangetype: modify\nreplace: %2$s\n%2$s: %3$s\n\n"
        .formatted(dn(uid), attribute, value);
  }

  static String delete(String uid) {
    return "dn: " + dn(uid) + "\nchangetype: delete\n\n";
  }
}
