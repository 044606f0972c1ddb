package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import java.util.Optional;
import java.util.function.Function;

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
    return Filters.assertion(request) == null
        ? access.start(dn)
        : read(directory, dn, request, access, entry -> entry);
  }

  /** Tests the request's assertion and does the work, which may be repeated, at one moment. */
  static <T> T read(
      Directory directory, Dn dn, LdapRequest request, ReadAccess access, Function<Entry, T> work)
      throws LDAPException {
    var given = Filters.assertion(request);
    Filter assertion =
        given == null ? Filter.Constant.TRUE : Filter.compile(given, directory.schema());
    Function<Entry, Optional<T>> ifAsserted =
        entry -> {
          access.trail().tests(assertion, entry, false);
          return assertion.matches(
                  access.asSeen(entry),
                  type -> access.entry(entry) && access.attribute(entry, type))
              ? Optional.of(work.apply(entry))
              : Optional.empty();
        };
    while (true) {
      if (access.start(dn).atOneMoment(ifAsserted) instanceof Optional<T> result) {
        return result.orElseThrow(
            () -> new LDAPException(ResultCode.ASSERTION_FAILED, "the assertion does not hold"));
      }
    }
  }
}
