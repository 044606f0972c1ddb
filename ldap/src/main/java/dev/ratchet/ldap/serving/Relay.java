package dev.ratchet.ldap.serving;

import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.request.Requester;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a read-only server's sign-ins and writes, most of which need a full server. */
public interface Relay {
  CompletableFuture<BindResult> bind(BindName name, byte[] password, String client);

  /** Tells a full server that this one has admitted the account. Nobody waits. */
  void signedIn(long account, ClientCertificate certificate);

  /**
   * A write or a password change, for a caller that {@link #bind} gave. A success is answered only
   * once this server shows it.
   *
   * @param message the request and its controls, as the client sent them
   * @param judged set if its assertion has terms on values that only this server has
   */
  CompletableFuture<LdapReply> update(
      Caller caller, byte[] message, byte @Nullable [] judged, Requester requester);
}
