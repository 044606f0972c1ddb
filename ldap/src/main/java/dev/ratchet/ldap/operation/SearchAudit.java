package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.search.SearchShape;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.ldap.results.ServerSideSort;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadTrail;
import org.jspecify.annotations.Nullable;

/**
 * When a search's {@link ReadTrail} becomes a line: once for each page, however that ends, and for
 * each batch of a feed that persists.
 */
final class SearchAudit {
  final ReadTrail trail;
  private final LdapRequest request;
  private final Query query;
  private volatile Filter filter = Filter.Constant.UNDEFINED;
  private boolean begun;

  SearchAudit(ReadTrail trail, LdapRequest request, Query query) {
    this.trail = trail;
    this.request = request;
    this.query = query;
  }

  void asks(Filter given, Entry base, @Nullable ServerSideSort sorter) {
    filter = given;
    boolean below = query.scope() != Scope.BASE;
    trail.tests(given, base, below);
    if (sorter != null) {
      sorter.types().forEach(type -> trail.tests(type, base, below));
    }
  }

  /** For a search whose filter tests no entry of the directory. */
  void asks(Filter given) {
    filter = given;
  }

  void continues(Matches earlier) {
    filter = earlier.filter();
    trail.continues(earlier.trail);
  }

  /** Some entries are about to leave, and more may follow. */
  void goesOn() {
    if (!begun && trail.owesLine()) {
      begun = true;
      trail.reportBeginning(base(), SearchShape.textOf(filter));
      request.audited = true;
    }
  }

  void ends(ResultCode result) {
    if (trail.owesLine() && trail.report("search", base(), result, SearchShape.textOf(filter))) {
      request.audited = true;
    }
  }

  private String base() {
    BerReader base = query.base();
    return new String(base.array(), base.position(), base.remaining(), UTF_8);
  }
}
