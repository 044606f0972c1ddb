package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import dev.ratchet.reconcile.follow.SyncSearch.News;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gets by plain searches what a server without content synchronization does not send. */
final class ListedNews {
  private static final int PAGE_ENTRIES = 500;
  static final Control SHOW_DELETED = new Control("1.2.840.113556.1.4.417");

  private final LDAPConnection connection;
  private final String base;
  private final Consumer<News> news;
  private long polledUsn;

  ListedNews(LDAPConnection connection, String base, Consumer<News> news) {
    this.connection = connection;
    this.base = base;
    this.news = news;
  }

  /** Before the listing of Active Directory. Without its tombstones, a leaver would stay. */
  void beginPolls() throws LDAPException {
    polledUsn = highestUsn();
    SearchRequest bin =
        new SearchRequest("CN=Deleted Objects," + base, SearchScope.BASE, "(objectClass=*)", "1.1");
    bin.addControl(SHOW_DELETED);
    if (connection.searchForEntry(bin) == null) {
      throw new LDAPException(
          ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
          "the account cannot read CN=Deleted Objects, and so would miss every delete");
    }
  }

  void list() throws LDAPException {
    everything((uuid, entry) -> news.accept(new News.Stored(uuid, entry)));
    news.accept(new News.Refreshed());
  }

  void relist() throws LDAPException {
    Map<UUID, Relistings.Version> versions = new LinkedHashMap<>();
    everything((uuid, entry) -> versions.put(uuid, Relistings.Version.of(entry)));
    news.accept(new News.Relisted(versions));
  }

  private void everything(BiConsumer<UUID, SearchResultEntry> found) throws LDAPException {
    search(
        new SearchRequest(base, SearchScope.SUB, "(objectClass=*)", OldEntries.EVERYTHING), found);
  }

  /** Names each entry of Active Directory that has changed since the last poll began. */
  void poll() throws LDAPException {
    long highest = highestUsn();
    if (highest < polledUsn) {
      throw new LDAPException(
          ResultCode.OTHER, "its highestCommittedUSN has fallen, as after a revert");
    }
    SearchRequest changed =
        new SearchRequest(
            base,
            SearchScope.SUB,
            "(uSNChanged>=" + (polledUsn + 1) + ")",
            "objectGUID",
            "isDeleted");
    changed.addControl(SHOW_DELETED);
    search(
        changed,
        (uuid, entry) ->
            news.accept(
                entry.hasAttributeValue("isDeleted", "TRUE")
                    ? new News.Deleted(uuid)
                    : new News.Changed(uuid)));
    polledUsn = highest;
  }

  private long highestUsn() throws LDAPException {
    return connection
        .getEntry("", "highestCommittedUSN")
        .getAttributeValueAsLong("highestCommittedUSN");
  }

  private void search(SearchRequest request, BiConsumer<UUID, SearchResultEntry> found)
      throws LDAPException {
    for (var page = new SimplePagedResultsControl(PAGE_ENTRIES); page != null; ) {
      request.replaceControl(page);
      SearchResult result = connection.search(request);
      for (SearchResultEntry entry : result.getSearchEntries()) {
        found.accept(OldEntries.uuidOf(entry), entry);
      }
      SimplePagedResultsControl rest = SimplePagedResultsControl.get(result);
      page =
          rest != null && rest.moreResultsToReturn()
              ? new SimplePagedResultsControl(PAGE_ENTRIES, rest.getCookie())
              : null;
    }
  }
}
