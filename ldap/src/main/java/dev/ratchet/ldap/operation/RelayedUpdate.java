package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PasswordChange;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.route.JudgedAssertion;
import dev.ratchet.security.route.LocalTerms;
import dev.ratchet.security.route.NumberCheck;
import dev.ratchet.security.route.Routed;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Both ends of a write or a password change that a read-only server passes to a full one. */
public final class RelayedUpdate {
  /** Nothing was written, and the assertion must be judged again. No client gets this code. */
  private static final ResultCode OUTDATED = ResultCode.E_SYNC_REFRESH_REQUIRED;

  /** The client of a read-only server, whose write leaves only if no freeze has held it up. */
  private record Sender(Requester client, Pauses pauses, long sentNanos) implements Requester {
    @Override
    public void requireWaiting() throws LDAPException {
      client.requireWaiting();
      // Only the server that stamps a write could prove that a late one has no rival.
      if (pauses.stalledLongSince(sentNanos)) {
        throw Requester.waitedThroughPause();
      }
    }

    @Override
    public boolean isGivenUp() {
      return client.isGivenUp();
    }

    @Override
    public long waitedMillis() {
      return client.waitedMillis();
    }
  }

  private interface Trip {
    CompletableFuture<LdapReply> with(byte @Nullable [] judged);
  }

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
    Filter assertion = request.operation == RequestKind.ADD ? null : Filters.assertion(request);
    session.answerUpdate(
        request,
        requester -> {
          Requester sender = new Sender(requester, run.pauses, request.earliestNanos);
          Trip trip = judged -> relay.update(caller, request.bytes(), judged, sender);
          SessionToken source = run.replica.sessionToken(0);
          CompletableFuture<LdapReply> passed =
              assertion != null && Dn.parseOrNull(request.target()) instanceof Dn dn
                  ? judgeAndSend(run, assertion, dn, trip, JudgedAssertion.MOST_JUDGEMENTS)
                  : trip.with(null);
          return passed.thenCompose(reply ->
              ReadEntries.withOwnNumber(
                  reply,
                  run,
                  source,
                  // It writes nothing, so no stall makes it too old.
                  check ->
                      relay
                          .update(caller, check.encode(), null, Requester.STEADFAST)
                          .thenApply(answer -> answer.code.equals(ResultCode.COMPARE_TRUE))));
        },
        Function.identity());
    return true;
  }

  private static CompletableFuture<LdapReply> judgeAndSend(
      ServingRun run, Filter assertion, Dn dn, Trip trip, int triesLeft) {
    SessionToken basis = run.replica.sessionToken(run.directory.seenUsn());
    return run.replica
        .shows(basis)
        .thenComposeAsync(
            shown -> {
              LocalTerms terms = new LocalTerms(dn, run.directory);
              if (!terms.areIn(assertion)) {
                return trip.with(null);
              } else if (!shown || triesLeft == 0) {
                return completedFuture(LdapReply.of(Routed.Miss.BEHIND.reply()));
              }
              Filter verdict = terms.refute(assertion) ? LocalTerms.NEVER : terms.judge(assertion);
              ByteWriter judged = new ByteWriter();
              new JudgedAssertion(verdict, dn, terms.targetId(), basis).write(judged);
              return trip.with(judged.toArray())
                  .thenCompose(reply ->
                      reply.code.equals(OUTDATED)
                          ? judgeAndSend(run, assertion, dn, trip, triesLeft - 1)
                          : completedFuture(reply));
            },
            run.pool);
  }

  /** Carries it out with the caller's own rights, and so at the owner if it is conditional. */
  public static CompletableFuture<LdapReply> carryOut(
      ServingRun run,
      Caller caller,
      byte[] message,
      byte @Nullable [] judged,
      Requester requester) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    try {
      run.memory.admitPassedOn(message.length, over);
    } catch (LDAPException busy) {
      return completedFuture(LdapReply.of(busy));
    }
    return completedFuture(message)
        .thenCompose(_ -> carryOutAdmitted(run, caller, message, judged, requester))
        .whenComplete((_, _) -> over.complete(true));
  }

  private static CompletableFuture<LdapReply> carryOutAdmitted(
      ServingRun run,
      Caller caller,
      byte[] message,
      byte @Nullable [] judged,
      Requester requester) {
    if (NumberCheck.decode(message) instanceof NumberCheck check) {
      return CompletableFuture.supplyAsync(
          () -> LdapReply.of(check.answer(run.directory, run.replica)), run.pool);
    }
    try {
      LdapRequest request = ForwardedUpdates.read(run, message, requester);
      request.check();
      run.memory.reserve(request.weight());
      CompletableFuture<LdapReply> reply =
          completedFuture(request)
              .thenCompose(_ ->
                  judged == null
                      ? start(run, caller, request, requester, UnaryOperator.identity())
                      : startJudged(
                          run,
                          caller,
                          request,
                          requester,
                          JudgedAssertion.read(new ByteReader(judged))));
      run.memory.releaseAfter(reply, request.weight());
      return reply;
    } catch (LDAPException refusal) {
      return completedFuture(LdapReply.of(refusal));
    }
  }

  private static CompletableFuture<LdapReply> startJudged(
      ServingRun run,
      Caller sender,
      LdapRequest request,
      Requester requester,
      JudgedAssertion judged) {
    if (judged.assertion().equals(LocalTerms.NEVER)) {
      return start(run, sender, request, requester, options -> options.asserting(LocalTerms.NEVER));
    }
    LdapReply outdated = new LdapReply(OUTDATED, "");
    UnaryOperator<WriteOptions> conditions = judged.conditions(run.directory, run.replica);
    return conditions == null
        ? completedFuture(outdated)
        : start(run, sender, request, requester, conditions)
            .thenApply(reply ->
                reply.code.equals(ResultCode.ASSERTION_FAILED)
                        && judged.conditions(run.directory, run.replica) == null
                    ? outdated
                    : reply);
  }

  private static CompletableFuture<LdapReply> start(
      ServingRun run,
      Caller sender,
      LdapRequest request,
      Requester requester,
      UnaryOperator<WriteOptions> conditions) {
    try {
      Caller caller = run.callerOf(sender, request);
      return switch (request.operation) {
        case ADD, MODIFY, DELETE, RENAME ->
            new Update(run, caller, request)
                .submitAnywhere(requester, conditions)
                .thenApplyAsync(
                    reply -> ReadEntries.withoutSecrets(reply.get(), run.directory.schema()),
                    run.pool);
        case EXTENDED -> {
          PasswordChange change = PasswordChange.of(request);
          yield run.security
              .writes()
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
}
