package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.access.ReadAccess;
import org.jspecify.annotations.Nullable;

/** Gives a search's matches in another order than its cursor finds them. */
interface Ordering {
  boolean done();

  /** See {@link Matches#next}. */
  @Nullable Entry next(ReadAccess access) throws LDAPException;

  long heldBytes();
}
