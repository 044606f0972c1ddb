package dev.ratchet.ldap;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.Caller;
import dev.ratchet.security.ReadAccess;

/** Finds the entry that a search or a compare names. */
final class Lookup {
  private Lookup() {}

  /** An entry that the caller may not see is answered exactly like one that does not exist. */
  static Entry target(Directory directory, Dn dn, Request request, Caller caller, ReadAccess access)
      throws LDAPException {
    if (caller.mustChangePassword()) {
      throw new LDAPException(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "the password must be changed first");
    }
    Entry entry = dn.isRoot() ? null : directory.get(dn);
    if (entry == null || !access.entry(entry)) {
      String hint = caller.isAnonymous() ? "anonymous callers see no entries; bind first" : "";
      throw new LDAPException(
          ResultCode.NO_SUCH_OBJECT, hint, matched(directory, dn, access).toString(), null);
    }
    var assertion = Filters.assertion(request);
    if (assertion != null
        && !Filter.compile(assertion, directory.schema())
            .matches(entry, type -> access.attribute(entry, type))) {
      throw new LDAPException(ResultCode.ASSERTION_FAILED, "the assertion does not hold");
    }
    return entry;
  }

  private static Dn matched(Directory directory, Dn missing, ReadAccess access) {
    for (Dn dn = directory.matched(missing); !dn.isRoot(); dn = dn.parent()) {
      Entry entry = directory.get(dn);
      if (entry != null && access.entry(entry)) {
        return entry.dn();
      }
    }
    return Dn.ROOT;
  }
}
