package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import java.util.stream.LongStream;

/** Whether an account has neither signed in nor got a password for longer than it may. */
final class Dormancy {
  private Dormancy() {}

  static boolean holds(Entry account, Configuration configuration, long now) {
    long maxIdle = configuration.policy(account).maxIdleMillis();
    return maxIdle > 0
        && now - lastActive(account, configuration) > maxIdle
        && !configuration.isNeverLocked(account)
        && !isServicePrincipal(account);
  }

  private static long lastActive(Entry account, Configuration configuration) {
    return LongStream.of(
            configuration.idleCountsFrom(account),
            firstAdded(account),
            time(account, Types.LAST_SIGN_IN.attr()),
            new PasswordAges(account).newestSetAt(configuration))
        .max()
        .orElseThrow();
  }

  /** An account that was added again from a backup keeps that time in ratchetIdleSince. */
  private static long firstAdded(Entry account) {
    long added = account.row().createdSeconds() * 1000;
    long kept = time(account, Types.IDLE_SINCE.attr());
    return kept > 0 ? Math.min(kept, added) : added;
  }

  private static long time(Entry account, Attr attr) {
    return account.first(attr) instanceof byte[] time ? Times.millis(time, 0) : 0;
  }

  /** Such as krbtgt/REALM or host/NAME. Its key seals others' tickets, and it never binds. */
  private static boolean isServicePrincipal(Entry entry) {
    return !Account.isOfClass(entry, "person")
        && !Account.isOfClass(entry, "posixAccount")
        && entry.values(entry.schema().attr("krbPrincipalName")).stream()
            .anyMatch(name -> new String(name, UTF_8).contains("/"));
  }
}
