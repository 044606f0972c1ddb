package dev.ratchet.readonly.follower;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.serving.Relay;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.CallThreads;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.request.Requester;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Passes each write on with its client's own proof, and answers once the copy shows it. */
final class ClientRelay implements Relay {
  /** How long a write waits for a source. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  /** A tree delete can take minutes. A source that dies is noticed much sooner. */
  private static final Duration ANSWER_LIMIT = Duration.ofMinutes(5);

  private static final Duration SHOWING = Duration.ofSeconds(30);

  /** Runs each look at whether the client of a write that has left is still there. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, CallThreads::start);

  private final AtomicLong lastNumber = new AtomicLong();
  private final Directory directory;
  private final SignIns signIns;
  private final Uplink uplink;
  private final SessionPoints points;
  private final BooleanSupplier refusing;

  ClientRelay(
      Directory directory,
      SignIns signIns,
      Uplink uplink,
      SessionPoints points,
      BooleanSupplier refusing) {
    this.refusing = refusing;
    this.directory = directory;
    this.signIns = signIns;
    this.uplink = uplink;
    this.points = points;
  }

  @Override
  public CompletableFuture<BindResult> bind(BindName name, byte[] password, String client) {
    return signIns.bind(name, password, client);
  }

  @Override
  public void signedIn(long account, ClientCertificate certificate) {
    signIns.report(account, certificate);
  }

  @Override
  public CompletableFuture<LdapReply> update(
      Caller caller, byte[] message, byte @Nullable [] judged, Requester requester) {
    if (refusing.getAsBoolean()) {
      return CompletableFuture.completedFuture(
          new LdapReply(ResultCode.UNAVAILABLE, "the server is stopping; nothing was written"));
    }
    long waitedMillis = requester.waitedMillis();
    long begunNanos = System.nanoTime();
    return uplink
        .forClient(() -> {
          try {
            return onceShown(
                caller,
                send(ticketOf(caller), message, judged, requester, begunNanos, waitedMillis));
          } catch (LDAPException e) {
            return LdapReply.of(e);
          } catch (Refused e) {
            return new LdapReply(ResultCode.UNAVAILABLE, e.getMessage() + "; nothing was written");
          } catch (IOException e) {
            return LdapReply.unsure("the full server did not answer");
          }
        })
        .exceptionally(_ -> LdapReply.unsure("this server is stopping"));
  }

  /** More refuses a new sign-in than ends an open one, so signing in again is the last resort. */
  private byte[] ticketOf(Caller caller) throws IOException, LDAPException {
    caller.takeExpectedTicket();
    Caller.Proof proof = Objects.requireNonNull(caller.proof());
    if (!proof.isTicket()) {
      String name = directory.get(caller.id()) instanceof Entry now ? now.toString() : caller.dn();
      BindResult verdict =
          signIns.verdictOn(new Messages.SignIn(name, proof.bytes(), caller.client())).result();
      if (verdict.code().equals(ResultCode.BUSY) || verdict.code().equals(ResultCode.UNAVAILABLE)) {
        throw new LDAPException(verdict.code(), verdict.message());
      } else if (verdict.caller().id() != caller.id()) {
        Standing.WITHDRAWN.requireGood();
      }
      caller.adopt(Objects.requireNonNull(verdict.caller().proof()));
    }
    return Objects.requireNonNull(caller.proof()).bytes();
  }

  private Messages.Updated send(
      byte[] ticket,
      byte[] message,
      byte @Nullable [] judged,
      Requester requester,
      long begunNanos,
      long waitedMillis)
      throws IOException, LDAPException {
    if (message.length > Link.MOST_REQUEST_BYTES) {
      throw new LDAPException(
          ResultCode.ADMIN_LIMIT_EXCEEDED, "the write is too large to be passed on");
    }
    return uplink.call(
        PATIENCE,
        source -> {
          try {
            requester.requireWaiting();
          } catch (LDAPException givenUp) {
            throw Refused.notNow("the write may have been given up");
          }
          if (!source.polled()) {
            throw Refused.notNow("this read-only server is far behind");
          }
          long sentNanos = begunNanos + source.leadNanos();
          long number = lastNumber.incrementAndGet();
          return call(
              source.link(),
              new Messages.Update(ticket, message, sentNanos, number, waitedMillis, judged),
              requester);
        });
  }

  private static Messages.Updated call(Link link, Messages.Update update, Requester requester)
      throws IOException {
    AtomicBoolean ended = new AtomicBoolean();
    watch(link, update.number(), requester, ended);
    try {
      return Messages.Updated.read(link.call(Call.UPDATE, update.encode(), ANSWER_LIMIT));
    } finally {
      ended.set(true);
    }
  }

  /** Tells the source if the client leaves before its write has ended. */
  private static void watch(Link link, long number, Requester requester, AtomicBoolean ended) {
    if (ended.get()) {
      return;
    }
    if (!requester.isGivenUp()) {
      SOON.execute(() -> watch(link, number, requester, ended));
      return;
    }
    try {
      var _ = link.call(Call.WITHDRAW, new ByteWriter().varLong(number).toArray(), PATIENCE);
    } catch (IOException unheard) {
      // The write's date still keeps it from undoing a newer one.
    }
  }

  /** A refusal also waits for what it saw, so that the client's next try can read that. */
  private LdapReply onceShown(Caller caller, Messages.Updated answer) {
    caller.adopt(answer.proof());
    boolean saved = answer.reply().code.equals(ResultCode.SUCCESS);
    return points.await(answer.seen(), saved ? SHOWING : PATIENCE) || !saved
        ? answer.reply()
        : LdapReply.unsure("this read-only server does not show the write yet");
  }
}
