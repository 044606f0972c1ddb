package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The owner's front end, which reads the requests of other servers' clients and words the replies.
 */
public interface ClientRequests {
  /** Keeps room for a request of that size until {@code over} ends, or throws its refusal. */
  default void admit(long bytes, CompletableFuture<?> over) throws LDAPException {}

  /** {@code maker} makes the write that the message asks for. */
  CompletableFuture<Routed.Answered> carryOut(
      Caller caller,
      byte[] message,
      Requester requester,
      BiFunction<ParsedWrite, WriteOptions, CompletableFuture<WriteResult>> maker)
      throws LDAPException;
}
