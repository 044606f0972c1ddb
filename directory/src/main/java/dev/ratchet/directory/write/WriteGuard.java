package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Entry;
import dev.ratchet.schema.AttributeType;

/** The caller's rights, asked about the very entries that a write will change. */
public interface WriteGuard {
  /**
   * Throws if the entry may not be modified, renamed or deleted as asked. It is called for each
   * entry of a tree delete, and never on the replica's thread.
   */
  void allow(Entry target) throws LDAPException;

  /** Whether an assertion may test the attribute. It may be called on the replica's thread. */
  boolean readable(AttributeType type);
}
