package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Sha256;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.LockEdits;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.signin.Guess.Target;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the wrong passwords for an account, on all servers together. An ordinary account is locked
 * out at its policy's limit. One that is never locked answers each address ever more slowly.
 */
final class GuessLimits {
  /** Servers that only heard of the last guess save a lockout late, and not all at once. */
  private static final long LEAST_SAVE_DELAY_MILLIS = Lockouts.NEWS_MILLIS;

  private static final long MOST_SAVE_DELAY_MILLIS = 30_000;

  private final Directory directory;
  private final Configuration configuration;
  private final Lockouts lockouts;
  private final InstantSource clock;
  private final ScheduledExecutorService timer;
  private final GuessCounts counts;
  private final GuessPace pace;
  private final RecentSignIns signIns = new RecentSignIns();
  final GuessExchange exchange;
  final WrongPasswords wrongPasswords = new WrongPasswords();

  GuessLimits(
      Directory directory,
      Configuration configuration,
      Lockouts lockouts,
      ReplicaHandle replica,
      InstantSource clock,
      ScheduledExecutorService timer) {
    this.directory = directory;
    this.configuration = configuration;
    this.lockouts = lockouts;
    this.clock = clock;
    this.timer = timer;
    counts = new GuessCounts(replica::broadcast, lockouts::forget, timer);
    exchange = new GuessExchange(counts, this::merge);
    pace = new GuessPace(counts, timer);
    replica.listen(this::heard);
  }

  /** Runs {@code check} at once, unless the client has been guessing at a never-locked account. */
  <T> CompletableFuture<T> paced(
      Entry account, String client, byte[] password, Supplier<CompletableFuture<T>> check) {
    return counts.watches(new Target(account.id(), client)) && configuration.isNeverLocked(account)
        ? pace.inTurn(fromAddress(account, client, password), check)
        : check.get();
  }

  /**
   * Locks the account if it has had its guesses. Otherwise gives what this one has to wait for, if
   * those that are being checked could lock it.
   */
  @Nullable CompletableFuture<?> ahead(Entry account, byte[] password) {
    if (counts.watches(everywhere(account.id()))
        && !configuration.isNeverLocked(account)
        && towardLockout(account, password) instanceof Guess guess) {
      CompletableFuture<?> ahead = counts.ahead(guess);
      lockAtLimit(account, guess, 0);
      return ahead;
    }
    return null;
  }

  /** A guess counts from when it arrives, until {@code counted} completes. */
  void arrived(Entry account, String client, byte[] password, CompletableFuture<?> counted) {
    if (guess(account, client, password) instanceof Guess guess) {
      counts.arrived(guess, counted);
    }
  }

  /** One that was turned away as busy is not {@code checked}. */
  void failed(Entry account, String client, byte[] password, boolean checked) {
    if (guess(account, client, password) instanceof Guess guess) {
      counts.failed(guess.from(client), checked);
      if (checked) {
        wrongPasswords.note(account.id(), client, guess.millis());
      }
      if (guess.limit() > 0) {
        lockAtLimit(account, guess, 0);
      }
    }
  }

  /**
   * An address's own count goes on, or an application's sign-ins would help a guesser beside it.
   */
  void succeeded(Entry account) {
    Target target = everywhere(account.id());
    long now = clock.millis();
    signIns.note(account.id(), now);
    counts.succeeded(target, now);
  }

  /** A sign-in that found no guesses was not announced, and this one was made before it. */
  private void announceSignInAfter(Target target, long guessedAt) {
    long signedInAt = signIns.of(target.account());
    if (signedInAt > guessedAt && target.client().isEmpty()) {
      counts.signedIn(target, signedInAt, clock.millis());
    }
  }

