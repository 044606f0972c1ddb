package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.model.OwnerHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Carries out the updates that other servers pass to this one, with their callers' rights. */
public final class OwnerService implements OwnerHandle.Handler {
  private final ServingRun run;

  public OwnerService(ServingRun run) {
    this.run = run;
  }

  @Override
  public CompletableFuture<byte[]> carryOut(
      byte[] bytes, long ageMillis, BooleanSupplier withdrawn) {
    long earliestNanos = run.pauses.nanos() - MILLISECONDS.toNanos(ageMillis);
    return completedFuture(bytes)
        .thenApplyAsync(OwnerMail.Request::decode, run.pool)
        .thenCompose(mail -> carryOut(mail, earliestNanos, withdrawn));
  }

  private CompletableFuture<byte[]> carryOut(
      OwnerMail.Request mail, long earliestNanos, BooleanSupplier withdrawn) {
    Requester requester =
        new RemoteRequester(
            run.pauses, earliestNanos, arrivedNanos(mail), withdrawn, mail.forwardId());

    AtomicBoolean audited = new AtomicBoolean();
    return catchUp(mail.seen())
        .thenComposeAsync(
            caughtUp -> caughtUp ? update(mail, requester, audited) : behind(), run.pool)
        .thenApplyAsync(reply -> answer(mail, audited.get(), reply.get()), run.pool);
  }

  private long arrivedNanos(OwnerMail.Request mail) {
    long waited = Math.max(0, run.replica.timeMillis() - mail.arrivedMillis());
    return run.pauses.nanos() - MILLISECONDS.toNanos(waited);
  }

  /**
   * The write is checked against all that its client has seen, and all that this site has saved.
   */
  private CompletableFuture<Boolean> catchUp(SessionToken seen) {
    CompletableFuture<Boolean> current = new CompletableFuture<>();
    if (run.replica.isCurrent()) {
      current.complete(true);
    } else {
      run.replica.awaitCurrent(current::complete);
    }
    return current.thenCombine(run.shows(seen), Boolean::logicalAnd);
  }

  private CompletableFuture<Supplier<LdapReply>> update(
      OwnerMail.Request mail, Requester requester, AtomicBoolean audited) {
    UnaryOperator<WriteOptions> conditions =
        mail.judged() instanceof JudgedAssertion judged
            ? judged.conditions(run)
            : UnaryOperator.identity();
    if (conditions == null) {
      return completedFuture(() -> new LdapReply(ResultCode.ASSERTION_FAILED, ""));
    }
    try {
      if (ServerWrite.decode(mail.message(), run.directory) instanceof ServerWrite write) {
        WriteOptions options = conditions.apply(write.options()).forRequester(requester);
        return OwnerRoute.makeHere(run, mail.caller(), write, options.needingOwner());
      }
      LdapRequest request =
          new LdapRequest(
              1,
              new BerReader(mail.message()),
              run.pauses.nanos(),
              requester.earliestNanos().orElseThrow(),
              run.memory.mostForOneRequest());
      Update update = new Update(run, mail.caller(), request);
      run.memory.reserve(request.weight());
      CompletableFuture<Supplier<LdapReply>> reply = update.makeAsOwner(requester, conditions);
      run.memory.releaseAfter(reply, request.weight());
      return reply.whenComplete((_, _) -> audited.set(request.audited));
    } catch (LDAPException refusal) {
      return completedFuture(() -> LdapReply.of(refusal));
    }
  }

  private static CompletableFuture<Supplier<LdapReply>> behind() {
    return completedFuture(() ->
        new LdapReply(
            ResultCode.BUSY,
            "the server that makes conditional writes is catching up; nothing was written"));
  }

  private byte[] answer(OwnerMail.Request mail, boolean audited, LdapReply reply) {
    run.security.audit().awaitLines();
    SessionToken seen = run.replica.sessionToken(run.directory.seenUsn());
    boolean outdated =
        reply.code.equals(ResultCode.ASSERTION_FAILED)
            && mail.judged() instanceof JudgedAssertion judged
            && judged.conditions(run) == null;
    return new OwnerMail.Answer(seen, mail.caller(), audited, outdated, reply).encode();
  }
}
