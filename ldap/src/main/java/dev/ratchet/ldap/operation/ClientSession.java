package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.results.PagedSearches;
import dev.ratchet.ldap.results.RangeMarks;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.tls.Protection;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.write.request.Requester;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an operation may ask of the session that it runs in. */
public interface ClientSession {
  ServingRun run();

  Caller caller();

  /** Whose rights the request has: the session's caller's, unless that acts for another account. */
  default Caller callerOf(LdapRequest request) throws LDAPException {
    return run().callerOf(caller(), request);
  }

  /** Signs the session in as another caller, which ends its paged searches. */
  void become(Caller next);

  PagedSearches pagedSearches();

  RangeMarks rangeMarks();

  void answer(LdapRequest request, LdapReply reply);

  /**
   * Answers a bind when {@code work} is done, and starts nothing else until then.
   *
   * @param name null for a certificate or a ticket
   */
  <T> void answerBind(
      LdapRequest request,
      @Nullable BindName name,
      CompletableFuture<T> work,
      Function<T, LdapReply> reply);

  /** Answers when {@code work} is done. Later updates start meanwhile, and later reads wait. */
  <T> void answerUpdate(
      LdapRequest request,
      Function<Requester, CompletableFuture<T>> work,
      Function<T, LdapReply> reply);

  /** Ends a search that is under way (RFC 3909), and returns the Cancel's own result. */
  ResultCode cancel(int messageId);

  String clientAddress();

  boolean encrypted();

  Protection protection();

  KerberosBinds kerberos();

  /** Whether a password may cross the connection. */
  boolean confidential();

  /** Whether the client sent anything behind the request that is being answered. */
  boolean hasUnreadInput();

  /** Sends what is written so far in the clear, and everything after it encrypted. */
  void startTls(SslContext tls);
}
