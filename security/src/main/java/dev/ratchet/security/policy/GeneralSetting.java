package dev.ratchet.security.policy;

import dev.ratchet.schema.AttributeType;
import java.util.stream.Stream;

/** An attribute that only the general password policy can have, since it has no stricter value. */
public enum GeneralSetting {
  KERBEROS_STASH("ratchetKerberosStash"),
  KEYTAB("ratchetKeytab"),
  OLD_DIRECTORY("ratchetOldDirectory"),
  OLD_AUTHORITY("ratchetOldAuthority"),
  OLD_PASSWORD_PERIOD("ratchetOldPasswordPeriod"),
  BANNED_PASSWORDS("ratchetBannedPassword");

  final String attribute;

  GeneralSetting(String attribute) {
    this.attribute = attribute;
  }

  static boolean isOne(AttributeType type) {
    return Stream.of(values()).anyMatch(setting -> setting.attribute.equals(type.name()));
  }
}
