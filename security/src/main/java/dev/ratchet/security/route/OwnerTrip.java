package dev.ratchet.security.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write on its way to the owner, and its answer on the way back. */
final class OwnerTrip implements OwnerRequest {

  /** Some of these may have written something, which busy would deny. */
  private static final Set<ResultCode> BLIND =
      Set.of(
          ResultCode.TIME_LIMIT_EXCEEDED,
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE);

  private final Route route;
  private final ReplicaHandle replica;
  private final Directory directory;
  private final Pauses pauses;
  private final Errand errand;
  private final OwnerNeed need;
  private CompletableFuture<Supplier<CompletableFuture<Routed>>> next = new CompletableFuture<>();
  private @Nullable JudgedAssertion judged;
  private int judgements;
  private @Nullable LDAPException withdrawal;

  /** A stall since then must be judged before the write leaves. */
  private long unjudgedNanos;

  private boolean stalled;
  private List<WriteNotice> notices = List.of();
  private Runnable whenOver = () -> {};

  OwnerTrip(Route route, Errand errand, OwnerNeed need) {
    this.route = route;
    this.errand = errand;
    this.need = need;
    replica = route.replica;
    directory = route.directory;
    pauses = route.writer.pauses();
    WriteOptions options = errand.options();
    unjudgedNanos = options.requester().earliestNanos().orElse(pauses.nanos());
    if ((options.assertion() != null && !options.unchanged().isEmpty())
        || LocalTerms.anyIn(options.assertion(), errand.write(), directory)) {
      // No other server accepts this basis, so the first trip only fetches the owner's.
      judged =
          new JudgedAssertion(
              LocalTerms.NEVER, errand.write().dn(), EntryId.NONE, replica.sessionToken(0));
    }
  }

  CompletableFuture<Routed> send() {
    next = new CompletableFuture<>();
    CompletableFuture<Routed> routed = next.thenComposeAsync(Supplier::get, route.pool);
    return route
        .writer
        .departures()
        .notices(errand.write(), errand.options(), route.pool)
        .thenCompose(found -> {
          notices = found;
          replica.owner().submit(this);
          return routed;
        })
        .whenComplete((_, _) -> whenOver.run());
  }

  @Override
  public byte @Nullable [] encode() {
    Requester requester = errand.options().requester();
    try {
      requester.requireWaiting();
    } catch (LDAPException e) {
      withdrawal = e;
      return null;
    }
    stalled = pauses.stalledLongSince(unjudgedNanos);
    if (stalled) {
      return null;
    }
    // A pipelined update starts once those before it have stamps, and must be checked against them.
    // One without a condition would beat other clients' earlier writes, so it must see those too.
    long stamped =
        need == OwnerNeed.FOR_CONDITION
            ? requester.lastStampedUsn()
            : route.writer.lastStampedUsn();
    SessionToken seen = replica.sessionToken(Math.max(directory.seenUsn(), stamped));
    long waited = requester.waitedMillis();
    long arrived = replica.timeMillis() - waited;
    long id = route.writer.departures().forwardId(requester);
    return new OwnerMail.Request(seen, errand.caller(), errand.message().get(), judged, arrived, id)
        .encode();
  }

  @Override
  public boolean isGivenUp() {
    return errand.options().requester().isGivenUp();
  }

  @Override
  public boolean hasFallback() {
    return need.yieldsTo(Routed.Miss.OUT_OF_REACH);
  }

  @Override
  public List<WriteNotice> notices() {
    return notices;
  }

  @Override
  public void whenOver(Runnable action) {
    whenOver = action;
  }

  @Override
  public void runHere() {
    next.complete(() -> errand.makeHere(errand.options().needingOwner()));
  }

  @Override
  public void answered(byte[] answer) {
    next.complete(() -> showThenAnswer(OwnerMail.Answer.decode(answer)));
  }

  @Override
  public void failed(boolean mayHaveRun) {
    if (mayHaveRun) {
      end(Routed.Miss.UNANSWERED);
    } else if (stalled) {
      next.complete(this::sendIfUnrivalled);
    } else {
      end(withdrawal != null ? refusedBy(withdrawal) : Routed.Miss.OUT_OF_REACH);
    }
  }

  private void end(Routed routed) {
    next.complete(() -> completedFuture(routed));
  }

  private static Routed refusedBy(LDAPException refusal) {
    return new Routed.Answered(Reply.of(refusal), /* audited= */ false);
  }

  private CompletableFuture<Routed> sendIfUnrivalled() {
    stalled = false;
    unjudgedNanos = pauses.nanos();
    return route
        .writer
        .departures()
        .mayLeave(errand.write(), errand.options(), route.pool)
        .thenCompose(
            may -> may ? send() : completedFuture(refusedBy(Requester.waitedThroughPause())));
  }

  @Override
  public void turnedAway() {
    end(Routed.Miss.TURNED_AWAY);
  }

  /** A refusal also waits for what it saw, so that the client's next try can read that. */
  private CompletableFuture<Routed> showThenAnswer(OwnerMail.Answer answer) {
    if (answer.outdated()) {
      return replica
          .shows(answer.seen())
          .thenComposeAsync(shown -> judgeAgain(shown, answer.seen()), route.pool);
    }
    errand.caller().adoptPasswords(answer.caller());

    return replica
        .shows(answer.seen())
        .thenCompose(shown -> shown ? siteShowsAsMuch() : completedFuture(false))
        .thenApply(shown ->
            shown
                ? new Routed.Answered(answer.reply(), answer.audited(), answer.seen())
                : unshown(answer));
  }

  /** A refusal tells of values that a read here would deny, unless it says nothing of any. */
  private static Routed unshown(OwnerMail.Answer answer) {
    ResultCode code = answer.reply().code();
    return code.equals(ResultCode.SUCCESS)
        ? Routed.Miss.UNSHOWN
        : new Routed.Answered(
            BLIND.contains(code) ? answer.reply() : Routed.Miss.BEHIND.reply(), answer.audited());
  }

  private CompletableFuture<Routed> judgeAgain(boolean shown, SessionToken basis) {
    WriteOptions options = errand.options();
    Dn dn = errand.write().dn();
    Filter assertion = Objects.requireNonNull(options.assertion());
    LocalTerms terms = new LocalTerms(dn, directory);
    if (shown
        && (terms.refute(assertion) || !options.unchanged().stream().allMatch(terms::areOf))) {
      return errand.makeHere(options.asserting(LocalTerms.NEVER));
    } else if (!shown || ++judgements > JudgedAssertion.MOST_JUDGEMENTS) {
      return completedFuture(Routed.Miss.BEHIND);
    }
    judged = new JudgedAssertion(terms.judge(assertion), dn, terms.targetId(), basis);
    return send();
  }

  private CompletableFuture<Boolean> siteShowsAsMuch() {
    CompletableFuture<Boolean> common = new CompletableFuture<>();
    replica.awaitCommon(
        directory.seenUsn(), shown -> common.complete(shown && !replica.isOpenedForReads()));
    return common;
  }
}