  /** No time on the sheet is taken to lie ahead, so it can void no guess that is yet to come. */
  private void merge(GuessSheet sheet) {
    if (!(directory.get(sheet.account()) instanceof Entry stored)) {
      return;
    }
    Entry account = lockouts.withPasswords.apply(stored);
    if (configuration.isNeverLocked(account)
        || !(towardLockout(account, new byte[0]) instanceof Guess own)) {
      return;
    }
    Target target = own.target();
    long now = own.millis();
    long signedInAt = Math.min(sheet.signedInAt(), now);
    counts.signedIn(target, signedInAt, now);
    if (sheet.lock() instanceof GuessSheet.Lock lock && lock.series() == own.series()) {
      announceSignInAfter(target, lock.since());
      long at = Math.min(lock.at(), now);
      counts.locked(
          target,
          new GuessSheet.Lock(lock.series(), lock.since(), at),
          now,
          () -> {
            lockouts.lock(account, at, now, configuration.policy(account));
            lockouts.holdWhole(account.id());
          });
    }
    for (GuessSheet.Wrong wrong : sheet.guesses()) {
      announceSignInAfter(target, wrong.millis());
      long millis = Math.min(wrong.millis(), now);
      counts.passOn(
          new Guess(
              target,
              wrong.series(),
              wrong.tag(),
              millis,
              wrong.until(),
              signedInAt,
              own.limit(),
              ""),
          now);
    }
    lockAtLimit(account, own, 0);
  }

  /** On the replica's thread, which must not read the store. */
  private void heard(byte[] broadcast) {
    if (!Guess.isGuess(broadcast) || timer.isShutdown()) {
      return;
    }
    Guess guess = Guess.decode(broadcast);
    if (!guess.source().isEmpty()) {
      wrongPasswords.note(guess.target().account(), guess.source(), guess.millis());
    }
    if (guess.limit() > 0) {
      announceSignInAfter(guess.target(), guess.millis());
    }
    if (counts.heard(guess, clock.millis())) {
      timer.execute(() -> {
        if (directory.get(guess.target().account()) instanceof Entry account
            && !configuration.isNeverLocked(account)
            && towardLockout(account, new byte[0]) instanceof Guess own) {
          lockAtLimit(
              account,
              own,
              ThreadLocalRandom.current()
                  .nextLong(LEAST_SAVE_DELAY_MILLIS, MOST_SAVE_DELAY_MILLIS));
        }
      });
    }
  }

  private void lockAtLimit(Entry account, Guess guess, long saveDelayMillis) {
    Policy policy = configuration.policy(account);
    counts.lockAtLimit(
        guess,
        count -> lockouts.lock(account, count.newest(), guess.millis() + saveDelayMillis, policy));
  }

  private @Nullable Guess guess(Entry account, String client, byte[] password) {
    return configuration.isNeverLocked(account)
        ? fromAddress(account, client, password)
        : towardLockout(account, password);
  }

  private Guess fromAddress(Entry account, String client, byte[] password) {
    return guess(
        new Target(account.id(), client), account, password, GuessPace.COUNTS_FOR_MILLIS, 0);
  }

  /** Null if the policy has no lockout. */
  private @Nullable Guess towardLockout(Entry account, byte[] password) {
    Policy policy = configuration.policy(account);
    return policy.maxFailures() == 0
        ? null
        : guess(
            everywhere(account.id()),
            account,
            password,
            policy.failureWindowMillis(),
            policy.maxFailures());
  }

  private Guess guess(Target target, Entry account, byte[] password, long window, int limit) {
    byte[] stored = Account.guessedAt(account);
    int series =
        31 * Arrays.hashCode(stored) + Long.hashCode(LockEdits.stamp(account).timeMillis());
    long now = clock.millis();
    return new Guess(
        target,
        series,
        tag(stored, password),
        now,
        window == 0 ? Account.NEVER : now + window,
        0,
        limit,
        "");
  }

  private static Target everywhere(long account) {
    return new Target(account, "");
  }

  private static int tag(byte[] stored, byte[] password) {
    MessageDigest hash = Sha256.newDigest();
    hash.update(stored);
    return ByteBuffer.wrap(hash.digest(password)).getInt();
  }
}
