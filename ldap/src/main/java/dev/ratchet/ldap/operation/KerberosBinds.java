package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.tls.SaslLayer;
import dev.ratchet.security.SaslSignIns;
import dev.ratchet.security.signin.KerberosExchange;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's SASL GSSAPI bind, which takes several requests. Only one of them runs at a time.
 */
public final class KerberosBinds {
  private @Nullable KerberosExchange exchange;

  void step(ClientSession session, LdapRequest request, byte[] response) {
    boolean confidential = session.confidential();
    session.answerBind(
        request,
        null,
        completedFuture(response)
            .thenComposeAsync(
                same -> advance(session, request, same, confidential), session.run().pool),
        Supplier::get);
  }

  private CompletableFuture<Supplier<LdapReply>> advance(
      ClientSession session, LdapRequest request, byte[] response, boolean confidential) {
    boolean first = exchange == null;
    SaslSignIns signIns = session.run().security.sasl();
    try {
      exchange = exchange == null ? signIns.beginKerberos(confidential) : exchange;
    } catch (LDAPException refusal) {
      return completedFuture(() -> LdapReply.of(refusal));
    }
    request.audited = true;
    // A client that has sent no token yet is asked for it.
    if (((first && response.length == 0) ? response : exchange.step(response))
        instanceof byte[] challenge) {
      return completedFuture(() -> LdapReply.challenge(challenge));
    }
    return signIns
        .bind(exchange, session.clientAddress())
        .thenApply(result -> () -> Bind.finish(session, request, result));
  }

  /** A bind of any other kind ends the handshake. */
  void abandon() {
    exchange = null;
  }

  /** For each bind's answer. Returns the layer, if any, that is to protect all that follows it. */
  public @Nullable SaslLayer answered(ResultCode code) {
    KerberosExchange ended = exchange;
    if (ended == null || code.equals(ResultCode.SASL_BIND_IN_PROGRESS)) {
      return null;
    }
    exchange = null;
    return code.equals(ResultCode.SUCCESS) ? SaslLayer.of(ended.server()) : null;
  }
}
