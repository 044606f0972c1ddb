package dev.ratchet.security.route;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.OwnerHandle;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries out the updates that other servers pass to this one, with their callers' rights. */
final class OwnerService implements OwnerHandle.Handler {
  private static final Reply BEHIND =
      Reply.of(
          ResultCode.BUSY,
          "the server that makes conditional writes is catching up; nothing was written");

  private final Route route;
  private final ReplicaHandle replica;
  private final Directory directory;
  private final Pauses pauses;
  private final ClientRequests clients;
  private final Runnable awaitAudit;

  OwnerService(Route route, ClientRequests clients, Runnable awaitAudit) {
    this.route = route;
    this.clients = clients;
    this.awaitAudit = awaitAudit;
    replica = route.replica;
    directory = route.directory;
    pauses = route.writer.pauses();
  }

  @Override
  public byte @Nullable [] refusalOf(byte[] bytes, CompletableFuture<?> over) {
    try {
      clients.admit(bytes.length, over);
      return null;
    } catch (LDAPException busy) {
      OwnerMail.Request mail = OwnerMail.Request.decode(bytes);
      return new OwnerMail.Answer(mail.seen(), mail.caller(), false, false, Reply.of(busy))
          .encode();
    }
  }

  @Override
  public CompletableFuture<byte[]> carryOut(
      byte[] bytes, long ageMillis, BooleanSupplier withdrawn) {
    long earliestNanos = pauses.nanos() - MILLISECONDS.toNanos(ageMillis);
    return completedFuture(bytes)
        .thenApplyAsync(OwnerMail.Request::decode, route.pool)
        .thenCompose(mail -> carryOut(mail, earliestNanos, withdrawn));
  }

  private CompletableFuture<byte[]> carryOut(
      OwnerMail.Request mail, long earliestNanos, BooleanSupplier withdrawn) {
    Requester requester =
        new RemoteRequester(pauses, earliestNanos, arrivedNanos(mail), withdrawn, mail.forwardId());

    return catchUp(mail.seen())
        .thenComposeAsync(
            caughtUp -> caughtUp ? update(mail, requester) : unwritten(BEHIND), route.pool)
        .thenApplyAsync(routed -> answer(mail, routed), route.pool);
  }

  private long arrivedNanos(OwnerMail.Request mail) {
    long waited = Math.max(0, replica.timeMillis() - mail.arrivedMillis());
    return pauses.nanos() - MILLISECONDS.toNanos(waited);
  }

  /**
   * The write is checked against all that its client has seen, and all that this site has saved.
   */
  private CompletableFuture<Boolean> catchUp(SessionToken seen) {
    CompletableFuture<Boolean> current = new CompletableFuture<>();
    if (replica.isCurrent()) {
      current.complete(true);
    } else {
      replica.awaitCurrent(current::complete);
    }
    return current.thenCombine(replica.shows(seen), Boolean::logicalAnd);
  }

  private CompletableFuture<Routed.Answered> update(OwnerMail.Request mail, Requester requester) {
    if (NumberCheck.decode(mail.message()) instanceof NumberCheck check) {
      return unwritten(check.answer(directory, replica));
    }
    UnaryOperator<WriteOptions> conditions =
        mail.judged() instanceof JudgedAssertion judged
            ? judged.conditions(directory, replica)
            : UnaryOperator.identity();
    if (conditions == null) {
      return unwritten(Reply.of(ResultCode.ASSERTION_FAILED, ""));
    }
    UnaryOperator<WriteOptions> asOwner =
        options -> conditions.apply(options).forRequester(requester).needingOwner();
    try {
      if (ServerWrite.decode(mail.message(), directory) instanceof ServerWrite write) {
        return route
            .makeHere(mail.caller(), write, asOwner.apply(write.options()))
            .thenApply(result -> new Routed.Answered(Reply.of(result), /* audited= */ true));
      }
      return clients.carryOut(
          mail.caller(),
          mail.message(),
          requester,
          (write, options) -> route.end.make(mail.caller(), write, asOwner.apply(options)));
    } catch (LDAPException refusal) {
      return unwritten(Reply.of(refusal));
    }
  }

  private static CompletableFuture<Routed.Answered> unwritten(Reply reply) {
    return completedFuture(new Routed.Answered(reply, /* audited= */ false));
  }

  private byte[] answer(OwnerMail.Request mail, Routed.Answered routed) {
    awaitAudit.run();
    SessionToken seen = replica.sessionToken(directory.seenUsn());
    boolean outdated =
        routed.reply().code().equals(ResultCode.ASSERTION_FAILED)
            && mail.judged() instanceof JudgedAssertion judged
            && judged.conditions(directory, replica) == null;
    return new OwnerMail.Answer(seen, mail.caller(), routed.audited(), outdated, routed.reply())
        .encode();
  }
}
