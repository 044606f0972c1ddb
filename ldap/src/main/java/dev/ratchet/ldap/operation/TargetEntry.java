package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.ReadAccess;

/** Finds the entry that a search or a compare names. */
final class TargetEntry {
  private TargetEntry() {}

  /** Brings the entry, if there is one, into the cache. */
  static void fetch(Directory directory, String name) {
    if (Dn.parseOrNull(name) instanceof Dn dn) {
      var _ = directory.getAgain(dn);
    }
  }

  static Entry target(Directory directory, Dn dn, LdapRequest request, ReadAccess access)
      throws LDAPException {
    Entry entry = access.start(dn);
    var assertion = Filters.assertion(request);
    if (assertion != null
        && !Filter.compile(assertion, directory.schema())
            .matches(
                access.asSeen(entry),
                type -> access.entry(entry) && access.attribute(entry, type))) {
      throw new LDAPException(ResultCode.ASSERTION_FAILED, "the assertion does not hold");
    }
    return entry;
  }
}
