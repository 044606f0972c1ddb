package dev.ratchet.security.signin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Timeless;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Sha256;
import dev.ratchet.security.hashing.HashTurn;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteResult;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks a password against an entry under the password policy. */
public final class Authenticator {
  /**
   * A check's outcome.
   *
   * @param reason why it was refused, for the audit log and never for the client
   */
  public record Verdict(PasswordPool.Check check, @Nullable PolicyState policy, String reason) {
    static Verdict unknownAccount() {
      return new Verdict(PasswordPool.Check.NOT_HASHED, null, "no such account");
    }

    static Verdict refused(PasswordPool.Check check, PolicyError error, String reason) {
      return new Verdict(
          new PasswordPool.Check(null, check.hashedAt()), PolicyState.of(error), reason);
    }

    Verdict refusedFor(String why) {
      return new Verdict(new PasswordPool.Check(null, check.hashedAt()), policy, why);
    }

    /** The stored value that the password matched, or null if it is refused. */
    public byte @Nullable [] matched() {
      return check.matched();
    }
  }

  /** The password may be among changes that this server holds and cannot show yet. */
  public static final class BehindException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** A verdict, and the entry that it is about. */
  public record SignIn(@Nullable Entry entry, Verdict verdict) {}

  private final Directory directory;
  private final ReplicaHandle replica;
  private final Configuration configuration;
  private final PasswordPool pool;
  private final Lockouts lockouts;
  private final InstantSource clock;
  private final Executor timer;
  private final GuessLimits guesses;
  private final GraceSignIns grace;
  private final HashUpgrades upgrades;
  private final FirstSignIns firstSignIns;
  private final LastSignIns lastSignIns;
  private final CodeUses codeUses;
  private final RecentRefusals refusals = new RecentRefusals();

  public Authenticator(
      Directory directory,
      ReplicaHandle replica,
      Configuration configuration,
      PasswordPool pool,
      Lockouts lockouts,
      Writer writer,
      Function<ServerWrite, CompletableFuture<WriteResult>> route,
      HashUpgrades upgrades,
      InstantSource clock,
      ScheduledExecutorService timer) {
    this.directory = directory;
    this.replica = replica;
    this.configuration = configuration;
    this.pool = pool;
    this.lockouts = lockouts;
    this.clock = clock;
    this.timer = timer;
    this.upgrades = upgrades;
    grace = new GraceSignIns(route);
    lastSignIns = new LastSignIns(writer);
    codeUses = new CodeUses(directory, route);
    firstSignIns = new FirstSignIns(directory, configuration, pool, writer, replica);
    guesses = new GuessLimits(directory, configuration, lockouts, replica, clock, timer);
  }

  /**
   * The password, and then expiry and must-change. Every refusal takes the same steps and the same
   * time, and a lockout is saved only once the password has proved not to be a new one.
   */
  public CompletableFuture<SignIn> signIn(BindName name, byte[] password, String client) {
    HashTurn turn = refusals.turn(client, name.parsed());
    return settle(
        turn,
        attempt(turn, usable(name.account()), password),
        first -> againIfChanged(turn, first, usable(name.account()), password));
  }

  /**
   * A sign-in without a password. Its refusals take the same steps and time as those with one.
   *
   * @param wanted empty, or an authorization identity that must be the account's own
   */
  public CompletableFuture<SignIn> signIn(
      Supplier<Vouchers.Vouched> voucher, String wanted, String client) {
    if (!replica.knowsTime()) {
      return lacksTime();
    }
    HashTurn turn = refusals.turn(client, wanted);
    long askedAt = System.nanoTime();
    return settle(
        turn,
        whenDue(turn, judge(voucher.get(), wanted), askedAt),
        _ -> completedFuture(judge(voucher.get(), wanted)));
  }

  /** Keeps the account from becoming dormant, if it could have signed in here. */
  public void noteSignInElsewhere(Vouchers.Vouched vouched) {
    SignIn judged = judge(vouched, "");
    if (judged.verdict.matched() != null) {
      noteSignIn(Objects.requireNonNull(judged.entry));
    }
  }

