package dev.ratchet.bench.speed;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Searches on one connection as clients do: up to a limit, in pages, or sorted. */
record Searcher(LDAPConnection connection) {
  static final Control BY_UID =
      new ServerSideSortRequestControl(true, new SortKey("uid", "caseIgnoreOrderingMatch", false));

  private static final int PAGE = 1_000;

  /** Reaching a size limit that the request set is no failure. */
  List<SearchResultEntry> search(SearchRequest request) throws LDAPSearchException {
    try {
      return connection.search(request).getSearchEntries();
    } catch (LDAPSearchException e) {
      if (request.getSizeLimit() == 0
          || !e.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
        throw e;
      }
      return e.getSearchEntries();
    }
  }

  void inPages(SearchRequest request, Consumer<SearchResultEntry> each) throws LDAPException {
    ASN1OctetString cookie = new ASN1OctetString();
    do {
      cookie = page(request, PAGE, cookie, each);
    } while (cookie.getValueLength() > 0);
  }

  /** Gives up the other pages. */
  List<SearchResultEntry> firstPage(SearchRequest request, int size) throws LDAPException {
    List<SearchResultEntry> found = new ArrayList<>();
    ASN1OctetString cookie = page(request, size, new ASN1OctetString(), found::add);
    if (cookie.getValueLength() > 0) {
      page(request, 0, cookie, found::add);
    }
    return found;
  }

  private ASN1OctetString page(
      SearchRequest request, int size, ASN1OctetString cookie, Consumer<SearchResultEntry> each)
      throws LDAPException {
    SearchRequest paged = request.duplicate();
    paged.addControl(new SimplePagedResultsControl(size, cookie, true));
    SearchResult page = connection.search(paged);
    page.getSearchEntries().forEach(each);
    return SimplePagedResultsControl.get(page) instanceof SimplePagedResultsControl next
        ? next.getCookie()
        : new ASN1OctetString();
  }

  boolean sorts() throws LDAPException {
    return connection.getRootDSE().supportsControl(BY_UID.getOID());
  }

  static boolean inUidOrder(List<SearchResultEntry> found) {
    return IntStream.range(1, found.size())
        .allMatch(i -> uid(found.get(i - 1)).compareTo(uid(found.get(i))) < 0);
  }

  static String uid(SearchResultEntry entry) {
    return Objects.requireNonNull(entry.getAttributeValue("uid"));
  }
}
