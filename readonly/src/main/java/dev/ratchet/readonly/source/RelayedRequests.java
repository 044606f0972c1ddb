package dev.ratchet.readonly.source;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.route.RemoteRequester;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.server.ServingParts;
import dev.ratchet.write.request.Requester;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;

/** Carries out what one follower's clients ask, as if they had asked here. Any thread. */
final class RelayedRequests {
  /** A write that took longer to arrive may have been given up, and made anew elsewhere. */
  private static final Duration OLDEST_SMALL_WRITE = Duration.ofSeconds(2);

  /** A line of 1 Mbit/s. */
  private static final long NANOS_A_BYTE = 8_000;

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final int LONGEST_BIND = 32 << 10;
  private static final int LONGEST_ADDRESS = 128;
  private static final int WITHDRAWALS_KEPT = 4096;

  private final ServingParts run;
  private final Frontier frontier;
  private final Enrolment enrolment;
  private final Tickets tickets;

  /** The numbers of updates. A withdrawal may overtake its update, or come after its end. */
  private final ConcurrentSkipListSet<Long> withdrawn = new ConcurrentSkipListSet<>();

  RelayedRequests(ServingParts run, Frontier frontier, Enrolment enrolment) {
    this.run = run;
    this.frontier = frontier;
    this.enrolment = enrolment;
    tickets = new Tickets(enrolment);
  }

  Messages.Covered cover(SessionToken session) throws IOException {
    ReplicaHandle replica = run.handle();
    if (!replica.covers(session)) {
      CompletableFuture<Boolean> covered = new CompletableFuture<>();
      replica.await(session, covered::complete);
      if (!Waits.on(covered, PATIENCE)) {
        throw Refused.notNow("it lacks changes that another server has shown");
      }
    }
    boolean exactly = replica.covers(session.exact());
    return new Messages.Covered(seen(), exactly);
  }

  Messages.SignedIn signIn(Messages.SignIn asked) throws IOException {
    if (asked.name().length() + asked.password().length > LONGEST_BIND
        || asked.client().length() > LONGEST_ADDRESS) {
      throw Refused.notNow("no LDAP port would have taken that sign-in");
    }
    frontier.requireCurrent();
    Security security = run.security();
    BindResult result =
        Waits.on(
            security.bindVia(enrolment.name(), asked.name(), asked.password(), asked.client()),
            PATIENCE);
    security.audit().awaitLines();
    Caller caller = result.caller();
    if (!caller.isAnonymous()) {
      caller = caller.restingOn(ticketOf(caller, caller.passwordVersion()));
    }
    return new Messages.SignedIn(
        seen(), new BindResult(result.code(), result.message(), caller, result.policy()));
  }

  void noteCertificate(ByteReader chain) throws Refused {
    if (chain.array().length > LONGEST_BIND) {
      throw Refused.notNow("no LDAP port would have taken that certificate");
    }
    run.security().sasl().noteSignInElsewhere(ClientCertificate.read(chain));
  }

  void withdraw(long number) {
    if (withdrawn.add(number) && withdrawn.size() > WITHDRAWALS_KEPT) {
      withdrawn.pollFirst();
    }
  }

  Messages.Updated update(Messages.Update asked, Link link) throws IOException {
    Caller caller = tickets.open(asked.ticket());
    frontier.requireCurrent();
    long age = Math.max(0, System.nanoTime() - asked.sentNanos());
    if (age > OLDEST_SMALL_WRITE.toNanos() + NANOS_A_BYTE * asked.message().length) {
      throw Refused.notNow("the write took too long to reach a full server");
    }
    long sentNanos = System.nanoTime() - age;
    Requester client =
        new RemoteRequester(
            run.security().pauses(),
            sentNanos,
            sentNanos - TimeUnit.MILLISECONDS.toNanos(asked.waitedMillis()),
            () -> !link.isOpen() || withdrawn.contains(asked.number()));
    LdapReply reply =
        Waits.on(
            run.server().ldap().carryOut(caller, asked.message(), asked.judged(), client),
            PATIENCE);
    run.security().audit().awaitLines();
    long version =
        run.directory().get(caller.id()) instanceof Entry account && caller.knowsPasswordOf(account)
            ? Account.passwordVersion(account)
            : caller.passwordVersion();
    return new Messages.Updated(seen(), ticketOf(caller, version), reply);
  }

  private Caller.Proof ticketOf(Caller caller, long passwordVersion) {
    return new Caller.Proof(tickets.seal(caller), /* isTicket= */ true, passwordVersion);
  }

  private SessionToken seen() {
    return run.handle().sessionToken(run.directory().seenUsn());
  }
}
