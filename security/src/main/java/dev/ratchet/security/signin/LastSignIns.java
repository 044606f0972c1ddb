package dev.ratchet.security.signin;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.write.Writer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps ratchetLastSignIn once any policy has had an idle limit, with few writes. */
final class LastSignIns {
  private static final long COARSEST_MILLIS = Duration.ofDays(7).toMillis();
  private static final int STEPS_TO_DORMANCY = 10;

  private final Writer writer;
  private final Set<Long> saving = ConcurrentHashMap.newKeySet();

  LastSignIns(Writer writer) {
    this.writer = writer;
  }

  /** Nobody waits for the write. */
  void signedIn(Entry account, long maxIdleMillis, long now) {
    long known =
        account.first(Types.LAST_SIGN_IN.attr()) instanceof byte[] time ? Times.millis(time, 0) : 0;
    if (now - known > Math.min(COARSEST_MILLIS, maxIdleMillis / STEPS_TO_DORMANCY)
        && saving.add(account.id())) {
      var _ =
          new OwnWrite(account, _ -> true)
              .submit(writer, List.of(Account.timestamp(Types.LAST_SIGN_IN, now)))
              .whenComplete((_, _) -> saving.remove(account.id()));
    }
  }
}
