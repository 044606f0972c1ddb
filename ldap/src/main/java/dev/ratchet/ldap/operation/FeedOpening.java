package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.feed.Feed;
import dev.ratchet.ldap.feed.FeedCookie;
import dev.ratchet.ldap.feed.FeedView;
import dev.ratchet.ldap.feed.FeedWriter;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.results.Selection;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import java.util.List;
import java.util.Objects;

/** Makes the feed that a search with the synchronization control (RFC 4533) asks for. */
final class FeedOpening {
  private static final List<RequestControl> REFUSED =
      List.of(
          RequestControl.PAGING,
          RequestControl.SORT,
          RequestControl.VIRTUAL_LIST,
          RequestControl.DEREFERENCE,
          RequestControl.SHOW_DELETED);

  private final ServingRun run;
  private final LdapRequest request;
  private final Query query;
  private final Schema schema;
  private final Dn baseDn;
  private final Selection selection;
  private final int fingerprint;

  /** Throws if the request can have no feed. The query's filter must not have been read yet. */
  FeedOpening(ServingRun run, LdapRequest request, Query query, Schema schema)
      throws LDAPException {
    this.run = run;
    this.request = request;
    this.query = query;
    this.schema = schema;
    if (run.relay() != null) {
      throw new LDAPException(
          ResultCode.UNWILLING_TO_PERFORM, "a read-only server gives no feed; ask a full server");
    }
    baseDn = query.baseDn();
    if (REFUSED.stream().anyMatch(request::has) || !baseDn.isWithin(run.directory.base())) {
      throw new LDAPException(
          ResultCode.UNWILLING_TO_PERFORM,
          "synchronization takes no paging, sorting, dereferencing or deleted entries, and covers only "
              + run.directory.base());
    }
    selection = Selection.of(query.attributes(), schema).onlyByName(FeedView.ONLY_BY_NAME);
    fingerprint = Objects.hash(query.fingerprint(), selection.fingerprint(), query.typesOnly());
  }

  Feed open(
      Feed.Asked asked, com.unboundid.ldap.sdk.Filter filter, ReadAccess access, SearchAudit audit)
      throws LDAPException {
    EntryWriter entries = new EntryWriter(selection, query.typesOnly(), access);
    Entry base = TargetEntry.target(run.directory, baseDn, request, access);
    Filter compiled = Filter.compile(filter, schema);
    audit.asks(compiled, base, null);
    FeedView view =
        new FeedView(run.directory, schema, entries, base, query.scope(), compiled, fingerprint);
    int limit = access.unlimited() ? Integer.MAX_VALUE : run.limits.sizeLimit();
    return new Feed(
        run,
        asked,
        view,
        new FeedWriter(request.id, entries, FeedCookie.timeOf(asked.cookie())),
        query.sizeLimit() > 0 ? Math.min(limit, query.sizeLimit()) : limit);
  }
}
