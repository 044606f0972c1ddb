package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PasswordChange;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Both ends of a write or a password change that a read-only server passes to a full one. */
public final class RelayedUpdate {
  private RelayedUpdate() {}

  /** False on a full server, and for an anonymous caller, whom any server can refuse. */
  static boolean passesOn(ClientSession session, LdapRequest request) throws LDAPException {
    ServingRun run = session.run();
    Caller caller = session.caller();
    if (!(run.relay() instanceof Relay relay) || caller.isAnonymous()) {
      return false;
    }
    run.security.requireSignInHolds(caller);
    if (caller.certificate() != null) {
      throw new LDAPException(
          ResultCode.UNWILLING_TO_PERFORM,
          "a read-only server cannot prove a certificate's sign-in to a full one; write there");
    }
    session.answerUpdate(
        request,
        requester ->
            relay.update(
                caller,
                request.bytes(),
                () -> {
                  requester.requireWaiting();
                  // Only the server that stamps a write could prove that a late one has no rival.
                  if (run.pauses.stalledLongSince(request.earliestNanos)) {
                    throw Requester.waitedThroughPause();
                  }
                }),
        Function.identity());
    return true;
  }

  /** Carries it out with the caller's own rights, and so at the owner if it is conditional. */
  public static CompletableFuture<LdapReply> carryOut(
      ServingRun run, Caller caller, byte[] message, long earliestNanos) {
    try {
      LdapRequest request =
          new LdapRequest(
              1,
              new BerReader(message),
              run.pauses.nanos(),
              earliestNanos,
              run.memory.mostForOneRequest());
      request.check();
      run.memory.reserve(request.weight());
      CompletableFuture<LdapReply> reply =
          completedFuture(request).thenCompose(_ -> start(run, caller, request));
      run.memory.releaseAfter(reply, request.weight());
      return reply;
    } catch (LDAPException refusal) {
      return completedFuture(LdapReply.of(refusal));
    }
  }

  private static CompletableFuture<LdapReply> start(
      ServingRun run, Caller sender, LdapRequest request) {
    Requester requester = new RemoteRequester(run.pauses, request.earliestNanos);
    try {
      Caller caller = run.callerOf(sender, request);
      return switch (request.operation) {
        case ADD, MODIFY, DELETE, RENAME ->
            new Update(run, caller, request)
                .submitAnywhere(requester)
                .thenApplyAsync(
                    reply -> withoutSecrets(reply.get(), run.directory.schema()), run.pool);
        case EXTENDED -> {
          PasswordChange change = PasswordChange.of(request);
          yield run.security
              .changePassword(caller, change.user(), change.old(), change.fresh(), requester)
              .thenApply(result -> ExtendedOperations.passwordReply(request, result));
        }
        case BIND, SEARCH, COMPARE ->
            throw new LDAPException(ResultCode.PROTOCOL_ERROR, "only writes are passed on");
      };
    } catch (LDAPException refusal) {
      return completedFuture(LdapReply.of(refusal));
    } catch (BerException malformed) {
      return completedFuture(LdapReply.malformed(malformed));
    }
  }

  /** No secret may reach a read-only server, whoever its client is. */
  private static LdapReply withoutSecrets(LdapReply reply, Schema schema) {
    return reply
        .editControl(RequestControl.PRE_READ.oid, entry -> withoutSecrets(entry, schema))
        .editControl(RequestControl.POST_READ.oid, entry -> withoutSecrets(entry, schema));
  }

  private static byte[] withoutSecrets(byte[] entry, Schema schema) {
    BerReader in = new BerReader(entry).enter(Tag.SEARCH_ENTRY);
    BerWriter out = new BerWriter(entry.length);
    int whole = out.begin(Tag.SEARCH_ENTRY);
    out.octets(Tag.OCTETS, in.octets(Tag.OCTETS));
    int kept = out.begin(Tag.SEQUENCE);
    for (BerReader attributes = in.enter(Tag.SEQUENCE); attributes.hasMore(); ) {
      byte[] attribute = attributes.octets(Tag.SEQUENCE);
      AttributeType type = schema.attr(new BerReader(attribute).text(Tag.OCTETS)).type();
      if (!ReadAccess.secret(type)) {
        out.octets(Tag.SEQUENCE, attribute);
      }
    }
    out.end(kept);
    out.end(whole);
    return out.toArray();
  }
}
