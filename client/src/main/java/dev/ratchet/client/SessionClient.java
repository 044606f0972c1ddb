package dev.ratchet.client;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.AddRequest;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModifyDNRequest;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultListener;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.UpdatableLDAPRequest;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One session, on whichever server answers. A read is repeated elsewhere after any failure. A write
 * is repeated only when the server says that nothing was written; otherwise the caller gets an
 * {@link OutcomeUnknownException}.
 *
 * <p>Calls run one at a time, because each carries the token from the one before.
 */
public final class SessionClient implements AutoCloseable {
  public static final String SESSION_OID = "2.25.258854369757153658730409660556979111903.1";

  private final Servers servers;
  private final Dialer dialer;
  private final Duration patience;
  private final int position = ThreadLocalRandom.current().nextInt(1 << 20);
  private int failures;
  private @Nullable LDAPConnection connection;
  private @Nullable ASN1OctetString token;

  public SessionClient(Servers servers, Dialer dialer) {
    this(servers, dialer, Duration.ofSeconds(30));
  }

  /** A call goes on trying servers for {@code patience}, then throws the last failure. */
  public SessionClient(Servers servers, Dialer dialer, Duration patience) {
    this.servers = servers;
    this.dialer = dialer;
    this.patience = patience;
  }

  /** What this session has seen, for another client or process to {@link #resume}. */
  public synchronized byte @Nullable [] token() {
    return token == null ? null : token.getValue().clone();
  }

  /** Continues the session that gave this token, in place of this one. */
  public synchronized void resume(byte[] otherToken) {
    token = new ASN1OctetString(otherToken.clone());
  }

  /**
   * A result listener is given the entries once the search has ended, since only its end brings the
   * token that covers them. Page a search whose result may not fit in memory.
   */
  public SearchResult search(SearchRequest request) throws LDAPException {
    SearchResultListener listener = request.getSearchResultListener();
    if (listener == null) {
      return (SearchResult) call(request, false);
    }
    try {
      return deliver((SearchResult) call(withoutListener(request), false), listener);
    } catch (LDAPSearchException partial) {
      deliver(partial.getSearchResult(), listener);
      throw partial;
    }
  }

  private static SearchRequest withoutListener(SearchRequest request) {
    SearchRequest plain =
        new SearchRequest(
            request.getBaseDN(),
            request.getScope(),
            request.getDereferencePolicy(),
            request.getSizeLimit(),
            request.getTimeLimitSeconds(),
            request.typesOnly(),
            request.getFilter(),
            request.getAttributes());
    plain.setControls(request.getControls());
    plain.setResponseTimeoutMillis(request.getResponseTimeoutMillis(null));
    return plain;
  }

  private static SearchResult deliver(SearchResult result, SearchResultListener listener) {
    if (Outcome.of(result.getResultCode().intValue()) == Outcome.DECIDED
        && result.getSearchEntries() != null) {
      result.getSearchEntries().forEach(listener::searchEntryReturned);
    }
    return result;
  }

  /** The entry, or null if there is none. */
  public @Nullable Entry read(String dn, String... attributes) throws LDAPException {
    Filter any = Filter.createPresenceFilter("objectClass");
    try {
      var found = search(new SearchRequest(dn, SearchScope.BASE, any, attributes));
      return found.getSearchEntries().isEmpty() ? null : found.getSearchEntries().getFirst();
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)) {
        return null;
      }
      throw e;
    }
  }

  public LDAPResult add(Entry entry) throws LDAPException {
    return write(new AddRequest(entry));
  }

  public LDAPResult modify(String dn, Modification... changes) throws LDAPException {
    return write(new ModifyRequest(dn, changes));
  }

  public LDAPResult delete(String dn) throws LDAPException {
    return write(new DeleteRequest(dn));
  }

  public LDAPResult rename(String dn, String newRdn, @Nullable String newParent)
      throws LDAPException {
    return write(new ModifyDNRequest(dn, newRdn, true, newParent));
  }

  /** An add, modify, delete or modifyDN request with controls of the caller's own. */
  public LDAPResult write(UpdatableLDAPRequest request) throws LDAPException {
    return call(request, true);
  }

  @Override
  public synchronized void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private synchronized LDAPResult call(LDAPRequest original, boolean writes) throws LDAPException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      // A request object queues its responses, so a used one could hand over the last server's.
      UpdatableLDAPRequest request = (UpdatableLDAPRequest) original.duplicate();
      request.replaceControl(sessionControl());
      boolean sent = false;
      try {
        LDAPConnection open = connected();
        sent = true;
        return accept(open.processOperation(request));
      } catch (LDAPException e) {
        Outcome outcome = Outcome.of(e.getResultCode().intValue());
        if (outcome == Outcome.DECIDED) {
          throw e;
        }
        close();
        failures++;
        if (writes && sent && outcome == Outcome.UNKNOWN) {
          throw new OutcomeUnknownException(e);
        }
        if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(servers.pauseMillis(failures)));
      }
    }
  }

  private LDAPConnection connected() throws LDAPException {
    if (connection == null || !connection.isConnected()) {
      close();
      // The session may have set the password, or made the account.
      connection = dialer.connectWith(servers.pick(position, failures), sessionControl());
    }
    return connection;
  }

  private Control sessionControl() {
    return new Control(SESSION_OID, false, token);
  }

  // A refusal such as noSuchObject is an answer too, so its token counts.
  private LDAPResult accept(LDAPResult result) throws LDAPException {
    Control next = result.getResponseControl(SESSION_OID);
    int code = result.getResultCode().intValue();
    if (next != null && next.hasValue() && Outcome.of(code) == Outcome.DECIDED) {
      token = next.getValue();
    }
    if (code != ResultCode.SUCCESS_INT_VALUE) {
      throw result instanceof SearchResult found && Outcome.of(code) == Outcome.DECIDED
          ? new LDAPSearchException(found)
          : new LDAPException(result);
    }
    failures = 0;
    return result;
  }
}