  private SignIn judge(Vouchers.Vouched vouched, String wanted) {
    Entry entry = usable(vouched.account());
    String objection =
        entry == null || !vouched.objection().isEmpty()
            ? vouched.objection()
            : objection(entry, wanted);
    if (entry == null || !objection.isEmpty()) {
      return new SignIn(entry, Verdict.unknownAccount().refusedFor(objection));
    }
    PolicyState policy =
        Account.mustChangePassword(entry) ? PolicyState.of(PolicyError.CHANGE_AFTER_RESET) : null;
    return new SignIn(
        entry, new Verdict(new PasswordPool.Check(Account.newestProof(entry), null), policy, ""));
  }

  /** The administrator cannot be barred, so no authority and no KDC may speak for it. */
  private String objection(Entry entry, String wanted) {
    if (root(entry)) {
      return "the administrator needs its password";
    } else if (lockouts.isClosed(Way.CERTIFICATE, entry, clock.millis())) {
      return barred(entry)
          ? locked(entry, PasswordPool.Check.NOT_HASHED).reason
          : "needs a one-time code";
    }
    return wanted.isEmpty()
            || (AccountName.ofIdentity(wanted, directory) instanceof Entry other
                && other.id() == entry.id())
        ? ""
        : "asks to be another account";
  }

  /** A refusal stands only if it is repeated once this server has heard from the next site. */
  private CompletableFuture<SignIn> settle(
      HashTurn turn,
      CompletableFuture<SignIn> attempt,
      Function<SignIn, CompletableFuture<SignIn>> again) {
    return attempt
        .thenCompose(first ->
            first.verdict.matched() != null
                ? completedFuture(first)
                : askOtherSite()
                    .thenComposeAsync(
                        current ->
                            current
                                ? again
                                    .apply(first)
                                    .whenComplete((_, _) -> saveLockout(first.entry))
                                : CompletableFuture.failedFuture(new BehindException()),
                        timer))
        .whenComplete((outcome, failure) -> {
          if (failure != null) {
            refusals.turnedAway(turn);
          } else if (outcome.verdict.matched() == null) {
            refusals.refused(turn);
          } else {
            refusals.succeeded(turn);
            noteSignIn(Objects.requireNonNull(outcome.entry));
          }
        });
  }

  /** The old password in a change. Wrong ones count as they do in a sign-in. */
  public CompletableFuture<Verdict> verify(HashTurn turn, Entry entry, byte[] password) {
    return check(turn, entry, password).whenComplete((_, _) -> saveLockout(entry));
  }

  /** A password that was just set in another site may still be on its way. */
  private CompletableFuture<Boolean> askOtherSite() {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    replica.refresh(answered::complete);
    return answered;
  }

  private CompletableFuture<SignIn> againIfChanged(
      HashTurn turn, SignIn first, @Nullable Entry current, byte[] password) {
    boolean changed =
        current != null
            && Account.passwords(current).stream()
                .anyMatch(stored ->
                    first.entry == null || !Account.holdsAny(first.entry, List.of(stored)));
    return changed ? attempt(turn, current, password) : completedFuture(first);
  }

  /** The account may yet join any policy, but the administrator is never dormant. */
  private void noteSignIn(Entry account) {
    long maxIdle = configuration.shortestIdleMillis(clock.millis());
    if (maxIdle > 0 && !root(account)) {
      lastSignIns.signedIn(account, maxIdle, clock.millis());
    }
  }

  private void saveLockout(@Nullable Entry entry) {
    if (entry != null) {
      lockouts.save(entry.id());
    }
  }

  private @Nullable Entry usable(@Nullable Entry entry) {
    return entry == null || entry.conflicted()
        ? null
        : lockouts.withPasswords.apply(Account.light(entry));
  }

  private CompletableFuture<SignIn> attempt(HashTurn turn, @Nullable Entry entry, byte[] password) {
    if (entry != null && !replica.knowsTime() && needsTime(entry)) {
      return lacksTime();
    }
    long askedAt = System.nanoTime();
    return (entry == null
            ? completedFuture(Verdict.unknownAccount())
            : Bar.NEEDS_CODE.holds(entry, configuration, clock.millis()) && !root(entry)
                ? checkWithCode(turn, entry, password)
                : check(turn, entry, password)
                    .thenCompose(checked -> admit(turn, entry, password, checked)))
        .thenCompose(verdict -> whenDue(turn, new SignIn(entry, verdict), askedAt));
  }

