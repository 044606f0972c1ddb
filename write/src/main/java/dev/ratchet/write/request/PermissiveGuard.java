package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;

/** A guard under no access rule, which allows whatever it does not override. */
public interface PermissiveGuard extends WriteGuard {
  @Override
  default void allow(Entry target) throws LDAPException {}

  @Override
  default boolean readable(Entry entry, AttributeType type) {
    return true;
  }
}
