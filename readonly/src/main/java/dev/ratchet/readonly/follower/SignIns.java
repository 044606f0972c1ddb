package dev.ratchet.readonly.follower;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.platform.Failures;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.security.ReadOnlyAccounts;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs a read-only server's own people in, and asks a full server about all others. A wrong
 * password goes to a full server too, where it counts, and may turn out to be a new one.
 */
final class SignIns {
  /** Enough to notice that the source is silent, and to find another. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** Longer than a full server lets a guesser wait for its turn. */
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(45);

  private static final Duration SHOWING = Duration.ofSeconds(5);
  private static final Duration REPORT_EVERY = Duration.ofMinutes(1);

  private static final String NO_SOURCE =
      "this read-only server reaches no full server to check the password";

  private final Directory directory;
  private final Security security;
  private final ReadOnlyAccounts accounts;
  private final Vault vault;
  private final Uplink uplink;
  private final SessionPoints points;

  /** When a full server last heard of each account's sign-in here by a certificate. */
  private final Map<Long, Long> reportedNanos = new ConcurrentHashMap<>();

  private final SignInReports reports = new SignInReports(this::verdictOn);

  SignIns(
      Directory directory, Security security, Vault vault, Uplink uplink, SessionPoints points) {
    this.directory = directory;
    this.security = security;
    accounts = security.readOnlyAccounts();
    this.vault = vault;
    this.uplink = uplink;
    this.points = points;
  }

  CompletableFuture<BindResult> bind(BindName name, byte[] password, String client) {
    Messages.SignIn asked = new Messages.SignIn(name.text(), password, client);
    Entry account = name.account();
    if (password.length == 0) {
      return here(asked);
    }
    if (account != null && vault.holds(account)) {
      return ofOwn(account, asked);
    }
    // A client that hears "unavailable" may go by a password that it has cached.
    boolean knownToFail = account == null || accounts.isBarred(account);
    return ask(
        account,
        asked,
        () ->
            knownToFail
                ? here(asked)
                : CompletableFuture.completedFuture(
                    audited(asked, BindResult.refused(ResultCode.UNAVAILABLE, NO_SOURCE))));
  }

  private CompletableFuture<BindResult> ofOwn(Entry account, Messages.SignIn asked) {
    return here(asked)
        .thenCompose(local -> {
          boolean good = !local.caller().isAnonymous();
          if (good) {
            // The vault gets a new password before the copy shows its change.
            local.caller().outlives(Account.passwordVersion(account));
          }
          if (good && !usesGrace(local)) {
            if (uplink.address().isPresent()) {
              local.caller().expectTicket(reports.send(account.id(), asked));
            }
            return CompletableFuture.completedFuture(local);
          }

          return ask(
                  account,
                  asked,
                  () -> {
                    accounts.noteNoVerdict(account.id());
                    return CompletableFuture.completedFuture(local);
                  })
              .whenComplete((verdict, _) -> {
                if (good && !local.equals(verdict)) {
                  accounts.giveBackGrace(account.id());
                }
              });
        });
  }

  private static boolean usesGrace(BindResult result) {
    return result.policy() instanceof PolicyState policy
        && policy.graceSignIns() != PolicyState.ABSENT;
  }

  /** The connection keeps the password, with which a write can get a ticket. */
  private CompletableFuture<BindResult> here(Messages.SignIn asked) {
    return security
        .bind(asked.name(), asked.password(), asked.client())
        .thenApply(result -> {
          Caller caller = result.caller();
          var proof =
              new Caller.Proof(asked.password(), /* isTicket= */ false, caller.passwordVersion());
          return caller.isAnonymous()
              ? result
              : new BindResult(
                  result.code(), result.message(), caller.restingOn(proof), result.policy());
        });
  }

  /** Keeps the account from becoming dormant. Nobody waits. */
  void report(long account, ClientCertificate certificate) {
    Long last = reportedNanos.get(account);
    long now = System.nanoTime();
    if ((last == null || now - last > REPORT_EVERY.toNanos()) && uplink.address().isPresent()) {
      reportedNanos.put(account, now);
      Thread.startVirtualThread(() -> {
        ByteWriter out = new ByteWriter();
        certificate.write(out);
        try {
          var _ = callUntilAnswered(Call.CERTIFICATE, out.toArray());
        } catch (IOException e) {
          reportedNanos.remove(account);
        }
      });
    }
  }

  private CompletableFuture<BindResult> ask(
      @Nullable Entry account,
      Messages.SignIn asked,
      Supplier<CompletableFuture<BindResult>> otherwise) {
    return uplink
        .<Optional<BindResult>>forClient(() -> {
          try {
            Messages.SignedIn verdict =
                account == null || accounts.maySpend(account)
                    ? verdictOnOneTry(asked)
                    : verdictOn(asked);
            return Optional.of(audited(asked, onceShown(verdict)));
          } catch (IOException e) {
            return Optional.empty();
          }
        })
        .thenCompose(verdict ->
            verdict.isPresent()
                ? CompletableFuture.completedFuture(verdict.get())
                : otherwise.get())
        .exceptionally(_ -> BindResult.refused(ResultCode.UNAVAILABLE, "the server is stopping"));
  }

  Messages.SignedIn verdictOn(Messages.SignIn asked) throws IOException {
    return Messages.SignedIn.read(callUntilAnswered(Call.SIGN_IN, asked.encode()));
  }

  /** A repeat would find its code spent, and count as a guess. */
  private Messages.SignedIn verdictOnOneTry(Messages.SignIn asked) throws IOException {
    return Messages.SignedIn.read(
        uplink.call(
            PATIENCE, source -> source.link().call(Call.SIGN_IN, asked.encode(), ANSWER_LIMIT)));
  }

  /** Blocks. A sign-in whose answer is lost is made again. */
  private ByteReader callUntilAnswered(Call call, byte[] request) throws IOException {
    return uplink.call(
        PATIENCE,
        source -> {
          try {
            return source.link().call(call, request, ANSWER_LIMIT);
          } catch (IOException e) {
            throw Refused.notNow(Failures.describe(e));
          }
        });
  }

  /**
   * The connection's requests are judged by the copy, so that must have the account as it was. A
   * client that is refused must be able to read why, unless the copy is far behind.
   */
  private BindResult onceShown(Messages.SignedIn verdict) {
    Caller caller = verdict.result().caller();
    if (!caller.isAnonymous()) {
      accounts.noteSignInElsewhere(caller.id());
    }
    boolean needless = caller.isAnonymous() ? !uplink.isPolled() : showsAccountOf(caller);
    return needless || points.await(verdict.seen(), SHOWING)
        ? verdict.result()
        : BindResult.refused(ResultCode.BUSY, "this read-only server is catching up; try again");
  }

  private boolean showsAccountOf(Caller caller) {
    return directory.get(caller.id()) instanceof Entry account
        && Account.passwordVersion(account) == caller.passwordVersion()
        && BarMark.of(account).equals(caller.mark())
        && Account.mustChangePassword(account) == caller.mustChangePassword()
        && account.dn().toString().equals(caller.dn())
        && !accounts.isBarred(account);
  }

  private BindResult audited(Messages.SignIn asked, BindResult result) {
    security.audit().recordVerdict(asked.name(), asked.client(), result);
    return result;
  }
}
