package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.DeletedEntries;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.EntryId;
import java.util.Objects;

/** Begins a search that has the show-deleted control. */
final class ShowDeleted {
  private ShowDeleted() {}

  /** False if the control cannot be served, and is not critical. */
  static boolean applies(ServingRun run, LdapRequest request, ReadAccess access)
      throws LDAPException {
    access.renew();
    LDAPException refusal = null;
    if (!access.followsChanges()) {
      refusal = DeletedEntries.needsRole();
    } else if (run.relay() != null
        || request.has(RequestControl.SORT)
        || request.has(RequestControl.VIRTUAL_LIST)) {
      refusal =
          new LDAPException(
              ResultCode.UNAVAILABLE_CRITICAL_EXTENSION,
              "only a full server shows deleted entries, and it does not sort them");
    }
    if (refusal != null
        && Objects.requireNonNull(request.control(RequestControl.SHOW_DELETED)).critical()) {
      throw refusal;
    }
    return refusal == null;
  }

  static Matches open(
      ServingRun run,
      LdapRequest request,
      Dn dn,
      Scope scope,
      Filter filter,
      ReadAccess access,
      SearchAudit audit)
      throws LDAPException {
    Directory directory = run.directory;
    Entry deletedBase =
        directory.get(dn) == null ? DeletedEntries.named(directory, dn, access) : null;
    boolean isDeleted = deletedBase != null;
    Entry base =
        isDeleted
            ? Objects.requireNonNull(directory.get(EntryId.BASE))
            : TargetEntry.target(directory, dn, request, access);
    audit.asks(filter, base, null);
    if (isDeleted) {
      audit.trail.tests(filter, base, true);
    }
    Matches found = new Matches(directory, base, scope, filter, access, null, false);
    found.addDeleted(
        new DeletedEntries(directory, Objects.requireNonNullElse(deletedBase, base), scope),
        isDeleted);
    found.filterBytes = request.size();
    return found;
  }
}
