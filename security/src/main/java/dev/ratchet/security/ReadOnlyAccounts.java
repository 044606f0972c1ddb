package dev.ratchet.security;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.security.signin.Bar;
import dev.ratchet.security.signin.GuessExchange;
import dev.ratchet.security.signin.Lockouts;
import dev.ratchet.security.signin.Way;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** What a read-only server, which leaves most sign-ins to a full one, does with its accounts. */
public final class ReadOnlyAccounts {
  private final Configuration configuration;
  private final Lockouts lockouts;
  private final Authenticator authenticator;
  private final InstantSource clock;

  ReadOnlyAccounts(
      Configuration configuration,
      Lockouts lockouts,
      Authenticator authenticator,
      InstantSource clock) {
    this.configuration = configuration;
    this.lockouts = lockouts;
    this.authenticator = authenticator;
    this.clock = clock;
  }

  /** For a store without passwords: the lender gives an account with those that it has for it. */
  public void takePasswordsFrom(UnaryOperator<Entry> lender) {
    lockouts.withPasswords = lender;
    configuration.noteThatSecretsAreBlank();
  }

  /** While that is so, too many wrong passwords here only leave the sign-ins to that server. */
  public void leaveLockoutsToSourceWhile(BooleanSupplier linked) {
    lockouts.countedElsewhere = linked;
  }

  /** Whether a full server with this entry would refuse every password. */
  public boolean isBarred(Entry account) {
    return lockouts.isClosed(Way.PASSWORD, account, clock.millis());
  }

  /** Whether a sign-in may use something up: a one-time code, or a sign-in of grace. */
  public boolean maySpend(Entry account) {
    return Bar.NEEDS_CODE.holds(account, configuration, clock.millis())
        || configuration.policy(account).graceSignIns() > 0;
  }

  /**
   * A full server has admitted the account. That ends a read-only server's own count of wrong
   * passwords, and its lockout, without waiting for the next poll.
   */
  public void noteSignInElsewhere(long account) {
    authenticator.forgetGuesses(account);
  }

  /** See {@link Lockouts#holdWhole}. */
  public void noteNoVerdict(long account) {
    lockouts.holdWhole(account);
  }

  /** A full server has judged the sign-in of grace that this one had just taken. */
  public void giveBackGrace(long account) {
    authenticator.giveBackGrace(account);
  }

  public GuessExchange guesses() {
    return authenticator.guessExchange();
  }
}
