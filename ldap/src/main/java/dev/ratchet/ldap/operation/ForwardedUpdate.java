package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.model.SessionToken;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client's update on its way to the owner, and its answer on the way back. */
final class ForwardedUpdate implements OwnerRequest {
  /** How often an assertion's local terms are judged before the client is told to try again. */
  static final int MOST_JUDGEMENTS = 8;

  /**
   * Where the update comes from.
   *
   * @param message see {@link OwnerMail.Request}
   * @param onAudit hears whether the owner's audit log has it
   */
  record Source(Supplier<byte[]> message, Consumer<Boolean> onAudit) {}

  private final ServingRun run;
  private final Caller caller;
  private final Source source;
  private final ParsedWrite write;
  private final WriteOptions options;
  private final OwnerRoute.Here here;
  private CompletableFuture<Supplier<CompletableFuture<Supplier<LdapReply>>>> next =
      new CompletableFuture<>();
  private @Nullable JudgedAssertion judged;
  private int judgements;
  private @Nullable LDAPException withdrawal;

  /** A stall since then must be judged before the write leaves. */
  private long unjudgedNanos;

  private boolean stalled;

  private ForwardedUpdate(
      ServingRun run,
      Caller caller,
      Source source,
      ParsedWrite write,
      WriteOptions options,
      OwnerRoute.Here here) {
    this.run = run;
    this.caller = caller;
    this.source = source;
    this.write = write;
    this.options = options;
    this.here = here;
    unjudgedNanos = options.requester().earliestNanos().orElse(run.pauses.nanos());
  }

  /** {@code here} makes the update on this server. */
  static CompletableFuture<Supplier<LdapReply>> submit(
      ServingRun run,
      Caller caller,
      Source source,
      ParsedWrite write,
      WriteOptions options,
      OwnerRoute.Here here) {
    ForwardedUpdate update = new ForwardedUpdate(run, caller, source, write, options, here);
    if ((options.assertion() != null && !options.unchanged().isEmpty())
        || LocalTerms.anyIn(options.assertion(), write, run.directory)) {
      // No other server accepts this basis, so the first trip only fetches the owner's.
      update.judged =
          new JudgedAssertion(
              LocalTerms.NEVER, write.dn(), EntryId.NONE, run.replica.sessionToken(0));
    }
    return update.send();
  }

  private CompletableFuture<Supplier<LdapReply>> send() {
    next = new CompletableFuture<>();
    CompletableFuture<Supplier<LdapReply>> reply = next.thenComposeAsync(Supplier::get, run.pool);
    run.replica.owner().submit(this);
    return reply;
  }

  @Override
  public byte @Nullable [] encode() {
    Requester requester = options.requester();
    try {
      requester.requireWaiting();
    } catch (LDAPException e) {
      withdrawal = e;
      return null;
    }
    stalled = run.pauses.stalledLongSince(unjudgedNanos);
    if (stalled) {
      return null;
    }
    // A pipelined update starts once those before it have stamps, and must be checked against them.
    // One without a condition would beat other clients' earlier writes, so it must see those too.
    long stamped = hasFallback() ? run.security.lastStampedUsn() : requester.lastStampedUsn();
    SessionToken seen = run.replica.sessionToken(Math.max(run.directory.seenUsn(), stamped));
    long waited = requester.waitedMillis();
    long arrived = run.replica.timeMillis() - waited;
    long id = run.security.departures().forwardId(requester);
    return new OwnerMail.Request(seen, caller, source.message.get(), judged, arrived, id).encode();
  }

  @Override
  public boolean isGivenUp() {
    return options.requester().isGivenUp();
  }

  @Override
  public boolean hasFallback() {
    return !OwnerRoute.hasCondition(write, options);
  }

  @Override
  public void runHere() {
    next.complete(() -> here.make(options.needingOwner()));
  }

  @Override
  public void answered(byte[] answer) {
    next.complete(() -> showThenAnswer(OwnerMail.Answer.decode(answer)));
  }

  @Override
  public void failed(boolean mayHaveRun) {
    if (stalled && !mayHaveRun) {
      next.complete(this::sendIfUnrivalled);
      return;
    }
    LdapReply reply =
        mayHaveRun
            ? LdapReply.unsure("the server that makes conditional writes did not answer")
            : LdapReply.of(withdrawal != null ? withdrawal : Requester.ownerOutOfReach());
    next.complete(() -> completedFuture(() -> reply));
  }

  private CompletableFuture<Supplier<LdapReply>> sendIfUnrivalled() {
    stalled = false;
    unjudgedNanos = run.pauses.nanos();
    return run.security
        .departures()
        .mayLeave(write, options, run.pool)
        .thenCompose(may ->
            may ? send() : completedFuture(() -> LdapReply.of(Requester.waitedThroughPause())));
  }

  @Override
  public void turnedAway() {
    LdapReply reply = LdapReply.of(Requester.ownerUnable());
    next.complete(() -> completedFuture(() -> reply));
  }

  /** A refusal also waits for what it saw, so that the client's next try can read that. */
  private CompletableFuture<Supplier<LdapReply>> showThenAnswer(OwnerMail.Answer answer) {
    if (answer.outdated()) {
      return run.shows(answer.seen())
          .thenComposeAsync(shown -> judgeAgain(shown, answer.seen()), run.pool);
    }
    caller.adoptPasswords(answer.caller());
    LdapReply reply = answer.reply();
    boolean saved = reply.code.equals(ResultCode.SUCCESS);
    return run.shows(answer.seen())
        .thenCompose(shown -> shown ? siteShowsAsMuch() : completedFuture(false))
        .thenApply(shown -> {
          boolean stands = shown || !saved;
          source.onAudit.accept(stands && answer.audited());
          return () -> stands ? reply : LdapReply.unsure("this site does not show the write yet");
        });
  }

  private CompletableFuture<Supplier<LdapReply>> judgeAgain(boolean shown, SessionToken basis) {
    Filter assertion = Objects.requireNonNull(options.assertion());
    LocalTerms terms = new LocalTerms(write.dn(), run.directory);
    if (shown
        && (terms.refute(assertion) || !options.unchanged().stream().allMatch(terms::areOf))) {
      return here.make(options.asserting(LocalTerms.NEVER));
    } else if (!shown || ++judgements > MOST_JUDGEMENTS) {
      return completedFuture(ForwardedUpdate::catchingUp);
    }
    judged = new JudgedAssertion(terms.judge(assertion), write.dn(), terms.targetId(), basis);
    return send();
  }

  static LdapReply catchingUp() {
    return new LdapReply(
        ResultCode.BUSY,
        "this server is catching up with other servers' writes; nothing was written");
  }

  private CompletableFuture<Boolean> siteShowsAsMuch() {
    CompletableFuture<Boolean> common = new CompletableFuture<>();
    run.replica.awaitCommon(
        run.directory.seenUsn(),
        shown -> common.complete(shown && !run.replica.isOpenedForReads()));
    return common;
  }
}