  /** A membership that ends can give the account its policy, or make it a service account. */
  private boolean needsTime(Entry entry) {
    try {
      return Timeless.ifUnknown(directory.published(), this::setsTerms, () -> hasTimedTerms(entry));
    } catch (BusyEntryException timedMembership) {
      return true;
    }
  }

  private boolean setsTerms(long group) {
    return Timeless.ifUnknown(
        directory.published(), () -> configuration.leadsToRoleOrPolicy(group));
  }

  private boolean hasTimedTerms(Entry entry) {
    return !root(entry)
        && (Way.PASSWORD.dependsOnTime(entry, configuration)
            || Bar.NEEDS_CODE.holds(entry, configuration, clock.millis())
            || Account.passwords(entry).stream().anyMatch(stored -> expires(entry, stored)));
  }

  private boolean expires(Entry entry, byte[] stored) {
    return !configuration.isNeverLocked(entry)
        && new PasswordAges(entry).expiresAt(stored, configuration.policy(entry)) != Account.NEVER;
  }

  private static CompletableFuture<SignIn> lacksTime() {
    return CompletableFuture.failedFuture(
        Refusal.of(ResultCode.BUSY, "this server does not know the cluster's time yet"));
  }

  private CompletableFuture<SignIn> whenDue(HashTurn turn, SignIn outcome, long askedAt) {
    return outcome.verdict.matched() != null
        ? completedFuture(outcome)
        : pool.refusalDue(turn, outcome.verdict.check, askedAt).thenApply(_ -> outcome);
  }

  /** A wrong code costs a hash and a guess as a wrong password does, so neither is found alone. */
  private CompletableFuture<Verdict> checkWithCode(HashTurn turn, Entry entry, byte[] typed) {
    Token token = Token.of(entry, directory);
    long step = token == null ? -1 : token.stepOf(typed, clock.millis());
    if (token == null
        || step < 0
        || CodeUses.isSpent(entry, step)
        || CodeUses.isSpent(token.entry(), step)) {
      return check(turn, entry, Sha256.newDigest().digest(typed))
          .thenApply(verdict -> verdict.refusedFor("wrong or spent code"));
    }
    // The use is kept in the account too, where it outlives the token.
    Entry keeper = token.entry();
    byte[] password = Arrays.copyOf(typed, typed.length - token.digits());
    return check(turn, entry, password)
        .thenCompose(verdict ->
            verdict.matched() == null
                ? completedFuture(verdict)
                : codeUses
                    .spend(keeper, step)
                    .thenCompose(once ->
                        once && keeper.id() != entry.id()
                            ? codeUses.spend(entry, step)
                            : completedFuture(once))
                    .thenApply(once -> once ? verdict : verdict.refusedFor("spent code")))
        .thenCompose(checked -> admit(turn, entry, password, checked));
  }

  /** The last step of a sign-in. The password may be stored anew, so it must have no code in it. */
  private CompletableFuture<Verdict> admit(
      HashTurn turn, Entry entry, byte[] password, Verdict checked) {
    return (checked.matched() == null || root(entry)
            ? completedFuture(checked)
            : age(entry, checked.check))
        .thenApply(verdict -> {
          if (verdict.matched() instanceof byte[] stored) {
            upgrades.signedIn(turn, entry, stored, password);
          }
          return verdict;
        });
  }

  /** The password alone, with lockout. A barred account answers alike to right and wrong ones. */
  private CompletableFuture<Verdict> check(HashTurn turn, Entry entry, byte[] password) {
    return Account.passwords(entry).isEmpty() && !FirstSignIns.isDue(entry, configuration)
        ? completedFuture(Verdict.unknownAccount())
        : guesses.paced(entry, turn.client(), password, () -> checkNow(turn, entry, password));
  }

