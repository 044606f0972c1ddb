package dev.ratchet.ldap.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.model.RequestStage;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.Counters;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Decides for every write, however it has come, whether this server or the owner makes it. */
public final class OwnerRoute {
  /** Makes the write on this server. */
  interface Here {
    CompletableFuture<Supplier<LdapReply>> make(WriteOptions options);
  }

  private enum Need {
    NONE,
    /** Many editors send every change in this form, so it is not refused for a full line. */
    IF_ABLE,
    /** A site that is cut off must still add and edit people, so it then checks by itself. */
    IF_IN_REACH,
    ALWAYS
  }

  private OwnerRoute() {}

  /** An LDAP request. */
  static CompletableFuture<Supplier<LdapReply>> submit(
      ServingRun run,
      Caller caller,
      LdapRequest request,
      ParsedWrite write,
      WriteOptions options,
      Here here) {
    return follow(
        need(run, caller, write, options),
        run,
        () -> here.make(options),
        () -> {
          request.timeline.enter(RequestStage.OWNER);
          var source =
              new ForwardedUpdate.Source(request::bytes, audited -> request.audited = audited);
          return ForwardedUpdate.submit(run, caller, source, write, options, here);
        });
  }

  public static CompletableFuture<WriteResult> submit(
      ServingRun run, Caller caller, ServerWrite write) {
    Need need = need(run, caller, write.update(), write.options());

    if (need == Need.NONE || run.relay() != null) {
      return run.security.routing().makeHere(caller, write, write.options());
    }
    Here here = options -> makeHere(run, caller, write, options);
    var source = new ForwardedUpdate.Source(write::encode, _ -> {});
    return follow(
            need,
            run,
            () -> here.make(write.options()),
            () ->
                ForwardedUpdate.submit(run, caller, source, write.update(), write.options(), here))
        .thenApplyAsync(Supplier::get, run.pool)
        .thenApply(reply ->
            new WriteResult(
                reply.code, null, reply.message, run.directory.seenUsn(), null, null, null));
  }

  static CompletableFuture<Supplier<LdapReply>> makeHere(
      ServingRun run, Caller caller, ServerWrite write, WriteOptions options) {
    return run.security
        .routing()
        .makeHere(caller, write, options)
        .thenApply(result -> () -> new LdapReply(result.code(), result.message()));
  }

  /**
   * An anonymous caller is refused here, so that it cannot put the voters to work. So is an
   * assertion that is known to fail.
   */
  private static Need need(ServingRun run, Caller caller, ParsedWrite write, WriteOptions options) {
    if (caller.isAnonymous() || LocalTerms.NEVER.equals(options.assertion())) {
      return Need.NONE;
    }
    if (hasCondition(write, options)) {
      return Need.ALWAYS;
    } else if (run.security.routing().claimsUniqueValue(write)) {
      return Need.IF_IN_REACH;
    }
    List<Mod> asked = options.askedOf(write);
    boolean restsOnEntries = !asked.isEmpty() && !options.unchanged().isEmpty();
    return restsOnEntries || Counters.swapAnyValue(asked) ? Need.IF_ABLE : Need.NONE;
  }

  static boolean hasCondition(ParsedWrite write, WriteOptions options) {
    return options.assertion() != null || !Counters.in(options.askedOf(write)).isEmpty();
  }

  private static CompletableFuture<Supplier<LdapReply>> follow(
      Need need,
      ServingRun run,
      Supplier<CompletableFuture<Supplier<LdapReply>>> here,
      Supplier<CompletableFuture<Supplier<LdapReply>>> atOwner) {
    if (need == Need.ALWAYS) {
      return atOwner.get();
    } else if (need == Need.NONE || run.ownerWatch.isLost()) {
      return here.get();
    }
    return atOwner
        .get()
        .thenApplyAsync(Supplier::get, run.pool)
        .thenCompose(reply -> {
          if (says(reply, Requester.ownerOutOfReach())) {
            run.ownerWatch.noteLoss();
          } else if (need != Need.IF_ABLE || !says(reply, Requester.ownerUnable())) {
            return completedFuture(() -> reply);
          }
          return here.get();
        });
  }

  private static boolean says(LdapReply reply, LDAPException refusal) {
    return reply.message.equals(LdapReply.of(refusal).message);
  }
}
