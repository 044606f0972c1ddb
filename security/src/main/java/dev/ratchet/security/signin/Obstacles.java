package dev.ratchet.security.signin;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.platform.Wording;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Says in words what keeps an account from signing in, for those who look after it. */
public final class Obstacles {
  private Obstacles() {}

  /** A time is given only if the reader may see the attribute that it comes from. */
  public static List<String> of(
      Entry account, Configuration configuration, long now, Predicate<AttributeType> readable) {
    Set<Bar> bars = EnumSet.allOf(Bar.class);
    bars.removeIf(bar -> !bar.holds(account, configuration, now));
    return bars.stream()
        .map(bar -> sentence(bar, bars, account, configuration, readable))
        .filter(sentence -> !sentence.isEmpty())
        .toList();
  }

  /** Empty for a bar that another's sentence covers, or that its owner gets past. */
  private static String sentence(
      Bar bar,
      Set<Bar> all,
      Entry account,
      Configuration configuration,
      Predicate<AttributeType> readable) {
    return switch (bar) {
      case DISABLED -> "The account is disabled. An unlock or a new password does not change that.";
      case OTHER_FACTOR ->
          "The account needs a smart card or another second factor that Ratchet cannot check.";
      case LOCKED_OUT ->
          readable.test(Types.PWD_ACCOUNT_LOCKED_TIME) && readable.test(Types.LOCKOUT_END)
              ? lockout(account, configuration)
              : "Wrong passwords have locked the account.";
      case NOT_STARTED ->
          readable.test(Types.PWD_START_TIME)
              ? "The account starts at %s."
                  .formatted(time(Account.start(account.values(Types.PWD_START_TIME.attr()))))
              : "The account has not started yet.";
      case ENDED ->
          readable.test(Types.PWD_END_TIME)
              ? "The account ended at %s."
                  .formatted(time(Account.end(account.values(Types.PWD_END_TIME.attr()))))
              : "The account has ended.";
      case OUTSIDE_HOURS -> "The account may not sign in at this hour.";
      case DORMANT ->
          "The account is dormant: it has not signed in for too long. A reset wakes it.";
      case LOST_NAME -> "The account has lost its name in a conflict.";
      case NO_TOKEN ->
          "The account needs a one-time code, and has no authenticator. A new password does not change that.";
      case NO_PASSWORD ->
          all.contains(Bar.LOCKED_PASSWORD)
              ? "A tool has locked the password. A reset replaces it."
              : Account.passwords(account).isEmpty()
                  ? "The account has no password."
                  : "The account has no password that Ratchet can check.";
      case EXPIRED -> "The password has expired.";
      case MUST_CHANGE ->
          all.contains(Bar.NO_PASSWORD) ? "" : "The password must be changed at the next sign-in.";
      case NEEDS_CODE, LOCKED_PASSWORD, NO_PROOF, NO_GRACE -> "";
    };
  }

  private static String lockout(Entry account, Configuration configuration) {
    byte[] lock = Objects.requireNonNull(Account.lock(account));
    long end = Account.lockoutEnd(account, lock, configuration);
    return "Wrong passwords locked the account at %s, until %s."
        .formatted(
            time(Times.millis(lock, 0)), end == Account.NEVER ? "it is unlocked" : time(end));
  }

  private static String time(long millis) {
    return Wording.time(Instant.ofEpochMilli(millis));
  }
}