  private CompletableFuture<Verdict> checkNow(HashTurn turn, Entry entry, byte[] password) {
    long id = entry.id();
    CompletableFuture<?> ahead = guesses.ahead(entry, password);
    if (barred(entry)) {
      return completedFuture(locked(entry, PasswordPool.Check.NOT_HASHED));
    } else if (ahead != null) {
      return ahead.thenComposeAsync(
          _ ->
              directory.get(id) instanceof Entry current && barred(current)
                  ? completedFuture(locked(current, PasswordPool.Check.NOT_HASHED))
                  : checkNow(turn, entry, password),
          timer);
    }
    List<byte[]> stored = Account.passwords(entry);
    CompletableFuture<PasswordPool.Check> checking =
        stored.isEmpty()
            ? firstSignIns.check(turn, entry.detached(), password)
            : pool.check(turn, stored, password);
    boolean waited = !checking.isDone();
    CompletableFuture<Verdict> verdict =
        checking
            .whenComplete((_, failure) -> {
              // A remembered password is never turned away, so being turned away is an answer too.
              if (failure != null) {
                guesses.failed(entry, turn.client(), password, false);
              }
            })
            .thenApply(check -> {
              // Guesses that were queued ahead of this one may have locked the account.
              if (waited && directory.get(id) instanceof Entry current && barred(current)) {
                return locked(current, check);
              }
              if (check.matched() == null) {
                guesses.failed(entry, turn.client(), password, true);
                return new Verdict(check, null, "wrong password");
              }
              guesses.succeeded(entry);
              lockouts.signedIn(entry);
              return new Verdict(check, null, "");
            });
    if (waited) {
      guesses.arrived(entry, turn.client(), password, verdict);
    }
    return verdict;
  }

  private boolean barred(Entry entry) {
    return lockouts.refusesPasswords(entry, clock.millis());
  }

  /** Any guesser would see the policy control's reason, and so that the account exists. */
  private Verdict locked(Entry entry, PasswordPool.Check check) {
    return new Verdict(
        new PasswordPool.Check(null, check.hashedAt()),
        configuration.policy(entry).reportsLock()
            ? PolicyState.of(PolicyError.ACCOUNT_LOCKED)
            : null,
        Bar.OTHER_FACTOR.holds(entry, configuration, clock.millis())
            ? "needs a second factor"
            : "locked or disabled");
  }

  private CompletableFuture<Verdict> age(Entry entry, PasswordPool.Check check) {
    if (Account.mustChangePassword(entry)) {
      return completedFuture(
          new Verdict(check, PolicyState.of(PolicyError.CHANGE_AFTER_RESET), ""));
    }
    Policy policy = configuration.policy(entry);
    byte[] matched = Objects.requireNonNull(check.matched());
    long expiresAt = new PasswordAges(entry).expiresAt(matched, policy);
    long now = expiresAt == Account.NEVER ? 0 : clock.millis();
    if (expiresAt - now > policy.expireWarningMillis() || configuration.isNeverLocked(entry)) {
      return completedFuture(new Verdict(check, null, ""));
    }
    if (now < expiresAt) {
      return completedFuture(
          new Verdict(
              check,
              new PolicyState(null, (int) ((expiresAt - now) / 1000), PolicyState.ABSENT),
              ""));
    }
    return grace
        .take(entry, matched, policy.graceSignIns(), expiresAt, now)
        .thenApplyAsync(
            left ->
                left < 0
                    ? Verdict.refused(check, PolicyError.PASSWORD_EXPIRED, "password expired")
                    : new Verdict(
                        check, new PolicyState(null, PolicyState.ABSENT, left.intValue()), ""),
            timer);
  }

  private boolean root(Entry entry) {
    return entry.dn().equals(configuration.rootDn());
  }

  /** Ends the count of wrong passwords, and a lockout that is not saved. */
  public void forgetGuesses(long account) {
    if (directory.get(account) instanceof Entry entry) {
      guesses.succeeded(entry);
      lockouts.forget(account);
    }
  }

  public GuessExchange guessExchange() {
    return guesses.exchange;
  }

  /** Another server has counted the sign-in of grace that this one last took for the account. */
  public void giveBackGrace(long account) {
    grace.giveBack(account);
  }

  public List<WrongPasswords.Source> wrongPasswords(long account) {
    return guesses.wrongPasswords.of(account);
  }
}
