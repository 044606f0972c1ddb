package dev.ratchet.reconcile.follow;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.matchingrules.DistinguishedNameMatchingRule;
import com.unboundid.ldap.sdk.AsyncRequestID;
import com.unboundid.ldap.sdk.AsyncSearchResultListener;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.IntermediateResponse;
import com.unboundid.ldap.sdk.IntermediateResponseListener;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncInfoIntermediateResponse;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.ContentSyncState;
import com.unboundid.ldap.sdk.controls.ContentSyncStateControl;
import com.unboundid.ldap.sdk.controls.EntryChangeNotificationControl;
import com.unboundid.ldap.sdk.controls.PersistentSearchChangeType;
import com.unboundid.ldap.sdk.controls.PersistentSearchRequestControl;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All of a server's entries, and then its changes. OpenLDAP sends both by content synchronization
 * (RFC 4533). The others are listed. 389 Directory Server then tells of changes by a persistent
 * search, and Active Directory is polled.
 */
@SuppressWarnings(
    "serial") // The library's listeners are serializable, and this one never is serialized.
public final class SyncSearch
    implements AsyncSearchResultListener, IntermediateResponseListener, AutoCloseable {
  private static final int MAX_WAITING = 1024;
  private static final Duration PROBE_PAUSE = Duration.ofSeconds(2);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  /** What the server has said. */
  public sealed interface News {
    record Stored(UUID uuid, SearchResultEntry entry) implements News {}

    record Changed(UUID uuid) implements News {}

    record Deleted(UUID uuid) implements News {}

    /** OpenLDAP has sent all changes up to the numbers in this text. */
    record Cookie(String text) implements News {}

    /** Every entry has been sent once. */
    record Refreshed() implements News {}

    record Ended(LDAPException cause) implements News {}

    /** The answer to a probe, with OpenLDAP's {@code contextCSN}. It can overtake any news. */
    record Alive(String newest) implements News {}

    /** A listing that began after the last probe. */
    record Relisted(Map<UUID, Relistings.Version> versions) implements News {}
  }

  private final BlockingQueue<News> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
  private final LDAPConnection connection;
  private final Product product;
  private final String base;
  private final ListedNews listed;
  private volatile boolean closed;
  private long heardAt = System.nanoTime();
  private long probedAt = heardAt;
  private final ChangeNumbers told = new ChangeNumbers();
  private ChangeNumbers awaited = new ChangeNumbers();
  private long awaitedSince;
  private final Relistings relistings = new Relistings();
  private final Queue<UUID> relisted = new ArrayDeque<>();
  private long relistedAt = heardAt;
  private boolean refreshed;
  private boolean probing;
  private Duration silence = Duration.ZERO;

  private interface Reading {
    void run() throws LDAPException;
  }

  public SyncSearch(LDAPConnection connection, String base) throws LDAPException {
    this.connection = connection;
    this.base = base;
    product = Product.of(connection);
    listed = new ListedNews(connection, base, this::add);
  }

  public void start() throws LDAPException {
    switch (product) {
      case OPENLDAP ->
          listen(
              new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_AND_PERSIST),
              "(objectClass=*)");
      case DIRECTORY_SERVER_389 ->
          listen(
              new PersistentSearchRequestControl(
                  PersistentSearchChangeType.allChangeTypes(), true, true),
              "(|(objectClass=*)(objectClass=ldapSubEntry))");
      case ACTIVE_DIRECTORY -> listed.beginPolls();
    }
    if (product != Product.OPENLDAP) {
      inBackground(listed::list);
    }
  }

  private void listen(Control control, String filter) throws LDAPException {
    SearchRequest request =
        OldEntries.asStored(new SearchRequest(this, base, SearchScope.SUB, filter, "*", "+"));
    request.addControl(control);
    request.setResponseTimeoutMillis(0);
    request.setIntermediateResponseListener(this);
    var _ = connection.asyncSearch(request);
  }

  private void inBackground(Reading reading) {
    Thread.startVirtualThread(() -> {
      try {
        reading.run();
      } catch (LDAPException e) {
        add(new News.Ended(e));
      }
    });
  }

  private void probe(boolean relist) throws LDAPException {
    if (product == Product.ACTIVE_DIRECTORY) {
      listed.poll();
    } else if (relist) {
      listed.relist();
    }
    add(new News.Alive(contextCsn()));
  }

  /** It stands in the top entry of the database, which may lie above the base. */
  private String contextCsn() throws LDAPException {
    DN top = new DN(base);
    SearchResultEntry root = read("", "namingContexts");
    while (root != null
        && top != null
        && !root.hasAttributeValue(
            "namingContexts", top.toString(), DistinguishedNameMatchingRule.getInstance())) {
      top = top.getParent();
    }
    return read(top == null ? base : top.toString(), "contextCSN")
                instanceof SearchResultEntry entry
            && entry.getAttributeValues("contextCSN") instanceof String[] values
        ? String.join(" ", values)
        : "";
  }

  /** Its answer may wait behind any amount of news. */
  private @Nullable SearchResultEntry read(String dn, String attribute) throws LDAPException {
    SearchRequest request = new SearchRequest(dn, SearchScope.BASE, "(objectClass=*)", attribute);
    request.setResponseTimeoutMillis(0);
    return connection.searchForEntry(request);
  }

  /** Null if nothing comes in that time. Silence proves nothing, so the connection is probed. */
  public @Nullable News next(Duration wait) throws InterruptedException, LDAPException {
    if (!relisted.isEmpty()) {
      return new News.Changed(relisted.remove());
    }
    prove(relistedAt);
    if (!probing && System.nanoTime() - probedAt > PROBE_PAUSE.toNanos()) {
      probing = true;
      probedAt = System.nanoTime();
      boolean unproved = probedAt - heardAt > PROBE_PAUSE.multipliedBy(2).toNanos();
      boolean relist = unproved && refreshed && relistings.isSmall();
      inBackground(() -> probe(relist));
    }
    News news = waiting.poll(wait.toMillis(), TimeUnit.MILLISECONDS);
    silence = news == null ? silence.plus(wait) : Duration.ZERO;
    if (silence.compareTo(LONGEST_SILENCE) > 0) {
      throw new LDAPException(ResultCode.TIMEOUT, "the connection has gone silent");
    } else if (news instanceof News.Ended ended) {
      throw ended.cause();
    } else if (news instanceof News.Stored stored) {
      relistings.noteStored(stored.uuid(), stored.entry());
    } else if (news instanceof News.Deleted deleted) {
      relistings.noteDeleted(deleted.uuid());
    } else if (news instanceof News.Refreshed) {
      refreshed = true;
    } else if (news instanceof News.Relisted listing) {
      Relistings.Difference difference = relistings.compare(listing.versions());
      relisted.addAll(difference.changed());
      relistedAt = difference.whole() ? probedAt : relistedAt;
    } else if (news instanceof News.Cookie cookie) {
      told.raise(cookie.text());
    } else if (news instanceof News.Alive alive) {
      probing = false;
      if (product == Product.ACTIVE_DIRECTORY) {
        prove(probedAt);
      } else if (awaited.isEmpty()) {
        awaited.raise(alive.newest());
        awaitedSince = probedAt;
      }
    }
    if (!awaited.isEmpty() && told.covers(awaited)) {
      prove(awaitedSince);
      awaited = new ChangeNumbers();
    }
    return news;
  }

  private void prove(long nanos) {
    heardAt += Math.max(0, nanos - heardAt);
  }

  /**
   * A moment up to which all of the server's changes have been named, once the first listing has
   * ended. A poll, a cookie or another listing proves that.
   */
  public long heardAtNanos() {
    return heardAt;
  }

  @Override
  public void searchEntryReturned(SearchResultEntry entry) {
    try {
      ContentSyncStateControl state = ContentSyncStateControl.get(entry);
      if (product != Product.OPENLDAP) {
        var change = EntryChangeNotificationControl.get(entry);
        UUID uuid = OldEntries.uuidOf(entry);
        add(
            change != null && change.getChangeType() == PersistentSearchChangeType.DELETE
                ? new News.Deleted(uuid)
                : new News.Changed(uuid));
      } else if (state == null) {
        throw new LDAPException(ResultCode.PROTOCOL_ERROR, "an entry came without its entryUUID");
      } else if (state.getState() == ContentSyncState.DELETE) {
        add(new News.Deleted(state.getEntryUUID()));
      } else if (state.getState() != ContentSyncState.PRESENT) {
        add(new News.Stored(state.getEntryUUID(), entry));
      }
      addCookie(state == null ? null : state.getCookie());
    } catch (LDAPException e) {
      add(new News.Ended(e));
    }
  }

  @Override
  public void intermediateResponseReturned(IntermediateResponse response) {
    try {
      var info = ContentSyncInfoIntermediateResponse.decode(response);
      switch (info.getType()) {
        case NEW_COOKIE -> {}
        case SYNC_ID_SET -> {
          if (info.refreshDeletes()) {
            info.getEntryUUIDs().forEach(uuid -> add(new News.Deleted(uuid)));
          }
        }
        case REFRESH_DELETE, REFRESH_PRESENT -> {
          if (info.refreshDone()) {
            add(new News.Refreshed());
          }
        }
      }
      addCookie(info.getCookie());
    } catch (LDAPException e) {
      add(new News.Ended(e));
    }
  }

  private void addCookie(@Nullable ASN1OctetString cookie) {
    if (cookie != null) {
      add(new News.Cookie(cookie.stringValue()));
    }
  }

  @Override
  public void searchReferenceReturned(SearchResultReference reference) {}

  @Override
  public void searchResultReceived(AsyncRequestID id, SearchResult result) {
    add(new News.Ended(new LDAPException(result)));
  }

  /** Holds up the connection's reader, and so the server, while the queue is full. */
  private void add(News news) {
    try {
      for (boolean added = false; !added && !closed; ) {
        added = waiting.offer(news, 1, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
