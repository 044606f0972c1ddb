package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.route.ClientRequests;
import dev.ratchet.security.route.Routed;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The LDAP requests that other servers pass to this one, as the owner. */
public record ForwardedUpdates(ServingRun run) implements ClientRequests {
  @Override
  public void admit(long bytes, CompletableFuture<?> over) throws LDAPException {
    run.memory.admitPassedOn(bytes, over);
  }

  @Override
  public CompletableFuture<Routed.Answered> carryOut(
      Caller caller,
      byte[] message,
      Requester requester,
      BiFunction<ParsedWrite, WriteOptions, CompletableFuture<WriteResult>> maker)
      throws LDAPException {
    LdapRequest request = read(run, message, requester);
    Update update = new Update(run, caller, request);
    run.memory.reserve(request.weight());
    CompletableFuture<Supplier<LdapReply>> reply =
        update.submit(requester, maker.andThen(made -> made.thenApply(Routed.Here::new)));
    run.memory.releaseAfter(reply, request.weight());
    return reply.thenApplyAsync(
        worded -> new Routed.Answered(worded.get().forServer(), request.audited), run.pool);
  }

  /** A request that has come from another server, and not by a connection. */
  static LdapRequest read(ServingRun run, byte[] message, Requester requester)
      throws LDAPException {
    return new LdapRequest(
        1,
        new BerReader(message),
        run.pauses.nanos(),
        requester.earliestNanos().orElseThrow(),
        run.memory.mostForOneRequest());
  }
}
