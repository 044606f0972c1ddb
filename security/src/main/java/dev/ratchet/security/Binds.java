package dev.ratchet.security;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a sign-in into its answer and its audit line. */
final class Binds {
  private final Configuration configuration;
  private final Authenticator authenticator;
  private final Auditor audit;

  Binds(Configuration configuration, Authenticator authenticator, Auditor audit) {
    this.configuration = configuration;
    this.authenticator = authenticator;
    this.audit = audit;
  }

  /** A simple bind. Its guesses count as those of {@code guesser}. */
  CompletableFuture<BindResult> signIn(
      BindName name, byte[] password, String guesser, String client) {
    if (password.length == 0) {
      return CompletableFuture.completedFuture(
          name.text().isEmpty()
              ? new BindResult(ResultCode.SUCCESS, "", Caller.ANONYMOUS, null)
              : BindResult.refused(
                  ResultCode.UNWILLING_TO_PERFORM, "a name with an empty password is not allowed"));
    }
    if (!name.isWellFormed()) {
      BindResult result = BindResult.refused(ResultCode.INVALID_DN_SYNTAX, "invalid DN");
      audit.recordBind(client, "", result, result.message());
      return CompletableFuture.completedFuture(result);
    }
    return conclude(
        authenticator.signIn(name, password, guesser),
        name.isDn() ? name.text() : null,
        client,
        "");
  }

  /**
   * Audits a sign-in, and gives its answer.
   *
   * @param dn as the client gave it, if it gave one
   * @param proof empty for a password
   */
  CompletableFuture<BindResult> conclude(
      CompletableFuture<Authenticator.SignIn> attempt,
      @Nullable String dn,
      String client,
      String proof) {
    return attempt.handle((signIn, failure) -> {
      BindResult result = failure == null ? bound(signIn, client) : failedBind(failure);
      String reason = failure == null ? signIn.verdict().reason() : result.message();
      String target =
          dn != null
              ? dn
              : failure == null && signIn.entry() instanceof Entry found ? found.toString() : "";
      String detail = reason + (reason.isEmpty() || proof.isEmpty() ? "" : "; ") + proof;
      audit.recordBind(client, target, result, detail);
      return result;
    });
  }

  private BindResult bound(Authenticator.SignIn signIn, String client) {
    Entry entry = signIn.entry();
    byte[] matched = signIn.verdict().matched();
    PolicyState policy = signIn.verdict().policy();
    if (entry == null || matched == null) {
      return new BindResult(ResultCode.INVALID_CREDENTIALS, "", Caller.ANONYMOUS, policy);
    }
    Dn dn = entry.dn();
    boolean mustChange = policy != null && policy.error() == PolicyError.CHANGE_AFTER_RESET;
    Caller caller =
        new Caller(
            entry.id(),
            dn.toString(),
            client,
            dn.equals(configuration.rootDn()),
            Account.proved(entry, matched),
            Account.passwordVersion(entry),
            BarMark.of(entry),
            mustChange ? Standing.MUST_CHANGE_PASSWORD : Standing.GOOD);
    return new BindResult(ResultCode.SUCCESS, "", caller, policy);
  }

  private static BindResult failedBind(Throwable failure) {
    WriteResult refusal = Refusals.of(failure, 0);
    return BindResult.refused(refusal.code(), refusal.message());
  }
}
