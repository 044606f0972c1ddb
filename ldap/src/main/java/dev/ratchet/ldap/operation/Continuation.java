package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.ListWindow;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.ldap.results.PagedSearches;
import dev.ratchet.ldap.results.PagedSearches.Page;
import dev.ratchet.ldap.results.ServerSideSort;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a search goes on from one request to the next: in pages, in the windows of a virtual list, or
 * not at all.
 *
 * @param fingerprint what a later request must have too, if it is to go on with this one's matches
 */
record Continuation(@Nullable Page page, @Nullable ListWindow window, int fingerprint) {
  static final Continuation NONE = new Continuation(null, null, 0);

  static Continuation of(LdapRequest request, Query query, Caller caller) throws LDAPException {
    Page page =
        request.control(RequestControl.PAGING) instanceof LdapRequest.Given control
            ? Page.read(control.value())
            : null;
    if (!(request.control(RequestControl.VIRTUAL_LIST) instanceof LdapRequest.Given list)) {
      return page == null ? NONE : new Continuation(page, null, query.fingerprint());
    }
    // A list's count and order hold only for one sort, and for what one caller sees.
    LdapRequest.Given sort = request.control(RequestControl.SORT);
    return new Continuation(
        page,
        new ListWindow(list.value()),
        Objects.hash(
            query.fingerprint(), sort == null ? 0 : Arrays.hashCode(sort.value()), caller.id()));
  }

  boolean isPaged() {
    return page != null;
  }

  boolean isList() {
    return window != null;
  }

  /** The most entries that this request asks for. */
  int pageSize() {
    return page == null ? Integer.MAX_VALUE : page.size();
  }

  /** The matches that an earlier request has left for this one, or null if it begins anew. */
  @Nullable Matches resume(ClientSession session, ReadAccess access) throws LDAPException {
    Matches matches = null;
    if (window == null && page != null && page.cookie().length > 0) {
      matches = session.pagedSearches().resume(page.cookie(), fingerprint);
    } else if (window != null
        && page == null
        && session.pagedSearches().take(window.context, fingerprint) instanceof Matches list
        && list.scroll(window, session.run().directory, access)) {
      matches = list;
    }
    if (matches != null) {
      matches.access = access;
    }
    return matches;
  }

  /** Makes new, unsorted matches a virtual list, if one is asked for. */
  void begin(Matches matches, Entry base, @Nullable ServerSideSort sorter) throws LDAPException {
    if (window == null) {
      return;
    } else if (sorter == null) {
      throw window.refuse(ResultCode.SORT_CONTROL_MISSING, "a virtual list view needs a sort");
    } else if (page != null) {
      throw window.refuse(ResultCode.UNWILLING_TO_PERFORM, "a virtual list view takes no paging");
    }
    matches.list(base, sorter, window);
  }

  /** Keeps the matches for the next request, and puts their cookie into the reply. */
  void suspend(
      PagedSearches parked, @Nullable Matches matches, boolean pageIsFull, LdapReply reply) {
    if (window != null) {
      byte[] context =
          matches != null && reply.code.equals(ResultCode.SUCCESS)
              ? parked.park(fingerprint, matches)
              : PagedSearches.NO_COOKIE;
      reply.withControl(ListWindow.RESPONSE_OID, window.response(reply.code, context));
    }
    if (page != null) {
      byte[] cookie =
          pageIsFull
              ? parked.park(fingerprint, Objects.requireNonNull(matches))
              : PagedSearches.NO_COOKIE;
      reply.withControl(RequestControl.PAGING.oid, new Page(0, cookie).encode());
    }
  }
}
